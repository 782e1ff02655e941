# W1391: a writer commits on an expired row after a temporal input has gained a column

**Found by** a recorded load on real processes, as three panics. 86331099 has it too.

**How it showed.** `CREATE OR REPLACE` appended a column to a view with a temporal filter. A transaction read a row of a dependent join, and committed 1.1 s after that row had expired. One that read a dependent
`UNION ALL` lost its connection through a panic.

**Cause.** `expand_temporal_views` (query/src/clock_plan.rs) replaced the dependent's read, which has the former arity, with the whole wider definition. The later columns of a join then had other indexes.

**Fix.** The binding has the definition's arity, and each read projects its own columns. **Cost.** None.

**Test.** `a_commit_validates_a_view_whose_temporal_input_has_gained_a_column` (`time/clock_reads.rs`).
