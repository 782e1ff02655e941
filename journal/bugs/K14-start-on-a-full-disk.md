# K14: a node that starts on an empty, full disk exits

**Found by** simulator seeds 320, 1053, 1174, 1520 and 1527 at 0efc66b, and confirmed by the tester of the record (`known_faults.py`).

**Cause.** Only an ingest worker's logs were opened again after a full disk. The data directory, `identity.json` and the coordinator's
log ended the process, and each restart failed in the same way.

**Fix.** `retry_while_disk_is_full` repeats these three once per second and logs the cause. The node is unready meanwhile. `EFBIG` counts
as a full disk too, as it is what a limit on the size of files gives. Other errors, such as a missing permission, still end the process.

The simulator's `EmptyFullDisk` had waited for the registration before it filled the disk (T12). `StartOnFullDisk` does not.

**Cost.** None.

**Test.** The first two faults of `crates/simulation/src/regressions.rs`, and the random schedules.
