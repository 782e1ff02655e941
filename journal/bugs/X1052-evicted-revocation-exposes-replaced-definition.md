# X1052: after an eviction, a role reads a replaced definition at a time when it lacked access

**Found by** a random case of `a_rewound_catalog_is_that_of_its_time_or_refuses_the_query`, and then on real processes. It is open, and 86331099 has it too.

**How it shows.** After `REVOKE`, a time t, `GRANT`, the eviction of those versions and a replacement that masks a column, `AS OF t` returns the unmasked rows. Without the eviction it gives 72000.
Between the `GRANT` and the replacement, the role could rightly run the same read.

**Cause,** by reading. `describe_privileges` (`crates/catalog/src/history/tombstones.rs`) tests the view in the oldest kept catalog, where it is not replaced yet, and so trusts that catalog's grants for t.

**Not tried.** A refusal whenever a revocation is evicted and the view has been replaced since. It must not take retained history from roles that always had access.

**Test.** `tests/known_issues/evicted_revocation_exposes_definition.py` is its expected failure. The oracle of that random test accepts this case, and must be restored with the fix.
