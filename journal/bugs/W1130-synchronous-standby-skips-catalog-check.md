# W1130: a source that is a synchronous standby overwrites rows after a key is extended

**Found by** a test of sources on real processes. It is a remainder of W609, and 86331099 has it too.

**How it showed.** With `synchronous_standby_names = '*'`, one upstream transaction extended the key and inserted a second row with the old key. The source replaced the first row, stopped, and kept serving that state.

**Cause.** Such a commit is in the stream, but invisible until a standby confirms it. The source did not wait for it, to avoid a deadlock, so its check saw the old catalog.

| Option | Verdict |
|---|---|
| Compare the key with the `Relation` message | It shows nothing with `REPLICA IDENTITY FULL`, nor a rewrite |
| Confirm the commit before storing it | A crash or a needed snapshot would then stop the source, because its slot has passed its offset |
| Always wait | The first change of each table in each stream would deadlock with an upstream that has no other standby |
| Wait for commits with an exclusive lock | Chosen. `pg_locks` shows the locks of a waiting commit |

**Fix.** The check waits for a transaction with `ACCESS EXCLUSIVE` on a followed table or partition. Meanwhile the source reports no flushed position, so the upstream selects its next standby.

**Cost.** Such a commit, and all behind it, wait up to about a second longer. Without another standby they wait until `pg_cancel_backend`, and the source is `stalled` with that remedy; the original script therefore
hangs in its commit. That includes a `TRUNCATE`. C1361 has narrowed the wait to locks with DDL. Such an upstream already stopped committing during each snapshot and each outage of the source.

**Test.** `a_synchronous_standby_commits_no_row_that_follows_a_changed_key` in `crates/tidemark/tests/sources/reverted_changes.rs`. It fails on a06c800f.
