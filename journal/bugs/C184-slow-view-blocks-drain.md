# C184: a drain waits for a view that is overloaded or never hydrates

**Found by** a tester of the reconciler, on a busy machine.

| Two views on two workers, with one replica | Drain of one worker |
|---|---|
| Fail with a division by zero | 11 s |
| Are overloaded, and being split | 42 s, and not done after 90 s. One run of a32ec70 took 5 s |
| Compute a series of 10^11 rows | Not done after 90 s. With a32ec70, not after 84 s |

The other views move in each case, and the tool names the view at its timeout.

**Cause.** A replica leaves once its successor has hydrated and is as far. In the 42 s run, the current generation had moved within 12 s, and the drain
waited only for a range of the pending generation, which answers no read.

**Fix.** A leaving replica waits for its successors only if a read or an archive may need it. One that has not hydrated, or whose generation is pending without
retained history, leaves once they are placed. A drain during a long first hydration therefore discards its progress. One that is stuck in a step leaves once all holds have
passed its upper.

**Test.** `a_drain_waits_neither_for_a_view_that_never_hydrates_nor_for_a_pending_generation`.
