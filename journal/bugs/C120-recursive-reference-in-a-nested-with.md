# C120: a recursive reference in a nested WITH query gives 42P19

**Found by** the third tester of the clients (`recursive_term_with_nested_with.py`).

**How it showed.** The recursive term `WITH p AS (TABLE t) SELECT n + 1 FROM p` was refused for reading `t` twice.

**Cause.** A correlated `WITH` query is bound at its definition and at each reference, and every binding counted.

**Fix.** A recursive reference counts only in the definition, and any other only in the instances. Such a term reads the whole working
table, so `p` may be joined with itself or aggregated, as in PostgreSQL.

**Cost.** None.

**Test.** `a_recursive_term_reads_its_table_through_a_nested_with` (relational).
