# W941: a reverted `ALTER PUBLICATION` changes a table's row filter through another object

**Found by** looking for the mistake of D914 elsewhere, and reproduced on PostgreSQL 15.18.

**How it showed.** One upstream transaction published the schema of a table with a row filter, inserted a row outside the filter, and dropped the schema from the publication. The source
kept that row. Another did the same with the parent of a published partition, with a filter and `publish_via_partition_root`. The source never got that row.

**Cause.** A published schema suspends the filters of its tables, and a published parent supplies its own. `ADD` and `DROP` insert and delete one catalog row, and update none.

**Partial fix.** The description of such a table has the upstream's count of deleted rows of `pg_publication_namespace` or `pg_publication_rel`. For a table that moves into a
published schema and back, it has the `xmin` of its `pg_depend` row, which is exact.

**Cost.** Dropping a schema from any publication of the database causes a snapshot of the tables with a filter, and so does adding the first schema to the source's publication. Dropping
a table from any publication causes one of the partitions that are published without their root. After such a drop, so does a reset of the statistics.

**Test.** `rows_are_repaired_after_another_published_object_has_briefly_changed_their_filter` in `crates/tidemark/tests/sources/reverted_changes.rs`. It fails on f5b7a5d5.

**Open.** A session reports its statistics up to about 10 s late, and not while it is in a transaction. Until then the rows are wrong, also with `real_time_recency`. They stay wrong with
`track_counts = off`, if a crash loses the count, or if the change falls between the export of a snapshot and its description. For the parent, no exact fix exists: the stream has no message,
and every visible catalog row is as before. For the schema, the upstream could evaluate the filter on the rows that follow a `Relation` message; that is not built.
`tests/known_issues/brief_publication_changes_row_filter.py` is the expected failure.
