# K21: no frontend accepts a session at a round trip of 320 ms

**Found by** the measurements of journal/decisions/election-timeouts.md; a tester's script confirmed it.

**How it showed.** With 320 ms between nodes, no session started. At 200 ms writes still committed.

**Cause.** `openraft` starts a new pre-vote after 150 to 300 ms, and refuses proposals once the last acknowledged request is 300 ms old.
Holding back messages, as `Liveness` does, extends neither.

**Fix.** Raft gets a clock that runs slower by the factor by which the round trip to a majority exceeds 100 ms, up to 5. Each node pings the
members of its groups once per second, and takes the least of three samples, so that a pause does not count.

**Rejected.** Longer constants would slow every failover. A configuration from the round trip at the start would miss links that slow down
later, because `openraft` cannot change it.

**Cost.** One ping per peer and second. At 320 ms, a follower waits 1.4 s or more before it campaigns. The clock belongs to the process, so one distant
group slows the timers of the others. A group can stall for the 3 to 4 s that the samples take. Round trips above 500 ms are not supported.

**What remained,** found by the tester of this fix. A coordinator leader that alone has slow links keeps its leadership. At 400 ms each write
then takes 2 s; before, none committed. It now [hands over](../decisions/detours-and-handovers.md); the fault `SlowNetwork` checks that.

**Tests.** `writes_commit_at_a_round_trip_of_400_ms`, `only_a_lasting_delay_to_the_majority_counts`.
