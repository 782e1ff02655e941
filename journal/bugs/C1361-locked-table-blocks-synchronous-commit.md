# C1361: a source that is the only synchronous standby blocks a commit with `LOCK TABLE`, and reports `running`

**Found by** a test of the fix of W1130, whose regression it is, on real processes.

**How it showed.** `LOCK TABLE loads; INSERT ...` had not committed after 40 s, if it had the first change of that table in the stream. The status was `running` in 39 of 40 samples.

**Cause.** The check took every exclusive lock for DDL, and waited for another standby. After each timeout, the first keepalive of the next attempt made an empty batch, which cleared the error.

**Fix.** The check waits only if a visible row of the locked table in `pg_class`, `pg_attribute` or `pg_index`, or any row of `pg_inherits`, has an `xmax`. DDL that only inserts catalog rows adds a partition
or a first key, which the `Relation` messages show. A batch keeps the error if its offset has not advanced and the upstream's log continues after it.

**Rejected.** Comparing the `xmax` with the transaction, whose subtransactions have other identifiers. Keeping the error until the offset advances, which would leave an idle source `stalled`.

**Cost.** Aborted DDL leaves an `xmax` too, so such a table still made a commit with `LOCK TABLE` wait, until the fix of W1370.

**Tests.** `the_only_synchronous_standby_confirms_a_commit_that_has_only_locked_its_table` and `the_only_synchronous_standby_stays_stalled_before_a_commit_with_ddl` in
`crates/tidemark/tests/sources/reverted_changes.rs`. Both fail on 30b8a670.
