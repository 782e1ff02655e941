# D914: a followed table loses its writes while it is briefly a partition of a table with a row filter

**Found by** a test of sources on real processes. It is a remainder of D602.

**How it showed.** One upstream transaction attached a followed table to a parent with a row filter, changed rows outside that filter, and detached it. The source kept the old rows.

**Cause.** With `publish_via_partition_root`, the upstream applies the parent's filter and sends no message at all. `pg_inherits` has no row before or after.

**Fix.** Attaching a table updates all its rows of `pg_attribute`. So the description has the least `xmin` among the columns of the table's topmost ancestor, if the publication can
have such a filter. The `xmin` of `pg_class` was rejected, because it changes with every `GRANT`.

**Cost.** In such a publication, altering the last column that had never been altered causes a snapshot.

**Test.** `writes_arrive_that_the_row_filter_of_a_temporary_parent_has_hidden` in `crates/tidemark/tests/sources/reverted_changes.rs`. It fails on f5b7a5d5.
