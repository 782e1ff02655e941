# W88: three forms of GROUP BY differ from PostgreSQL

**Found by** the third tester of the clients (`group_key_differences.py`).

**How it showed.** `ROWS $1 PRECEDING` gave XX000 if `$1` was also a key. `HAVING` that repeated a correlated subquery of `GROUP BY` gave
42803. `ROLLUP (ROW(a, b))` labelled its total `(,)` instead of NULL.

**Cause.** The rewrite to keys replaced the frame's offset with a column. Only whole items of the select list were matched with keys by
their syntax, and a second binding of a subquery has other columns. The parser flattened `ROW(...)` like a list in parentheses.

**Fix.** An expression without columns and volatile calls is never replaced. Every expression above the grouping is matched with the keys
that have a subquery. That was first done for grouping sets too, but PostgreSQL 15 evaluates `1 + (subquery)` again there, so that it is not
NULL in a total; those queries are bound as before. An explicit `ROW` is one key.

**Remaining difference.** With grouping sets, a correlated subquery key matches a whole item of the select list or of `ORDER BY`, and an
argument of `GROUPING`. Elsewhere it gives 42803 if it reads an ungrouped column. PostgreSQL 15 takes that column from an arbitrary row of the group.

**Cost.** As in PostgreSQL, `SELECT a ... GROUP BY ROW(a, b)` gives 42803.

**Stored views.** The first fix added the fields to the keys of a stored view, which works only for one grouping set. Its author saw by
reading that a view with `ROLLUP (ROW(a, b))` that selects `a` would fail. Now a stored query that is invalid is parsed again with the
earlier rule, so it keeps its result. Such a view is bound twice.

**Test.** `parameters_subqueries_and_rows_are_group_keys` (relational), `a_stored_view_reads_the_fields_of_a_row_key` (statements).
