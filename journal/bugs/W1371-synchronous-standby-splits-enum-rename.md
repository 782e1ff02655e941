# W1371: a source that is the synchronous standby commits a write without the renamed enum label of its transaction

**Found by** reading the fix of W1370, and shown on real processes before and after it.

**How it shows.** With `synchronous_standby_names = '*'`, one transaction inserts a row and runs `ALTER TYPE ... RENAME VALUE`. The new row exists here beside the old label until the next check, and at that time in the history.

**Cause.** The transaction is invisible until the source confirms it. The check waits only for those that `list_altering_transactions` (source/src/postgres/visibility.rs) finds, and that reads no catalog of types.
By reading, an altered composite type and a renamed object of a `regclass` value have the same gap.

**Status.** Open, and no fix was tried. The query could also find a live `xmax` in `pg_enum`. It must count only the types that followed columns contain, because an only standby never releases a commit for which it waits.
`tests/known_issues/synchronous_standby_splits_enum_rename.py` is the expected failure.
