# C1125: the drop of a former input view during a `REVOKE` on its table denies history for good

**Found by** a test of privileges on real processes. It is a regression of [D607](D607-dropped-former-input-blocks-history.md).

**How it showed.** After `REVOKE` on a table, the drop of a view between it and a replaced view, and `GRANT`, the earlier times gave 72000, also to a superuser.

**Cause.** `settle_dropped_inputs` stored every denial below the dropped view as final, also one on a table that still existed.

**Fix.** For a dropped view of the same owner, only its unknown definitions and its dropped inputs are final. Its existing inputs move into the summary, where the current privileges decide.
A view that is reached on two paths is now expanded for both of their times, because the denial of its parent no longer covers it.

**Limit.** Below a dropped view of another owner, the privileges at the drop still decide, as the reference says. A summary has inputs only for one owner.

**Cost.** None. **Test.** `a_grant_covers_a_former_input_view_that_was_dropped_during_a_revocation` (view_consistency).
