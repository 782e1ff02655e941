# W610: `CREATE TABLE AS` commits an empty copy of a table that awaits its first snapshot

**Found by** the tests of sources.

**Cause.** Only queries, subscriptions and writes waited for a source. The steps of DDL read rows on another path.

**Fix.** DDL with steps, and DDL that replaces a view, waits for the tables that it names, like a query.

**Cost.** In a transaction that began before the snapshot, such DDL gives 40001. It gives 25001 in the transaction that creates the source.

**Test.** `nothing_reads_a_table_before_its_first_snapshot` in `crates/tidemark/tests/sources/read_waits.rs`.
