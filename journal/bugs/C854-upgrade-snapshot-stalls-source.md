# C854: The upgrade from 86331099 stalls a running source whose tables do not fit in memory a second time

- **Found:** by reading the commit message of the source fixes: "Tables that an earlier release has loaded get one new snapshot."
- **Trigger:** the documented upgrade, without a fault. 86331099 follows eight tables of 10 MB each, on an ingest worker with a limit of 256 MiB (dev profile).
  Six tables suffice.
- **Shows:** after the upgrade the source is `stalled` with `cannot append to the log: ingest-00 has no memory left`, and no upstream commit arrives. It read all
  tables again 4 times in 60 s (8 times in 40 s with six tables), without an end. A one-row `INSERT` into a local table gets 53200 too. 4 of 4 runs. If the new build has
  loaded the same rows, the source continues after the same restart, and the `INSERT` succeeds.
- **Elsewhere** (once): with no free replication slot upstream, the upgraded source stays `stalled` with `all replication slots are in use`.
- **86331099:** the snapshot is new, so this is a regression. That build refuses the upgraded directories, according to the changelog.
- **Cause** (read): `TableDescription::is_continued_by` (source/src/postgres/schema.rs) compares `format`, so all tables are stale at once. `Connector::take_snapshot`
  replaces them in one transaction with all their rows, although none has changed. The worker must hold those beside the current rows.

**Fix.** The committer reduces each snapshot to its difference from the stored rows (source/src/difference.rs), after all earlier batches have committed. It compares
128 bits of each row's SHA-256 in buckets of a temporary file, so the frontend needs one bucket and one bit per row. It deletes the stored rows without a match, and inserts
the new ones without a match. If the difference is no smaller, or the comparison fails, the table is replaced whole as before.

**Considered.** Taking one table at a time: the descriptions that 86331099 stored cannot prove that the other tables may be followed meanwhile. Comparing by key: equal keys
can differ in their bytes. `REMOVE_COPY` for a table without a key: it removes the last copy of a hash, which need not be the one that differs. Counting a row that predates
an added `text` column as equal to its padded form: a later update could omit that value as unchanged TOAST, and the short row could not supply it.

**Cost.** One scan of each table and two more passes over its snapshot, with about 50 bytes of temporary files per row. Rows that differ still need memory beside their old
versions. The second replication slot is still needed.

**Test.** `a_snapshot_needs_no_memory_for_a_second_copy_of_unchanged_rows` in `crates/tidemark/tests/sources/snapshots.rs`, which fails on f5b7a5d5, and the unit tests of
`difference.rs`.

**Checked.** An upgrade from 86331099 with the eight tables above, half of them without a key, ended `running` with all rows. On a busy machine with five cores (dev profile), a snapshot of
1.3 million rows took 8.1, 6.2 and 10.3 s with 2% changed rows, against 11.1, 8.5 and 11.3 s on f5b7a5d5. With all rows changed it took 9.2, 7.7 and 11.1 s, against 9.4, 9.8 and 11.7 s.
One run of the latter beside three fault loads took 53.5 s against 14.3 s, but those loads were ending during the second figure.
