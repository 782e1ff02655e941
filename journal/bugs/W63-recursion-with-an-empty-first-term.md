# W63: a recursion with an empty first term omits the constant rows of its second

**Found by** the tester of the SQL fixes, in a comparison with PostgreSQL.

**How it showed.** `SELECT 1 WHERE false UNION (SELECT ... FROM r UNION SELECT 9)` had no row, and PostgreSQL has 9.

**Cause.** The loop ended at the first empty working table, which is right only if the term has no rows without one.

**Fix.** The term runs at least once. That costs one evaluation on an empty input.

**Test.** `a_recursive_term_runs_once_after_an_empty_first_term` in `relational`.
