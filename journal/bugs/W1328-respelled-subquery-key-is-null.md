# W1328: two spellings of one subquery are two keys of grouping sets

**Found by** the author of the fix of [W1325](W1325-repeated-subquery-key-is-null.md), as its remainder.

**How it shows.** With `GROUPING SETS (((SELECT loads.depot), kind), ((SELECT depot)))`, the output `(SELECT loads.depot)` is NULL in the subtotals. PostgreSQL gives the key.

**Cause.** Subquery keys are compared by their syntax. PostgreSQL compares them after it has resolved their names.

**Open.** Ignoring qualifiers would merge different keys, because a name in a subquery can belong to either query. A fix must compare bound subqueries up to the identifiers of their own columns.

**Test.** `tests/known_issues/respelled_subquery_key_is_null.py`, an expected failure.
