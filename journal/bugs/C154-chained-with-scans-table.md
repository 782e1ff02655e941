# C154: a correlated WITH query that reads another one scans its table

**Open. Found by** the tester of the fix of W98. It is a regression of f6ec0a7, which made all references break ties alike.

**How it shows.** With two references, three key lookups in 300,000 rows take 0.6 to 1 s instead of 3 ms. The answer is right.

**Cause.** `keep_tie_breakers` cannot see the plan behind a `LocalGet`, and assumes that it has ties. With its filters, the two instances are joined before the outer keys.

**Not tried.** The binder could pass it the shared plans that have a limit or a window. The earlier fix stays, because without it two references can see different rows.

**Test.** An expected failure in `tests/known_issues`: `chained_with_scans_table.py`.
