# C135: a correlated subquery of a volatile view loses its guard

**Found by** the reviewer of the fix of W87 (`volatile_view_loses_guard.py`). It was a regression of that fix.

**How it showed.** `(SELECT weight FROM tagged_loads WHERE e.kind = 'load' AND id = e.reference::int)` gave 22P02 for a row of another kind.

**Cause.** The outer operand of an equality is computed before the subquery, so that it can be a join key. That happened for every outer row.

**Fix.** An operand that can fail is NULL unless the subquery's conditions on outer columns hold. That of a nested subquery is computed for
the rows of the query around it, and an equality of two outer values stays where it is.

**Cost.** Those conditions are evaluated twice.

**Test.** `outer_conditions_guard_the_keys_of_a_volatile_view` (relational).
