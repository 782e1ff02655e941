# C108: the snapshots of transactions ignore the total memory limit

**Found by** reading the fix of K25.

**How it showed.** A transaction read a view at a time when it had five times its worker's total limit, and the worker computed all of it.

**Cause.** Such a snapshot was opened as a replay of history, which has only the limit of one view.

**Fix.** It gets the memory of a build, and the read fails past that. Replays keep their limit, because a failed replay loses history.

**Cost.** Such a transaction has to retry.

**Test.** `a_transaction_cannot_compute_a_view_of_many_times_the_total_limit` in `resource_limits`.
