# W941: a reverted `ALTER PUBLICATION` changes a table's row filter through another object

**Found by** looking for the mistake of D914 elsewhere, and reproduced on PostgreSQL 15.18.

**How it showed.** One upstream transaction published the schema of a table with a row filter, inserted a row outside the filter, and dropped the schema from the publication. The source
kept that row. Another did the same with the parent of a published partition, with a filter and `publish_via_partition_root`. The source never got that row.

**Cause.** A published schema suspends the filters of its tables, and a published parent supplies its own. `ADD` and `DROP` insert and delete one catalog row, and update none.

A third form appeared during the fix: without `publish_via_partition_root`, a partition that is published through its parent gets a filter when it is briefly published itself.

**First attempt.** The description had the upstream's statistics of deleted rows of those catalogs. They arrive up to 10 s late, never with `track_counts = off`, and they caused C1034.
This entry then claimed that no exact fix exists for the parent, because the stream has no message and every visible catalog row is as before. It overlooked the invisible rows.

| Option | Verdict |
|---|---|
| Evaluate the filter here | It removes extra rows, but cannot bring those that the upstream has omitted |
| Refuse partitions that are published without their root | It refuses ordinary publications |
| `pageinspect`, `pgstattuple` | They need an extension and privileges |
| Count index entries with `EXPLAIN ANALYZE` | Chosen. A bitmap index scan counts deleted rows, and its heap scan does not. It needs no privilege, and the entries survived `VACUUM FULL` and `REINDEX` |

**Fix.** source/src/postgres/filter_traces.rs. Each check counts the invisible rows that publish, in this publication, the schema of a filtered table, a partition or its ancestors. A further one causes a snapshot.

- The slot's `catalog_xmin` keeps those rows until the source confirms a later position. So a source with such a partition confirms only positions that it had reached before a check.
- A new row can replace a vacuumed one between two checks, so the description also has the greatest invisible OID, which bisection finds.
- A snapshot stores the counts from before the creation of its slot, which waits for the transactions of all those rows.
- The `xmin` of a filtered table's `pg_depend` row shows a move to another schema and back.

**Cost.** One more round trip per check, with one `EXPLAIN` per such object, and 33 more while an invisible row exists. With 300 tables and `publish_via_partition_root`, the median read with
`real_time_recency` took 96, 93 and 79 ms, against 84, 67 and 71 ms on a06c800f (dev profile, overloaded machine). The upstream keeps its log up to 10 s longer. If the source may be a synchronous standby, it
checks before each batch instead. An aborted `ALTER PUBLICATION ... ADD` of such an object causes a snapshot.

C1233 is a further cost.

**Limit.** A new row is missed if the OID counter has wrapped around since an earlier invisible row, and that row is vacuumed between the same two checks.

**Tests.** `no_row_is_wrong_after_another_published_object_has_briefly_changed_its_filter` and `the_slot_keeps_the_trace_of_a_brief_row_filter_until_a_check` in
`crates/tidemark/tests/sources/reverted_changes.rs`. Both fail on a06c800f, and pass on PostgreSQL 15 and 18. The second also fails without the limit on confirmations, and without the OID. The first replaces a test that had to flush the statistics.
