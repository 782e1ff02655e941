# W619: columns that exchange their names keep exchanged values

**Found by** a test of sources.

**How it showed.** Two columns were added, filled and renamed to each other. The source had each value in the other column.

**Cause.** Values were mapped by the names of their own time, in any order.

**Fix.** The columns of a `Relation` message must be a prefix of the described ones, in their order. Otherwise the table gets a snapshot.

**Cost.** None.

**Test.** `columns_that_exchange_their_names_keep_their_values` in `crates/tidemark/tests/sources/reverted_changes.rs`. It fails on 86331099.
