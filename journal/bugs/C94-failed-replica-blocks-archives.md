# C94: a closed replica keeps its peers from archiving and from becoming ready

**Found by** the reviewer of the fix of K22, which caused it (`failed_replica_blocks_archives.py`).

**How it showed.** One of three workers could not open its log. After `ALTER ... RETAIN HISTORY` the others started no archive, and stayed unready
after a restart.

**Cause.** The worker was up and refused history requests with `Unavailable`, so its peers waited for it before they skipped any time.

**Fix.** Each ingest worker polls the replica statuses of its peers (`closed_replicas.rs`). A closed replica is still asked for its files, but its refusal
counts like that of a worker that is down, unless the two kinds together are a majority. When it opens again, the comparisons are repeated.
The proof that a backup needs is unchanged.

**Rejected.** Answering as an empty disk would: two failed workers would prove times gone that their checkpoints have, and no peer would ask again.

**Cost.** One request per second to each other member of a worker's logs.

**Test.** `unreadable_files::the_peers_of_a_closed_replica_start_an_archive` (fencing).
