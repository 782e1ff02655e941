# W75: a recursion with an empty first term, reported again

**Found by** the tester of the SQL fixes, as a lead, on a build from before the fix of [W63](W63-recursion-with-an-empty-first-term.md).

It is that bug. The reported query, whose recursive term joins a table, returns 9 without a further change, and also the successors of 9.

**Test.** `a_recursive_term_runs_once_after_an_empty_first_term` (relational).
