# D42: a damaged spill file leaves a gap in a view's retained history

**Open. Found by** the fifth tester of the core, who damaged the disks of compute workers. 0efc66b has it too.

**How it shows.** A view with one replica spilled its changes, and one byte of the file was inverted in the 3 s before the archivers copied it. 18 of 51 sampled
times then gave 72000, in all three archives and after a rebuild. `gap_count` and `tidemark_history_corrupt_files_total` show it, but every node stays ready.

**Cause,** by reading. `discard_file` drops the file and requests no replay. The replica then reports a later span, which `copy_missing_times` takes as proof that
the times are gone. Extending the archive releases the hold on the inputs, which still had them.

**Not tried.** It was found too late to test a change of this path. A replica replays only the times before its own snapshot, so the fix is to rebuild it when it
loses a file that its archive lacks. From the loss until the replay it must answer no request for a span, or the copier skips the times first.

**Test.** An expected failure in `tests/known_issues`: `damaged_spill_loses_history.py`.
