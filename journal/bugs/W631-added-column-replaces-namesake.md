# W631: the subscriber of a join silently gets another table's column

**Found by** the tests of subscriptions.

**How it showed.** `loads` gained `status`, which `docks` also has. After any further `ALTER`, the last column of `SELECT * FROM loads JOIN docks` was that of `loads`.

**Cause.** A new plan kept its first columns if their names matched. But a column that the left input gains lands in the middle.

**Fix.** A subscription has a projection. A new plan's projection is one that gives an equal plan, or else the only ascending match of the names and types.
If there are several matches and none is proven, it ends with 72000. A column with another name no longer ends it.

**Cost.** 72000 if an input gains a namesake and the plan changes too, also where the first columns would have been the right ones.

**Test.** `an_added_column_does_not_replace_its_namesake` in `crates/tidemark/tests/live_changes/subscriber_plans.rs`.
