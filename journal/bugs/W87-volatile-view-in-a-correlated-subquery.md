# W87: a correlated subquery misses the volatile calls of a view or VALUES

**Found by** the third tester of the clients (`volatile_view_in_correlated_with.py`).

**How it showed.** A correlated subquery of a view with `gen_random_uuid()` had one value for all outer rows with the same key. Two
references to a correlated `WITH` query over it saw different rows.

**Cause.** Views and `VALUES` are leaves with a positional plan, and three tests for volatility skipped leaves.

**Fix.** They now look into leaves. That alone was not enough, because a leaf could only be joined with a domain, not evaluated for each of
its rows. `repeat_for_domain` adds the domain to the positional plan. A first version forgot to shift the right keys of a full join, which
the comparison with PostgreSQL showed. `EXISTS` and an inner `LATERAL` whose only correlation is a filter stay plain joins, as PostgreSQL
plans them.

Above a security barrier, `id = o.id + 1` then could not reach the join with the domain, and 100,000 rows took over 10 s. The outer operand
of such an equality is now a column of the domain.

**Cost.** Such a subquery does the view's work above the volatile call for each outer row. A second reference to such a `WITH` query gives
the documented 0A000, except in a stored view, which keeps its earlier result.

**Test.** `a_correlated_subquery_evaluates_a_volatile_view_for_each_row` (relational),
`a_stored_view_reads_a_correlated_volatile_with_query_twice` (statements).
