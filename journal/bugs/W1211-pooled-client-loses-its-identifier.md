# W1211: the outcome check is still wrong for a pooled client that loses its `DateStyle`

**Found by** the author of the fix of [W626](W626-outcome-check-behind-a-pool.md), as its remainder.

**Cause.** A pooled client's identifier travels in `DateStyle`. The server takes `SET DateStyle='...'`, in exactly that spelling, for pgbouncer's change of client, and a pool that does not restore the setting never passes it on.

The check is also wrong under a third role, which may not terminate the writer ([W1281](W1281-pooled-check-under-another-role-misses-commit.md)).

**Status.** Open. In the first two cases the server receives the bytes that another client would send, so it cannot attribute the write. `tests/known_issues/pooled_outcome_check_misses_commit.py` is the expected failure.
