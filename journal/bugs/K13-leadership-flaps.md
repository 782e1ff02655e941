# K13: a log's leadership flaps while one worker refuses connections

**Found by** simulator seed 434 at 0efc66b.

**How it showed.** Every 0.7 s the leader handed over and was elected back, and a frontend found no leader for 30 s.

**Cause.** I first took it for a fault of the handover. The log shows a second member in the step before: it had an empty disk and was
still rejoining. It needed the leader's report and could not dial the leader, so it never voted. The successor could not dial the leader
either, and had no quorum. Only the old leader, whose own connections worked, could win, and no frontend could reach it.

| Option | Verdict |
|---|---|
| Let the harness wait for the rejoin before the next fault | Hides a real outage. |
| Stop handing over to a successor that cannot win | Ends the flapping, but frontends still cannot reach the leader. |
| Exclude a member that is up but awaited | It restarts at once, which ends the exclusion. |
| **Let the unreachable peer send its report** | Chosen. |

**Fix.** A rejoining replica answers an append or a vote request of an awaited peer with its announcement. The peer records it, builds its
report and sends that as a request. The argument for the rejoin is unchanged, because the report is built after the announcement. The
replica uses it only if the report names this very process and replica, and only if it cannot ask.

`leadership_leaves_a_slow_or_unreachable_worker` once saw no write for a minute. This cause would explain it, but I have not shown that it did.

**Cost.** Three new variants of Raft's messages.

**Tests.** `member_with_an_empty_disk_rejoins_a_leader_that_nobody_can_dial` (consensus), and the last two faults of `regressions.rs`.
