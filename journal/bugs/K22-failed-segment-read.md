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

**A regression,** found by the tester of this fix. The exit had also made the worker silent, which replaced or excluded it. A closed replica
on a live worker got neither, so the restart of a second member stopped the log. The worker now reports the failure, as it does for a
failing installation (C29), and the coordinator replaces that replica. An exclusion would end the whole process. Instead the host answers
a rejoining peer as an empty disk would, which the rejoin rule already tolerates: the peer still waits for the entry that the last cut names.

**Cost.** One checkpoint per damaged range. A coordinator that cannot read an entry to apply it still exits; it has no other replica.

**Tests.** `leader_replaces_unreadable_entries_with_a_snapshot`, and the tests of `fencing/unreadable_files.rs`.

**That exit breaks no promise.** The coordinator cannot skip the entry, so it can only stop. To the others that is the crash of one member, which the fault model covers, and its restart recovers
the damaged log from them. Two such exits at once need two failed disks of one group.
