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

**Status.** Open. `tests/known_issues/snapshot_needs_second_copy.py` shows it with `REFRESH`, which takes the same path. The changelog has the upgrade step.

The snapshot stays, because the rows that it repairs are wrong for good otherwise. Taking one table at a time was considered: the descriptions that 86331099 stored cannot
prove that the other tables may be followed meanwhile. A fix should stage only the rows that differ.
