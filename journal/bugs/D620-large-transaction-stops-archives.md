# D620: one transaction above 1 GiB stops a table's archive and all backups

**Found by** a test of backups and restores.

**How it showed.** After one `COPY` of 1.1 GB into a retained table, every backup failed with "the worker is unreachable". The archive did not advance, and all nodes were ready.

**Cause.** A request for changes was answered with whole timestamps in one frame, which is limited to 1 GiB. The refusal counted as a worker that is briefly unavailable,
which the archiver neither logs nor counts. A block of a file had whole timestamps too, with a 32-bit length.

**Fix.** Replies, blocks and uploads end after 4 MiB, also within a timestamp, and a cursor continues them. The archiver, the copy of held changes and the backup write
a large timestamp to its file as it arrives. A block that continues a timestamp is marked, so that a read can start at its first block. Refusals without
progress for 60 s count as failed writes, which raises `HistoryNotSaved`.

**Cost.** A changed message and an optional field in the footer of history files. A stream still holds one whole timestamp in memory.

**Test.** `a_large_timestamp_is_read_copied_and_uploaded_in_chunks` (dataplane) bounds each reply for a timestamp of 20 MB, from memory and from uploaded files.
It uses the new message, so it does not compile without the fix. `failures_without_progress_count_as_a_stall` covers the alert's condition.
The script and its control pass.
