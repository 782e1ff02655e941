# C90: `/readyz` lets a rolling restart stop the last hydrated replica

**Found by** a tester of the fix of C56, which caused it (`ready_worker_loses_last_hydrated_replica.py`).

**How it showed.** The input of a view with two replicas was down. A restarted worker was ready at once. After the other's restart, stale reads and an open transaction timed out.

**Cause.** Readiness exempted a replica that cannot hydrate, also if a peer was hydrated.

**Fix.** It is exempt only if no worker that is up has a hydrated replica.

**Cost.** Such a rolling restart waits until the input returns.

**Test.** `a_worker_whose_input_is_down_is_not_ready_while_only_a_peer_is_hydrated` (operations).

**That wait is no bug.** It lasts exactly as long as the view's input is down, or its replica fails on that worker. With any bound, the rolling restart would then stop the last hydrated replica, which is this bug again.
Reads continue meanwhile, and `/readyz` names the cause.
