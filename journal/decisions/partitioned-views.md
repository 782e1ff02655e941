# Partitioned views

## Problem

A view ran on one core. One that joins two whole feeds costs about 1 µs per change, and the reference load brings 1.5 million
changes per second, with bursts of twice that.

## Decisions

The alternatives in this table were rejected by argument. None was built.

| Question | Chosen | Rejected |
|---|---|---|
| What is an exchange? | A filter on a hash in the consumer's stream. The source's worker indexes these filters, so it hashes a row once per key. | An exchange operator with its own protocol, which would repeat frontiers, credit, snapshots and failover. It would also need a first stage to re-key a table, where the filter needs none. |
| Where does a rebuilt stage get its input? | Every stage stores its result as an ordinary partition. | Recomputing the earlier stages: one dead worker would rebuild the whole view. |
| Which hash? | The low 15 bits of the tables' hash, reversed. A table's partition is a residue class, and reversal makes it a range if the count is a power of two. | A hash of its own, under which no table is aligned. Residue classes, which serving copies cannot split unevenly. |
| How does a lookup see another partition's error? | Streams give a source's errors to every consumer, so a last stage that cannot fail has all of them. The planner adds an identity stage if necessary. | Asking every partition, which makes each lookup wait for the slowest worker. An exchange of errors alone, which saves the second copy of the rows but gives a partition two frontiers and its history two replays. |
| How often does an error count? | As often as the partition's range has hashes, so the sum is the same in every generation. | Once per failing row: broadcast multiplies the count, so a stream could get an error three times and its retraction twice. |
| Who knows about generations? | The clients of peeks and streams. Plans, subscriptions, copies and the cache name the whole view. | The executor, whose prepared plans every switch would invalidate |
| When to aggregate in two phases? | If the rows need an exchange anyway, and for hot keys | Always: a group per shipment would be computed and stored twice. |
| What is a partial aggregate? | An SQL value, and only for aggregates that cannot fail | Serialized accumulators, whose bytes would have to be independent of their history. A partial `sum` of unbounded numbers can overflow where the total does not. |
| Where is the history before a switch? | The old generation serves it for the default history. After that the new one replays what is held, as a moved view does. | Keeping each generation for its whole interval, which `RETAIN HISTORY` makes months. Replacing a definition will need that, because its generations differ. |

## Measurements

`view_scaling --sessions 4 --batch-size 50000`, eight workers, release build without LTO. The machine had 32 cores and a load average
near 100, so throughput says nothing. The figures are the CPU time per change of the busiest worker's process, in three runs.

| View | 1 partition, ns | 8 partitions, ns | Ratio |
|---|---|---|---|
| A row per shipment | 1,162; 980; 1,050 | 189, 149, 167 | 6.1, 6.6, 6.3 |
| The same with a hot key, in its first 6 s | 918; 986; 1,075 | 338, 366, 328 | 2.7, 2.7, 3.3 |
| The same once the key is spread | | 165, 653, 184 | 5.6, 1.5, 5.8 |
| A rollup of the join | 1,510; 1,239; 1,174 | 240, 224, 230 | 6.3, 5.5, 5.1 |
| The same with a hot key, in its first 6 s | 1,200; 1,325; 1,155 | 353, 261, 255 | 3.4, 5.1, 4.5 |
| The same after 22 s | | 233, 692, 256 | 5.2, 1.9, 4.5 |

The hot key has 20 % of the scans. In the two runs above 600 ns, all workers together used 2.3 to 2.6 times their usual CPU time.
Presumably the new generation was still hydrating beside the old one; that was not checked. The rollup's key was spread only in its
second run, and the other two stayed below the policy's thresholds.

With 16 sessions and batches of 5,000, the ratio was 5.6 and 4.9 for the first view and 3.7 for the rollup. Each partition emits each
of its groups once per cut, so aggregation before the exchange gains less from small cuts.

## Wrong guesses

- A stream first changed generations at the last time that it had *delivered*, and dropped its buffer. A subscriber that was not reading
  then needed history that it had already received, and got 72000. It now keeps what all its sources have completed.
- Lookups by a secondary index were left out of prefetches, on the assumption that only small views have such indexes. With the 25
  costliest views of a small operations mix partitioned, 39 % of the reads missed their prefetch. Such lookups are now prefetched from all
  partitions; the share was not measured again.
- Treating a plan that cannot be split as final left a view with several output partitions after it gained `RETAIN HISTORY`.

## A gap in retained history

At commit 551c8d7, simulator seed 310 cannot read about 200 ms of the history of a retained view (72000, no wrong answer).
The view was repartitioned while an ingest worker refused connections, and the new generation restored its history only from
a time after the upper of the archive. Keeping the old generation until the archives reach the switch does not close the gap.
The second guess was that `copy_missing_times` skips to a replica's spilled file while another replica is silent. That hole was real
by reading and is closed, but the seed's trace did not change. The log had the answer: an earlier stage restored its history from 6,042
and the output from 6,242. The output's replay had been overtaken by the moving since, and its retry added a margin of 200 ms to an input's
since that was exactly the required one. Later commits derive another scenario from that seed, so the fix was checked on 551c8d7.

## On separate machines

`hiloft --mix operations` on 39 VMs, single runs of 20 s after 45 to 60 s at that rate, as p50/p99 in ms.

| Commit | Changes/s | Dashboard | Write |
|---|--:|---|---|
| e08f773 | 400,000 | 4.8/17 | 71/127 |
| e08f773 | 900,000 | 11/53 | 120/522 |
| 5c78ac4 | 600,000 | 6.4/21 | 75/168 |
| 5c78ac4 | 1,500,000 | All time out | 12 s behind |

In the last run, rollups of the large join still had one partition, and the largest views four. The policy did not keep up with a step of
2.5 times the load; why is not known. A guess: a new generation hydrates in the background, which an overloaded worker never runs.
