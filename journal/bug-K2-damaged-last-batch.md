# K2: damage to the last fsynced batch passes for a torn tail

**Open. Found by** the design of journal/torn-tails.md; a tester's script confirmed it.

**How it shows.** After a power loss that also damages the last fsynced batch, a sole replica starts without acknowledged writes and reports
nothing.

**Cause,** by reading. The proof that a batch was synced is written after its fsync and is not synced itself, so the power loss removes it.

**Tried.** No code yet. A second fsync before the acknowledgment would close it, at twice the commit's disk latency. Restricting that to
groups of one, which have no peer to repair from, is the next thing to try.

**Test.** An expected failure in `tests/known_issues`: `k2_damaged_last_batch.py`.
