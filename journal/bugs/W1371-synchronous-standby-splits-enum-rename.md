# W1371: a source that is the synchronous standby commits a write without the renamed enum label of its transaction

**Found by** reading the fix of W1370, and shown on real processes before and after it.

**How it shows.** With `synchronous_standby_names = '*'`, one transaction inserts a row and runs `ALTER TYPE ... RENAME VALUE`. The new row exists here beside the old label until the next check, and at that time in the history.

**Cause.** The transaction is invisible until the source confirms it. The check waits only for those that `list_altering_transactions` (source/src/postgres/visibility.rs) finds, and that reads no catalog of types.
By reading, an altered composite type and a renamed object of a `regclass` value have the same gap.

**Fix, for types.** The query also finds the transactions that have altered an enum or a composite type, and follows `pg_depend` from it to the row types of the followed tables.
`a_synchronous_standby_gives_an_altered_type_and_a_write_one_timestamp` fails without it. **Cost.** An only standby no longer releases such a commit if it also writes a followed table.

**Open** for the objects of `regclass` and similar values. The source would have to wait for all DDL on any object of that kind, or know which ones its rows name. An only standby never releases a commit for which it waits,
so the former would hang most migrations. `tests/known_issues/synchronous_standby_splits_object_rename.py` is the expected failure.
