# W1328: two spellings of one subquery are two keys of grouping sets

**Found by** the author of the fix of [W1325](W1325-repeated-subquery-key-is-null.md), as its remainder.

**How it shows.** With `GROUPING SETS (((SELECT loads.depot), kind), ((SELECT depot)))`, the output `(SELECT loads.depot)` is NULL in the subtotals. PostgreSQL gives the key.

**Cause.** Subquery keys are compared by their syntax. PostgreSQL compares them after it has resolved their names.

**Open.** Ignoring qualifiers would merge different keys, because a name in a subquery can belong to either query. A fix must compare bound subqueries up to the identifiers of their own columns.

**PostgreSQL 15** takes copies as equal if they differ in column or schema qualifiers, parentheses, case, a redundant cast, an alias that repeats the default output name, or the way `ORDER BY` names an output. It distinguishes table aliases, other output names and the order of operands, so equal plans do not imply equal keys.

**Tried.** Recording what each column reference resolves to while a key is bound, and comparing the syntax with those positions in place of the names. It covers only column qualifiers and default output names, and was not tested in time to be included. Comparing only the sequence of resolved columns is unsound, because an output name in `ORDER BY` adds nothing to it.

**Test.** `tests/known_issues/respelled_subquery_key_is_null.py`, an expected failure.

In a comparison with PostgreSQL 15, 26 of 1,684 generated queries with respelled subqueries were wrong. Some have one such key, which another clause spells differently. Those were not reduced.
Another comparison found differences for a window that is partitioned by an uncorrelated subquery key, which were not reduced either.
