# C125: two healthy members elect no leader, because their floor is an entry of the third

**Found by** the tester of the core.

**How it showed.** A group restarts, and its former leader has one uncommitted entry more. That member then dies, or has a full disk.
No write committed, both others were ready, and `force-rejoin` found nothing to override.

**Cause.** The highest reported position becomes the floor, so only its holder may campaign. The rejoin had ended, so nothing counted as awaited.

**Rejected.** Lowering the floor to what a majority reports: a member on an older copy of its disk looks the same, and the entry is then committed.

**Fix.**

- A holder that cannot write relays its log, as appends of the leader of its last entry (`consensus/src/raft/relay.rs`). That leader could
  have sent them, so they are as safe as any delayed message. The receiver reaches the floor and campaigns. No entry is given up.
- A replica below its floor and without a leader awaits the peers that do not answer, as in a rejoin. It is unready, the coordinator
  excludes a log's dead member, and the override works. An override now ends with the wait for which it was given.

**What remains.** Coordinators whose floor is with a dead one wait for it or for the override, which is K17. Raft rejects the relay if both
others have voted in a later term than that of the entry, which takes a stop in the middle of an election. They are unready then; stop the
member with the full disk, or free it.

**Cost.** One new request between replicas.

**Tests.** `consensus/tests/replication/floors.rs`.

**Expected failure.** `an_unwritable_member_blocks_the_election_after_an_unfinished_one`, which showed the bug in 40 of 40 runs.

**A fix that was not kept.** The receiver can append in a term that no node leads: its own term number with the highest node identifier, after a check that its log does not end in a later term than the holder's.
A test of the consensus crate, in which a leadership transfer makes the holder vote for itself, failed without that and passed with it, and so did 60 seeds, none of which filled a disk. But the relay could then truncate
entries at any term. With five members, a later leader can have committed an older entry that the receiver has and the holder lacks, and nobody has shown that the floor excludes this. A rare outage is not worth that risk.
