# C152: a cancel does not reach a frontend that is cut off from the coordinators

**Found by** the fourth tester of the clients.

**How it showed.** A `DELETE` waited on a frontend without a link to the coordinators. Its cancel request went to another frontend, as it can behind a
load balancer, and was dropped. The `DELETE` committed when the link returned, and the client was told so.

**Cause.** Frontends called only those peers that the coordinators list as up.

**Fix.** A signal goes to the frontend of its `pid` whatever its status. That includes `pg_cancel_backend` and `pg_terminate_backend`.

**Second fix.** `pg_stat_activity` omitted the sessions of such a frontend too. A dead frontend stays listed until it is drained, so asking it would add the timeout to every query of
that view. Each frontend now dials the peers that are down once per second, and a list omits only those that have not answered.

**Cost.** A signal to a session of a dead frontend can take 750 ms. Lists wait that long for up to 2 s more after its death.

**Test.** `a_cancel_reaches_a_frontend_that_is_cut_off_from_the_coordinators` (fencing). Its check of the list failed without the second fix.
