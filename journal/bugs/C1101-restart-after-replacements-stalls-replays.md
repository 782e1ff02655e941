# C1101: after a restart that follows several replacements, replays stall for minutes

**Found by** the tester of the core, with a fuzzer of replacements. Ten views of three rows had 14 replacements in 6 s, some of which reverse a dependency. After a restart, resumes and `AS OF` reads waited for 50 s to
over 110 s, the archive stood still, and `backup` failed. 86331099 has it too.

**Causes.** The former generations of the replaced views still exist at the restart, and are rebuilt at past times.

1. An input answers for the last time of a generation, and not for the next. An attempt that starts there took one of the worker's two slots, stalled, and repeated that with a timeout that doubles up to 32 s.
   With 100 slots, the script's resumes took 4.5 s, which confirmed it.
2. A true cycle, which only the regression test showed, because it keeps the former generations for longer. A rebuilt live dataflow goes forward, so it needs its input's earlier times first. A replay makes an earlier time
   readable by undoing all later changes, and those needed the live dataflow. [C617](C617-reversed-dependency-deadlocks-replay.md) and [C915](C915-replays-hold-slots-that-their-input-needs.md) had assumed that every cycle leads to a later time.

**Fix.**

1. An attempt that starts where an earlier one has stalled first waits, without a slot, until its inputs answer for the next time.
2. If an attempt has waited for 5 s while a reader of an earlier time depends on it, the restoration starts a rotation. The waiting readers take turns of 1 s, which double with each round, and each attempt stores its
   snapshot. A time then depends only on the inputs at that time.

The script's resumes take about 5 s. **Rejected:** more slots, or releasing the slot while waiting, because the slots bound the memory of replays. Storing snapshots always would write a whole view for every attempt.

**Cost.** One more transfer of the inputs' snapshot after a stall. A rotation writes one snapshot file per attempt, and repeats the changes that were stored without one. A large replaced view can start a rotation
without a cycle, if the snapshot of its inputs takes over 5 s to arrive while a reader waits for a former definition. It then repeats transfers until the turns are long enough.

**Test.** `replays_through_the_former_generations_of_their_inputs_do_not_stall` failed in 5 of 5 runs without the fix, and in 6 of 6 with only its first part.
