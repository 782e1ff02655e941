# K22: a failed read of a log segment ends the whole ingest worker

**Found by** a review of weakened tests (T5); a tester's script confirmed it.

**How it showed.** A leader that read a corrupt segment for a follower exited, with all its other replicas.

**Cause.** `openraft` treats a storage error as fatal, and the worker ended when one of its replicas did.

**Fix.** In two layers.

- The leader hides the error from Raft, takes a checkpoint from memory, purges the log and sends the checkpoint. A restart would also
  have recovered, but it discards the log from the damage on while a follower lacks the same entries, which leaves one copy.
- After any other storage error the worker closes only that replica, reports it, and opens it again every second. The same holds for an I/O
  error at the first opening. The reopened replica is no founder, because it may have discarded entries. A violated invariant of the cuts
  still ends the process, and so do foreign or unknown files at the start.

An empty read alone would not work: Raft purges nothing that a stream is about to send, so the request must fail too.

**Cost.** One checkpoint per damaged range. A coordinator that cannot read an entry to apply it still exits; it has no other replica.

**Tests.** `leader_replaces_unreadable_entries_with_a_snapshot`, and both tests of `fencing/unreadable_files.rs`.
