# C60: a named `Parse` splits a pipeline, which then waits for a lagging view

**Found by** the second tester of the core.

**How it shows.** In `serializable` mode, a pipeline prepares and runs a read of a table and one of a lagging view. It waits for that view.

**Cause.** A named `Parse` or `Close` first ran the pending queries, because it must have no effect if one fails. So the first query alone
selected the timestamp.

**Fix.** The last pending query records the previous value of the statement, and a failure restores it. After 16 such messages in a row, the
queries still run first.

**Cost.** None.

**Test.** `named_statements_do_not_split_the_queries_of_a_pipeline`.
