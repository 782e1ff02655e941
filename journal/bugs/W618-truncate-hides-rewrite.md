# W618: a TRUNCATE hides a rewrite

**Found by** a test of sources.

**How it showed.** One transaction truncated, loaded and converted a table, and the next set the column's default. The source kept the unconverted
value.

**Cause.** The rewrite was recognized by an equal `xmin` in `pg_attribute` and `pg_class`, which the later statement erased.

**Fix.** A new file after a `TRUNCATE` is harmless only if the `xmin` of every column is that of the stored description.

**Cost.** Any DDL on a column beside a `TRUNCATE` causes a snapshot.

**Test.** `a_later_change_of_a_column_does_not_hide_its_rewrite_after_a_truncate` in `crates/tidemark/tests/sources/reverted_changes.rs`. It fails on
86331099.

**Wrong guess.** The first version of the test ran the statements during an outage, and passed on 86331099: the first check preceded the `TRUNCATE` in
the stream, and took a snapshot.
