# D42: a damaged spill file leaves a gap in a view's retained history

**Found by** the fifth tester of the core, who damaged the disks of compute workers. 0efc66b has it too.

**How it shows.** A view with one replica spilled its changes, and one byte of the file was inverted in the 3 s before the archivers copied it. 18 of 51 sampled
times then gave 72000, in all three archives and after a rebuild. `gap_count` and `tidemark_history_corrupt_files_total` show it, but every node stays ready.

**Cause,** by reading. `discard_file` drops the file and requests no replay. The replica then reports a later span, which `copy_missing_times` takes as proof that
the times are gone. Extending the archive releases the hold on the inputs, which still had them.

**The first plan.** It was found too late to test a change of this path. A replica replays only the times before its own snapshot, so the fix is to rebuild it when it
loses a file that its archive lacks. From the loss until the replay it must answer no request for a span, or the copier skips the times first.

**Fix.** The loss of a file marks the partition's list of files. While the mark is set, missing times are unavailable instead of compacted, and the replica replays them
without a rebuild. That also covers a view's inputs, and files that the disk fails to read. See [the decision](../decisions/retained-history-waits.md).

**Result.** With every spill damaged for 16 s, 0 of 35 sampled times were unreadable.

**Tests.** `damaged_spills_of_a_view_and_of_its_input_leave_no_gap` (history), and the fault `DamagedSpills`.
