# C825: a subscriber cannot resume after a view below it has moved to a source

**Found by** a test of the fix of [W614](W614-history-before-the-first-snapshot.md), which caused it. No release has it.

**Cause.** A subscription runs in the current catalog if its own relations are unchanged. The check for first snapshots took the base tables from that catalog, and
compared them with the earlier position.

**Fix.** It takes them from the catalog of the start time, at no further cost.

**Test.** `a_subscription_needs_the_first_snapshots_of_the_definitions_at_its_start`.
