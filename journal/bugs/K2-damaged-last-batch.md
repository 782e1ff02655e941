# K2: damage to the last fsynced batch passes for a torn tail

**Found by** the design of journal/decisions/torn-tails.md; a tester's script confirmed it.

**How it showed.** After a power loss that also damaged the last fsynced batch, a sole coordinator started without acknowledged writes and
reported nothing.

**Cause.** `wal.synced`, the proof that a batch was synced, was not synced itself, so the power loss removed it.

**Fix.** A replica without peers fsyncs it before the acknowledgment, and so refuses to start. One with peers gains nothing from that: it
discards a torn and a corrupt tail alike, and rejoins. If the mark is destroyed too, the witnesses of K1 refuse the coordinator, and the cuts
refuse a log.

**Cost.** Two fsyncs per batch in a group of one.

**Test.** `a_sole_coordinator_refuses_a_destroyed_last_batch_after_a_power_loss`. The tester's script reverts the mark and `lineage.last`
although both were fsynced. All disks then equal those of a power loss before the write, so no fix can pass it.
