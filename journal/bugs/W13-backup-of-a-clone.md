# W13: a backup of a clone contains the original's rows

**Found by** the independent tester of the operator's tools (`backup_of_clone_reads_original.py`).

**How it showed.** A clone of all directories had started its coordinators but not its ingest workers. Its metadata still had the
addresses of the original's workers, which answered the backup's reads.

**Cause.** A clone has the original's identity, and only the coordinators' epoch tells the two apart. Nodes send it in their
handshakes; tools did not.

**Fix.** Every tool sends the epoch, as a frontend does. It sets the first value before it returns from `start_control`: with only the
background task, the first dial could precede it.

**Cost.** A worker that has not seen the current coordinator leader refuses tools too, so `tidemark logs` lists it as not answering.

**Test.** `a_backup_of_a_clone_reads_no_worker_of_the_original` (fencing).
