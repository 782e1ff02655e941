# Restoring the checks that had become less strict

| Check | Now | What it found |
|---|---|---|
| T1, T2 | A simulated disk's free space follows its files. Disks of 16 MiB run with drains, restores, repartitioning and an exceeded budget, and disks of 10 MiB without them. | A new form of K19, and C67 |
| T3 | One transaction reads all restored views. Temporal views and restored history are still unchecked. | |
| T5, T6 | Reads fail too. Slow leaders occur at every tick, and `CoordinatorPartition` with relays, where service must return without a new leader. | |
| T7 | A temporal resume may get 72000 only after a fault, in an interval of 100 ms without a strict read. | |
| T8 | Half of the seeds retain four stateless and temporal views. | |
| T9 | 1,000 rows remain again. | |
| T10 | `unchecked-incarnation` must show as a violation of fencing. CI still runs one planted bug on real processes, for lack of time. | |
| T12 | Before the first fault, only conflicts and reads of compacted times may fail. The lookups of the serving faults are in the history. After a fault, documented errors still pass at any time. | |

T11's quota and skipped test, and T13, are unchanged. The scenarios of eight seeds that failed at 0efc66b are pinned in `regressions.rs`.

My first small disk had 12 MiB. A reader of the change noticed that this was less pressure than the former constant 9 MiB, and 10 MiB then found C67.
After its fix, seeds 103 and 275 still failed: their faults wait for `/readyz`, which is rightly 503 on a worker without room for its archives. Such faults
first got the disk of 16 MiB. Odd seeds still do. Even ones keep 10 MiB, and accept incomplete history as the only reason for 503.
That holds for duplicate processes, but not for corruption: 1 of 104 seeds with such a fault forced stayed full after it, so corruption always gets 16 MiB. At 0efc66b they ran on 9 MiB, where no archive was ever written.
