# C134: LIMIT does not end a joined recursion if the select list can fail

**Found by** the author of the fix of C118.

**How it showed.** `SELECT reference::int FROM r JOIN events ON id = least(n, 1) LIMIT 2` over an endless recursion `r` ran until its
timeout. It is no regression: in 0efc66b that query does not end without the cast either.

**Cause.** Below a select list that can fail, the limit becomes a `TopK` of the plan. `PrefixJoin`, which joins growing prefixes of a
recursion, looked only at the limit of the finishing.

**Fix.** It also looks for a `TopK` above a joined recursion, and puts its attempts in place of that operator's input. That covers the
limit of a subquery and of `INSERT ... SELECT` too. A first version returned arbitrary rows of the prefix, as an unordered `TopK` may, so
the attempts now number the joined rows.

**Cost.** A finite recursion below such a limit runs up to five times if few of its rows have a match. Only one recursion of a statement
is ended in this way.

**Second fix.** The search stopped at the first ungrouped `TopK`, so a limit below another one did not end the recursion. It now continues in the input.

**Still open** (`table_function_hides_limited_recursion.py`). The limit of a select list that can fail and also has a set-returning function does not end the recursion.

**Test.** `a_limit_below_a_fallible_select_list_ends_a_joined_recursion` (relational).
