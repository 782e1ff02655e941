# X603: a subscriber that is behind a swap misses a `REVOKE`

**Found by** the tests of subscriptions.

**Cause.** The `REVOKE` was checked against the relations of the old plan, and then counted as checked. The new plan had the privileges of the time at which the swap was found.

**Fix.** After a switch, every catalog since the swap, or since the start of the statement if that is later, is checked again for the new plan.

**Cost.** One pass over those catalogs for each switch.

**Test.** `a_subscriber_behind_a_swap_ends_at_a_revocation_on_the_new_relation` in `crates/tidemark/tests/live_changes/subscriber_privileges.rs`.
