# C117: a history file that gives EIO is never replaced, and blocks new copies

**Found by** the third tester of the core (`unreadable_history_file_is_kept.py`).

**How it showed.** The worker stayed ready with the file, and a worker with a new disk never copied the archive, although a third had it intact.

**Cause.** Only a wrong checksum or a missing file counted as a loss. A copier chose the same source at every attempt.

**Fix.** Any other error, except a lack of descriptors, marks the file and starts a comparison. That discards the file once a peer lists its times without a marked
one. A copier tries its failed sources last, and a copy of held changes chooses among equal sources at random.

**Rejected.** Treating EIO as corruption: a transient error of a controller would delete every file of the only copy.

**Cost.** One more request in protocol version 3. An unreadable spill file stays until its holds expire, and its readers use the other replicas.

**Tests.** `unreadable_files` (history).
