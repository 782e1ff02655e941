# X1052: after an eviction, a role reads a replaced definition at a time when it lacked access

**Found by** a random case of `a_rewound_catalog_is_that_of_its_time_or_refuses_the_query`, and then on real processes. 86331099 has it too.

**How it shows.** After `REVOKE`, a time t, `GRANT`, the eviction of those versions and a replacement that masks a column, `AS OF t` returns the unmasked rows. Without the eviction it gives 72000.
Between the `GRANT` and the replacement, the role could rightly run the same read.

**Cause.** `describe_privileges` (`crates/catalog/src/history/tombstones.rs`) tested the view in the oldest kept catalog, where it is not replaced yet, and so trusted that catalog's grants for t.

No revocation is needed: a first grant, a new membership or a new role after t had the same effect, and so had a grant to the owner of an enclosing view.

**Fix.** An eviction leaves a tombstone for each grant of `SELECT` on an item, each change of an item's owner or schema, and each new role. A definition that has been replaced since the oldest
catalog is readable only through a privilege that no tombstone after t touches. These tombstones have their own bound, because dbt's grants would displace the others.

**Rejected.** Refusing after any evicted revocation misses the first grant, and takes history from roles that always had access.

**Cost.** One stored field. A role that does not own the replaced view gets 72000 for times that an earlier release has evicted, for times before the last 2,048 to 4,096 evicted grants,
for times before an evicted `OWNER TO` of an enclosing view, and before an evicted `ALTER ROLE` if its access is only through a membership. It lost all of those anyway once the replacement itself was evicted.

**Test.** `a_replaced_definition_needs_the_privileges_of_an_evicted_time` (sql). The random test has its strict oracle again.
