# D1145: an upgrade that fails a retained view loses its last times, also in its dependents

**Found by** a test of the upgrade from 86331099, on real processes.

**How it showed.** `AS OF` the last 5 s before the stop gave 0A000 for a view that the new build refuses, and for a retained dependent. That stayed after `CREATE OR REPLACE`.

**Cause.** The failing plan replaced the stored one for all times. The new build computes a view from the end of its archive, so it archived the error.

**Fix.** If the view or a dependent has retained history, the failing plan is a replacement in the last step of the upgrade (`coordinator/src/upgrade.rs`). The stored plan
stays as a former definition, and computes the times before that. A former definition that the build refuses keeps its plan too.

**Rejected.** Flushing the archives at a stop does not help after a crash, and the release that stops is already built.

**Cost.** The stored plan hydrates once more. Its rows can be rounded, but they are the ones that the earlier build has served for those times. The view has a `replaced_at`.
A plan that does not load, and one of format 1, are still replaced for all times.

**Test.** `a_view_that_the_upgrade_fails_keeps_its_unarchived_times` (disk_format).
