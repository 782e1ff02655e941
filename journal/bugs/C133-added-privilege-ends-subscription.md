# C133: a role that gains a privilege loses its subscription

**Found by** a tester of the fixes of W71 and W74 (`added_privilege_ends_subscription.py`). It was a regression of those fixes.

**How it showed.** A role followed a plain view that hides a table of the same name. `GRANT pg_read_all_data` gave its next fetch 72000, and its resume too.

**Cause.** The membership made the subscription compile its statement again. The role could now read the view's tables, so the new plan had no barrier, and differed.

**Fix.** If the plans differ, the statement is bound in the last checked catalog and in the new one, and both are compared without barriers. A barrier decides
only which errors a query can raise. The loss of a privilege that needs a new barrier still gives 42501 before this check. The fix of C132 admits the resume.

**Rejected.** Relying on the fix of C132, after which this grant no longer causes a compilation: any later cause, such as a new schema in the path of a
query with `current_schema()`, would have met the same difference.

**Cost.** Two more bindings for a subscriber whose plans differ.

**Test.** `a_privilege_that_removes_the_barrier_of_a_view_ends_no_subscription` (view_consistency).
