# C851: Steady inserts of Chinese keys into an `EUC_TW` upstream halt the whole source, in an endless loop of snapshots

- **Found:** by reading the fix of W623.
- **Trigger:** plain use of a rare encoding. The upstream inserts about 180 rows per second whose text key has a non-ASCII character in `EUC_TW`, or
  `㈱` in `EUC_JP`. No two keys collide.
- **Shows:** no transaction arrives in any table of the source for the remaining 10 s of the load. The status is `running` without an error, and the
  source takes about 45 snapshots. The guide announces a snapshot for such a key, but these are never committed. 3 of 3 runs (one with `EUC_JP`). With
  `UTF8` the source follows. At 20 inserts per second into a small table it advances in steps.
- **86331099:** no. It follows that load without a further snapshot, so this is a regression.
- **Elsewhere** (once on each build, so not a regression): the same halt in `UTF8`, if rows with TOAST values steadily enter a row filter, or if a table has a
  `regtype` column while another session steadily creates temporary tables.
- **Cause** (read): `RowConverter::convert_change` (source/src/postgres/rows.rs) requests a snapshot for each such key. In `StreamReader::handle_message`
  (stream.rs), a `Begin` after the snapshot's position ends the snapshot without queuing it. If that transaction requests the next snapshot, `read_stream`
  discards the finished one. A snapshot is thus committed only if a keepalive or a transaction without such a key follows it first.

**Fix.** A snapshot is queued at the `Begin` of the first transaction after it, with its own position as the offset. Each snapshot thus makes progress, whatever follows it.

**Cost.** Such a source still takes one snapshot after another for as long as those keys arrive, and advances in steps.

**Test.** `snapshots_commit_while_every_transaction_needs_another` in `crates/tidemark/tests/sources/encodings.rs`.
