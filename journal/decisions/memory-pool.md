# One memory pool per node

## Problem

At a32ec70, statements, views, history, scans, answers, snapshots, chunks, the logs' cache and the writes of a leader each had a limit of their own.
Nothing bounded their sum, and most had a constant size whatever the node's memory.

| Observation | Cause |
|---|---|
| `CREATE INDEX` at 57 % of the memory killed all three replicas within a second | Index builds had no limit |
| A follower with less memory than its leader was killed (K31) | Only the leader's resident size admitted writes |
| Workers with 450 MiB needed 573 to 664 MiB to restart (C183) | Replays used the whole history budget, and each log cached 32 MiB |

## Decisions

The alternatives were rejected by argument.

| Question | Chosen | Rejected |
|---|---|---|
| What is the usage? | The last sample of the resident size, plus the allocator's net total since | A sum of reservations. It misses each allocation that nobody reserves, and the allocator's overhead: 45 of 220 MiB on a full worker, with the idle process. Samples alone are 100 MB late at 1 GB/s |
| How is memory reserved? | Each growth asks for its increment, and counts once it is allocated | A guard object per owner, which would have to follow every batch across threads. The price: concurrent threads can each take one increment beyond a threshold |
| What orders the reactions? | Six classes with ascending thresholds | A controller that picks victims. It reacts after its period, and a view step allocates gigabytes in that time |
| How does a leader know its followers' memory? | Grants, renewed every 100 ms while they are used | A flag in Raft's responses or in the coordinator's feed. Several leaders would each spend the same free bytes, and a large write needs an amount, not a flag |
| A follower that does not answer | It limits nothing. On its return, its replica stops if the rows do not fit | Keeping its last grant, with which one dead worker stops all writes |
| Where does a write wait? | In a queue of the log's leader | In the request's task. The later of two copies could then be refused while the earlier still waits |
| An index that does not fit | It is suspended on that replica, and reads scan | Refusing `CREATE INDEX` by an estimate. The size of keys is unknown, and a replica that is built later needs a rule anyway |
| A replay of history that meets a shortage | It retries with backoff | Storing the 53200 as the view's history, as for the view's own limit. Another view's growth would then destroy retained history |

Free pages count as used, so within six steps of the limit the sampler returns them every 10 ms instead of after 4 s.

The queues of scans, snapshots and chunks remain, because they decide who waits for whom without deadlock. Their sizes now come from the pool, and their
unlimited slots are checked against it. The limit on the leader's resident size, the machine checks and borrowing of the views' limit, the statements'
own pool, the limit on reads of history files and the task that released pages are deleted.

## Measurements

One run each in the dev profile on a saturated machine, with a limit of 256 MiB. The cap would be 320 MiB.

| Work | Peak resident MiB |
|---|--:|
| A load until 53200, on three replicas. It admitted 144,000 rows of 1 kB, which take 152 MiB | 224 |
| Their restart, and another with 152,000 rows | 243, 262 |
| Eight leaked transactions under updates of all rows, then 16 concurrent sorts: ingest worker | 247 |
| A cross join that grows by 4 GB in one step, and a view that grows to 280 MB | 252 |

The cost of the allocator's total was not measured. It is one thread-local comparison per flush of an account, and one atomic addition per 64 KiB.

## Wrong guesses

- **Scans could fail at once.** After a restart or a deletion, history keeps a full worker above the threshold for about 2 s, and every `DELETE` failed in its scan.
  Scans now wait for up to 5 s.
- **A reserve for deletions would make them possible.** The scan that selects their rows needs memory first. On an ingest worker, small scans now share that reserve.
- **A deleted row would cost its size once,** because it only moves. Deletions then peaked at 293 MiB against a threshold of 272, so it counts twice.
- **A restart would need no more than before.** The overhead was 70 MiB instead of 46 afterwards, so a full worker returned above its threshold for writes.
  mimalloc's `page_full_retain=0` and `page_reclaim_on_free=-1` changed nothing, which suggests partly used pages.
- **Asking for each increment would suffice.** A random mix of loads, joins, cursors, indexes, views and restarts for 75 s on four ingest workers passed the cap
  nine times. Concurrent scans and statements each saw the same free bytes. Scans now add up their claims, statements have a third of the limit, and a short
  node returns each page as it becomes free. Those changes were not measured apart. One kill of the frontend remained, which is C250.

## Not covered

- Coordinators measure their memory, but nothing reacts: the catalog has its own bounds.
- A message that does not fit is still allocated, one at a time ([C250](../bugs/C250-large-values-exceed-the-memory-limit.md)).
- The snapshots of a view's inputs must fit its worker whole, also for a small aggregate.
- `DELETE` fetches whole rows although it needs only keys.
- A shortage on a compute worker delays no writer. It spills, refuses and then stops a view.
