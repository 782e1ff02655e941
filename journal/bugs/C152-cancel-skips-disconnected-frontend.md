# C152: a cancel does not reach a frontend that is cut off from the coordinators

**Found by** the fourth tester of the clients.

**How it showed.** A `DELETE` waited on a frontend without a link to the coordinators. Its cancel request went to another frontend, as it can behind a
load balancer, and was dropped. The `DELETE` committed when the link returned, and the client was told so.

**Cause.** Frontends called only those peers that the coordinators list as up.

**Fix.** A signal goes to the frontend of its `pid` whatever its status. That includes `pg_cancel_backend` and `pg_terminate_backend`.

**Open.** `pg_stat_activity` still omits the sessions of such a frontend. A dead frontend stays listed until it is drained, so asking it would
add the timeout to every query of that view.

**Cost.** A signal to a session of a dead frontend can take 750 ms.

**Test.** `a_cancel_reaches_a_frontend_that_is_cut_off_from_the_coordinators` (fencing).

**Expected failure.** `tests/known_issues/activity_omits_disconnected_frontend.py`. It blocks only the links between one frontend and the coordinators.
