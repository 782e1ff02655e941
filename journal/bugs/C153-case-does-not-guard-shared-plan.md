# C153: CASE does not guard a volatile plan that two references share

**Open. Found by** the tester of the fix of W98, of which it is a regression.

**How it shows.** A `CASE` branch that no row takes gives 22012. It has two references to a correlated `WITH` query, whose nested `WITH` query or rollup reads a view
with a division and an unread `random()`. A plain view of 0efc66b with this form fails after the upgrade.

**Cause.** `reuse_volatile_plans` shares the nested plan although nothing reads its volatile call. Conditions no longer move into it, and `copy_bindings` gates no volatile plan.

**Not tried.** The plan could be shared only if its volatile call is read. The fix of W98 stays, because the old bug was a wrong answer and this one is an error.

**Test.** An expected failure in `tests/known_issues`: `case_does_not_guard_shared_with.py`.
