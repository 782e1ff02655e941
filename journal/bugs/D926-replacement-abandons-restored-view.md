# D926: Replacing a restored view that is still hydrating discards its retained times since the restore

**Found by** reading the fix of [C618](C618-stuck-view-cannot-be-replaced.md), and shown on real processes without a fault.

**How it showed.** A restored view needed over 15 s to hydrate, and was replaced meanwhile. The times from the restore to the replacement gave 72000, also in its retained dependents.

**Cause.** The leader abandons the definition of a view that has never had a result. It recognized that by the view's creation time, which a restore sets anew.
`SET CLUSTER` during the first hydration of a new view had the same effect, although the query stayed.

**Fix.** A first hydration is abandoned only if the view is not restored, and its plan has changed.

**Cost.** The archive of a restored view that never hydrates waits for its former query, as in C618.

**Test.** `a_first_hydration_is_abandoned_only_for_another_plan_of_a_view_that_is_not_restored` (coordinator).
