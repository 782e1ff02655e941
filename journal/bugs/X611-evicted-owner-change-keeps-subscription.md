# X611: an idle subscription survives an evicted OWNER TO

**Found by** a test of privileges.

**How it showed.** A table changed its owner and changed back. After 8 MiB of DDL, the former owner's cursor delivered the changes of that interval.

**Cause.** Only evicted grants and roles left the tombstone of a revocation.

**Fix.** Each ended version records whether its change kept the owner of the item or schema, and the item's schema. Any other leaves that tombstone, also one that an earlier release stored.

**Test.** `view_consistency/earlier_definitions.rs`, `an_evicted_change_of_an_owner_or_a_schema_ends_an_idle_subscription`. The end-to-end test fails on 86331099.

**Cost.** The tombstone names no object. A subscriber that is idle through such an eviction gets 42501 and resumes, as it does after an evicted `REVOKE`.
