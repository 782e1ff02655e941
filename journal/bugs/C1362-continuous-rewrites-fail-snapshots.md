# C1362: no snapshot succeeds while one rewrite of a table follows the other without a pause

**Found by** a test of the fix of [C1360](C1360-periodic-truncate-starves-snapshot.md), on real processes.

**How it shows.** One session truncated and loaded two tables in turn, in transactions of 0.5 s. The source had no snapshot after 40 s and 11 attempts, and was `stalled` with the cause.
With a pause of 0.3 s after each round, it had one after 6 s. Once the rewrites ended, all rows were equal.

**Cause.** A rewrite that commits after the export of a snapshot discards the rows that this snapshot sees. Here one always holds the table's lock at the export.

**Status.** Open. A lock from before the export would deadlock: the waiting rewrite has a transaction identifier, and a new slot waits for all of those. A snapshot without a slot has no position in the stream.
The source could take the table's rows from the stream after a `TRUNCATE`, but not after other rewrites. `tests/known_issues/continuous_rewrites_fail_snapshots.py` is the expected failure.
