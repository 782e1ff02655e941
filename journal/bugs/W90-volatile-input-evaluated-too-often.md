# W90: a volatile input of IN or of a recursive term is evaluated too often

**Found by** reading the code around W87, and a lead of the third tester of the clients.

**How it showed.** In a select list, `id IN (SELECT id FROM t ORDER BY random() LIMIT 150)` drew a sample for each outer row if neither
column was nullable. A recursive `UNION` over `SELECT DISTINCT` with a volatile select list returned too many rows.

**Cause.** The comparison made the subquery correlated, and it was shared only if a test for NULL needed a copy. The recursive term ran for
each working row, which relies on `UNION` to remove the duplicates that `DISTINCT` would have.

**Fix.** An uncorrelated volatile subquery of `IN` is always shared. A volatile term with `DISTINCT` reads the whole working table.

**Cost.** None.

**Test.** The last three queries of `a_correlated_subquery_evaluates_a_volatile_view_for_each_row` (relational).
