# C1300: after a restart that follows replacements, replays wait for the hydrations that need them

**Found by** a fuzzer of replacements: about ten views of three rows on each other, 10 to 22 replacements, and kills and pauses of compute workers. An earlier one had once seen views stay unhydrated for 100 s.

**How it showed.** Reads of the present, resumes and `AS OF` reads waited for 20 s, with no work on the workers. A chain of 12 split views under a retained one, replaced from the last to the first, needed 44 s for a resume
after a kill. 86331099 needed 3 s in one run.

**Cause.** A restoration first waits up to 5 s until the worker's other views have hydrated. A former generation is rebuilt at its last time, so its snapshot needs a replay of its input, and it counted as hydrating meanwhile.
Each level of the chain therefore waited for the whole timeout. The wait ended earlier only if all such builds happened to be between two retries at once.

**Fix.** A build that reads a view or a stage counts as hydrating only once its snapshot has arrived. Nothing that a restoration waits for needs a restoration then.

**Cost.** A worker's two replays can start while a view of views still receives its snapshot.

**Test.** `a_replay_does_not_wait_for_the_hydration_that_needs_it` (`history/changed_inputs.rs`).

**Wrong guess.** That this was the only cause. The fix brought the chain from 44 s to 15 s, and the test also needs that of [C1302](C1302-stalled-replays-fill-the-slots.md).

**Not reproduced.** The earlier fuzzer had also seen compute workers exit without a message. This one checks the status of every node, and saw no exit.
