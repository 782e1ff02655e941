# C148: LIMIT does not stop the join of a finite recursion

**Found by** the reviewer of the fix of C134 (`limit_materializes_joined_recursion.py`, `limit_evaluates_later_joined_rows.py`).

**How it showed.** `SELECT n, code::int FROM days, lanes LIMIT 200` over a recursion of 365 days and 20,000 lanes took 6.9 s instead of
0.02 s, or gave 53200. A condition could fail on a joined row after the limit. It was a regression of the fix of C134, and without the
cast of the earlier change that lets an outermost `LIMIT` end a joined recursion.

**Cause.** `PrefixJoin` binds the join of a prefix in a `Let` to count its rows, and no limit reaches the value of a `Let`.

**Fix.** The bound value is only the first limit plus offset rows of the join, which suffice to decide whether the prefix was too short.
A `TopK` would not keep their order, which `OFFSET` needs. So the join is the first term of a recursion with an empty step, and
lowering passes the length of that recursion's prefix to the join's pipeline.

**Cost.** The result rows are copied once more.

**Test.** `a_limit_stops_the_join_of_a_finite_recursion` (relational).
