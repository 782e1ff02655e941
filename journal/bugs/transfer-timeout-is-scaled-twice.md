# The timeout of a leadership transfer is scaled twice

**Cause.** `transfer_leadership` passed a real duration to `Raft::wait`. In openraft 0.10.2, `metrics/wait.rs` measures it with `C::now` and `C::sleep`, which
follow the slowed clock. At the largest slowdown of 5, the wait for a lagging successor was by calculation 11.25 s instead of 2.25 s.

**Fix.** It passes the configured timeout. The other users of `get_election_timeout` measure real time, and were right.

**Test.** None: only a duration on slow links shows it.
