# C901: after repeated reversals of a dependency, replays outlast the hold of a resume

**Found by** a recorded load with DDL and restarts. Two views reversed their dependency 12 times, and after a restart of the compute worker a resume waited 50 s and got 72000. The wait grew quadratically.

**Cause.** The fix of [C617](C617-reversed-dependency-deadlocks-replay.md) resolves each cycle by a preemption, which waits for a timer of 1 s. Every finished segment then started the whole chain again from the earliest time.

**Fix.** That of [C915](C915-replays-hold-slots-that-their-input-needs.md): the later definitions are replayed first, so no preemption is needed. The find's resume takes 0.3 s.

**Test.** `repeated_reversals_of_a_dependency_are_replayed_without_a_stall` in `crates/tidemark/tests/history/changed_inputs.rs`. Without the fix it failed in one of two runs.
A first version waited for the hold of 60 s to expire, and passed without the fix after 50 s.
