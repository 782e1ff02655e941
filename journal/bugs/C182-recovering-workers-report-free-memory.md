# C182: an ingest worker reports free memory while it loads its logs

**Found by** a tester of the reconciler, on real processes and a busy machine.

**How it showed.** Four ingest workers have about 450 MiB each, and are killed above 512 MiB. All nodes restart, except for one ingest worker. The leader
started all six replacements of its logs on the survivors, although none fits. It is a race: in a second run on a quieter machine, none started.

**Cause.** A worker sent its free memory and the sizes of its tables from its start, once a second. The first reports describe a nearly empty process.

**Fix.** It sends both only once all its logs have caught up. Until then the leader has the figures of its earlier process, or waits for `measurement`.
A log without a majority never catches up, so the wait also ends after 10 s without growth of the resident memory, or after 10 minutes. Such a log has
loaded its checkpoint, so only the later entries are missing from the report.

**Tests.** With the fix, no replacement started in two runs. That case needs 2 GiB and a race, so the suite has only the unit test of the wait in `ingest/src/load.rs`.
The workers still exceeded their memory, which is [C183](C183-recovery-exceeds-steady-memory.md).
