# D601: a closed replica reports an empty log

**Found by** a test of suspected losses in the core, on real processes.

**How it showed.** A follower restarted on an empty disk between an entry's commit and its cut. The leader's replica then stopped for memory, and the
third member lacked the entry. Those two elected a leader and overwrote the acknowledged entry. Both workers then exited at every start.

**Cause.** [K22](K22-failed-segment-read.md) made a closed replica answer a rejoin as an empty disk would, and argued that the rejoining peer still waits for the
entry that the last cut names. But the peer fetches that position once, when it opens, so it misses every later cut. An intact disk thus
counted as a second lost one.

**Options.**

| Option | Outcome |
|---|---|
| No answer | Safe, but it brings back K22's regression: one closed replica blocks the restart of every other member. |
| The peer fetches the cut's position after the reports | It misses an entry whose cut follows the rejoin. |
| The closed replica says what it may hold | Chosen. |

**Fix.** The host keeps the last report of each replica that it closes, and answers with that. If it could never open the files, it reports the
position that it fetched before the attempt. That covers all that its earlier processes have acknowledged, because the coordinators
discard their heads at the registration. It also reports a term 1,024 above that position's, so that uncommitted entries in those files cannot
win an election later. A first draft put the position in `Report::last`. The rejoin rule takes its membership from the longest log, so it would
have waited for nobody.

**Cost.** A log waits while only a closed replica has its last entry, also an unacknowledged one. Stopping that worker ends the wait, because it is then
excluded. A restart beside a replica that never opened causes one election.

**Not covered.** A log in which 86331099 has already overwritten an entry is not repaired, unless the former leader is still a voter.

**Tests.** `crates/consensus/tests/replication/closed_replicas.rs`.
