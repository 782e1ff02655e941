# C1385: a worker that is killed right after the checkpoint for a dropped table keeps its segments

**Open. Found by** a test of the fix of C1210, on real processes. 86331099 has it too.

**How it showed.** One ingest worker was killed within 15 ms of its new checkpoint file. It still had 55 MiB of segments 25 s after its restart, and its peers none: 3 of 3 runs.

**Cause.** `save_checkpoint` registers the file and then discards the entries. After a restart between the two, the checkpoint has no dropped table, so nothing is due until the log has grown.

**Not fixed.** The checkpoint would have to store that it discards the entries. The space is no more than the log had before the drop.

**No expected failure.** The kill must fall into a window of milliseconds, so the script would pass now and then.
