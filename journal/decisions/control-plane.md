# The control plane: state-based reports, commands that state results, deadlines instead of aborts

## Problem

The coordinator must survive a leader change within 1 s, fence old leaders, and do work per tick that does not grow
with views, reads or sessions.

## Decisions

**Progress travels on update streams; compute workers never see cuts.** The starting design had the cut tell each
consumer which logs to await, so that logs send no empty batches. On paper the alternative costs 450 views x 13
partitions x 100 cuts/s = 585,000 progress items/s, a few bytes each, in frames that are mostly sent anyway. In
exchange a view has one dependency and one failover rule, whether it reads a table or a view. Not measured against
the other design. Its known cost showed up in the gap table: a paused ingest worker stalls the views that stream from
it for about 130 ms, even if their tables did not change.

**Reports carry state, not deltas.** Deltas need sequence numbers, a snapshot on every reconnect, and the same again
through relays. A healthy worker's whole state is one upper and an empty list, so a delta saves nothing there. The
wrong guess was that the unhealthy case did not matter: see `frontier-flood.md`.

**A command states results.** The first sketch ran placement inside `apply`, so that a view is placed in the cut that
creates it. That makes the replay of a log depend on the placement code of the version that replays it, and a log
placed differently on replay is lost data. The leader has one command in flight anyway, so it computes the metadata
changes against the current state and proposes them. A command whose `previous` cut is not the last one is a no-op.

**Cross-log transactions expire by deadline.** With explicit abort decisions, the coordinator must remember every
decision until all participants know it, and must arbitrate between a late commit and a timeout. With the deadline in
the identifier, only a cut at or before it can commit, and every replica derives the abort from the cuts alone.
Commits are remembered for 60 s past the deadline so that a retry gets the same answer; after that the answer is
"unknown", never "aborted". The cost is that an orphaned prepare blocks conflicting writes until its deadline, 2 s.
That was the cause of write gaps of 1.8 to 2.0 s after a log failover, until aborts of prepares were logged.

A decision waits until reported log heads cover its prepares. Advancing the head to the prepare would have been
faster by one report, but the cut would then omit the tables written in between, and readers of lagging views rely on
that list.

**Timestamps advance by the monotonic clock and jump forward to the wall clock.** `max(wall, previous + 2)` would run
five times slower than real time after a backward jump, which stretches every deadline and retention. Jumps of 1 s or
more are recorded in the replicated state, and retention subtracts running time only.

**Failure detection counts the leader's own active time.** A leader that was paused for a minute would otherwise mark
every node as down when it wakes. A gap between two cuts counts as at most 100 ms.

## What the fault suite found here

| Symptom | Cause | Fix |
|---|---|---|
| An inbound partition of a compute worker stalled its views for the whole 7 s | Its heartbeats still arrived, so it stayed up | A node that hears no feed sends no heartbeat |
| Partitioning coordinator 0 stopped all writes while another one led | A node that dialed its own address did so from 127.0.0.1, which the test's proxy took for node 0 | It binds its own loopback address for every dial |
