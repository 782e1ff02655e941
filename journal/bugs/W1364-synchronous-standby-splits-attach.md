# W1364: a source that is the synchronous standby commits half of a transaction with `ATTACH PARTITION`

**Found by** a test of the fix of W1130, of which it is a remainder, on real processes. 86331099 has it too.

**How it shows.** One transaction attaches a partition of 10 rows, and deletes the 10 others. The table has no rows here for about 1.3 s, and at that time in its history.

**Cause.** `list_altering_transactions` (source/src/postgres/visibility.rs) finds only `ACCESS EXCLUSIVE` locks on followed tables. `ATTACH` has a weaker one on the root, so the check reads the old catalog.
By reading, `ALTER PUBLICATION` beside a write has the same gap.

**Status.** Open, and no fix was tried. One could also wait for a transaction with `SHARE UPDATE EXCLUSIVE` on a followed root or an inner partition. `ATTACH` only inserts a row there, so the condition on
`xmax` of C1361 must not apply to that lock. `tests/known_issues/synchronous_standby_splits_attach.py` is the expected failure.
