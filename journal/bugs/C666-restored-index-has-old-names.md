# C666: after a restore, `SHOW CREATE INDEX` has the names of its creation

**Found by** a test of the catalog.

**How it showed.** Two columns had exchanged their names and the table was renamed. The restored deployment printed the old names, which now mean another column.

**Cause.** The stored text was used unless a rename was later than the index's `created_at`, which a restore resets.

**Fix.** The statement is printed from the catalog whenever the index or its table was ever renamed or redefined. That also repairs deployments that were restored earlier.

**Cost.** An index that was created after a rename is printed in the standard form instead of as it was written.

**Test.** `a_restored_index_is_printed_with_the_present_names` (history). It fails on 86331099, and the script passes.
