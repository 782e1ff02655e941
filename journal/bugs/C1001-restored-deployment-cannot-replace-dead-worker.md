# C1001: in a deployment that 86331099 has restored, restarted ingest workers never replace a dead one

**Found by** a test of the fix of [D928](D928-replacement-discards-restored-history.md), of which it was a regression. `drain` timed out and all live ingest workers failed `/readyz`, although no time was missing.

**Cause.** 86331099 stored no start for a restored table's history, so the times before the first snapshot were a possible gap in every copy, until the retention had passed.

**Fix.** A copy that has times from before the restore counts its gaps from the first of them. One without restored files still has the possible gap.

**Assumption.** No copy has only a later part of that history. 86331099 could leave one so if its worker was down during part of the restore, until its next comparison. Every worker compares at the upgrade.

**Test.** `a_restored_history_without_a_stored_start_is_complete_in_a_copy_that_has_it` in `crates/dataplane/src/history/copier.rs`. The find's script, which needs 86331099, and those of D928 and D929 pass.
