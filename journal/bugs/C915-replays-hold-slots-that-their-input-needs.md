# C915: after a worker's restart, resumes of replaced views wait until their history has expired

**Found by** a fuzzer of subscriptions across DDL. 24 subscribed views were each replaced once, to read an intermediate view. After a restart of the compute worker, 22 resumes waited 48 s and got 72000. 86331099 has it too.

**Cause.** One attempt replayed all definitions in order. It took one of the worker's two slots once the first definition's inputs had answered, and then waited at the switch for the new input, whose
own replay waited for a slot. The stall timeout doubled up to 32 s.

**Options.** Releasing the slot at a switch would leave the memory of the dataflow without a bound. Probing all later inputs first would deadlock views that have reversed their dependency.

**Fix.** An attempt covers one definition and the switch to the next, and the latest goes first (`choose_attempt` in `crates/compute/src/history.rs`). Each input is then first needed at the
start of an attempt, which has no slot yet. The find's script takes 0.1 s for each resume.

**Cost.** One more snapshot for each replayed replacement. The changes of a former definition are restored only after those of all later ones.

**Test.** `many_views_that_have_moved_to_an_intermediate_view_are_replayed_without_a_stall` in `crates/tidemark/tests/history/changed_inputs.rs`.
Without the fix it failed in one of two runs, because the order of the replays varies.
