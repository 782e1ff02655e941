# K19: a repartitioning, a drain and a restore do not finish on a nearly full disk

**Found by** a review of weakened tests; a tester's script confirmed it. With free space derived from the files, simulator seed 70 showed a fourth
form: a rebuilt view could not store its replayed history, so a subscriber lost its position.

**How it showed.** With 40 MiB free and 1 MiB of data, the first two waited without end, and the restore failed and left 55000.

**Cause.** Each waits for an archive, and no history file of any size was written with less than 256 MiB free. That reserve is for log segments, although
segments shrink with the free space.

**Fix.** Below 256 MiB, history may take a quarter of the space beyond the logs' checkpoints and their minimum of 8 MiB.

**Wrong guess.** That the wait was right and only needed a message, and that the simulator needed a larger small disk with a small quota. That passed
619 of 620 seeds. The one failure showed that the rule refused files of a few KiB.

**What no fix can do.** The script's fourth part retains 75 MB of changes on 40 MiB. Those writes stop, as the fix of K4 intends.

**Cost.** On a disk with less than 256 MiB free, logs have up to a quarter less space.

**Tests.** `a_small_archive_is_written_to_a_small_disk` in `resource_limits`. The simulator now has disks of 16 MiB
with drains, restores, repartitioning and an exceeded budget.

## A quarter was too little

In simulator seed 415 at c966a4c, a worker with an empty disk of 16 MiB could not copy its archives and stayed unready.

**Cause.** One share applied to all files. Refusing an archive saves no space, because the checkpoints then keep its changes: those of that seed grew from 0.2 to 1.3 MB.
The rule also refused the snapshots that let expired changes leave the disk, and counted the changes of a merge twice.

**Fix.** `history/space.rs` keeps the quarter for spills. Retained changes may take three quarters, and their snapshots seven eighths. A merge that does not fit is skipped.

**Wrong guess.** That this holds for views. A tester's retained join took 80 of 120 MiB for 100 small updates, and stopped the writes to another table. One view's
archive therefore still stops at a quarter, unless it copies what a peer has. Its snapshots are exempt.

**Cost.** With less than 256 MiB free, archives can leave the logs an eighth of their spare space. History that does not fit even then still waits for space.

**Tests.** `an_archive_may_take_half_of_a_small_disk` and `the_archive_of_a_view_leaves_a_small_disk_to_the_tables` in `resource_limits`, and simulator seed 9, which has the cluster and the faults of seed 415.
