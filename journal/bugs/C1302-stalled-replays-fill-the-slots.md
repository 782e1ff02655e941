# C1302: small replays that stall keep the slots from their inputs

**Found by** the test of [C1300](C1300-replays-wait-for-hydrations-that-need-them.md), which still failed with that fix.

**How it showed.** A chain of 12 split views of one row was replaced from the last to the first, and its worker was killed. A resume did not finish within 35 s.

**Cause.** Each attempt got its snapshot at once, reached the replacement of its input, and then kept one of the worker's two slots for 1 s without input. The replay that would have supplied that input was queued behind all of them.
A worker thus passed two stalls per second. The delay also started [rotations](C1101-restart-after-replacements-stalls-replays.md), which repeat attempts and their stalls.

**Fix.** While no slot is free, an attempt waits for twice as long as it took to receive and compute its snapshot, at least 100 ms and at most as long as before. A retry at the time of a stall waits in full, so slow inputs still suffice.
The resume takes about 4 s.

**Rejected.** Releasing the slot of a small attempt while it waits. Each could then receive a large timestamp, and keep it while it waits for a slot.

**Cost.** An attempt that started within 0.5 s can start again after a pause of its input that it would have outlasted.

**Test.** `small_replays_that_stall_leave_the_slots_to_their_inputs` (`history/changed_inputs.rs`).

**What remains.** An attempt that waits for its inputs looks for a later reader only once per second, so each level of a chain can still take that long. With these fixes, the slowest of 33 runs of the fuzzer
needed 28 s, with `--default-history=60s` on busy cores. Before them it was 61 s, in about 170 runs.
