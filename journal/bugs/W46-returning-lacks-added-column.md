# W46: a blind write's `RETURNING *` lacks a column that was added before its commit

**Found by** the second independent tester of the core, without a script.

**How it showed.** `INSERT ... RETURNING *` returned one column. Another session added a column and saw no row, and then the insert committed.
No serial order gives these results.

**Cause.** A commit checked the number of columns only for tables whose rows it had read.

**Fix.** A `RETURNING` clause that reads every column, as `*` and a whole-row reference do, adds its table to that check. It reads no rows, so
the write still conflicts with no other write.

**Cost.** Such a transaction gets 40001 after a concurrent `ADD COLUMN`, also if it lists all columns by name. An autocommit statement runs again.

**Test.** `a_blind_write_depends_on_the_definition_that_it_used` (access).

**A second case** was found by a tester of this fix: `SELECT * FROM t WHERE false` in a writing transaction. A query that sent no peek to a table did not record
its columns. The same held for the second table of a join whose first has no row, which could also be dropped. Now each query of a transaction that can write records
all its relations when it starts. The test is `a_statement_without_rows_depends_on_the_definition_that_it_used` (access).
