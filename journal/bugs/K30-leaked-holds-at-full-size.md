# K30: leaked holds were never run at full size

**Partly open. Found by** a review of the claims; a tester ran a smaller case, in which compute workers still grew after 12 minutes.

**The full run.** `benchmarks/leaks.sh` ran once, with subscribers of a partitioned table among the leaks; docs/benchmarks.md has the figures. No node died and
no answer was wrong. The growth that the tester saw does end: sampled once a minute, the compute workers of the rollups mix grew for 13 minutes and then stayed flat.

**What remains.** Compute workers keep up to 1.85 times their memory 60 s after the leaks, and latency rises far above its limit during them. Neither cause is isolated.
The run had 20 cores and a shared disk, so it does not separate the cost of the leaks from that of the other load. An earlier try beside a load average above 100 measured nothing.

**Test.** None: the run takes 85 minutes.

## The workers' cost

With 4,000 leaked sessions the dashboard p99 rose from 7 to 144 ms. A profile showed two costs that grow with the number of held times.

| Cost | Change | Effect |
|---|---|---|
| Every 100 ms, each partition copied, searched and sorted all held times under its write lock | One list for all partitions. A round reviews the latest 64, and all of them once in `n / 64` rounds | With a mean of 2,000 held times, 8 µs per compaction instead of 40 for a full review |
| A read of an old snapshot probed segments forwards and backwards until they met, up to the square root of their number | An ordered set names one pinned record in eight, and a read joins the slot's chain there | 1.3 µs per row under 4,000 snapshots. The earlier code took 0.9 to 1.0 under 400, on other rows |
| A network thread read 512 such rows | A pinned row counts as eight entries, so the rest of a scan moves to the pool, and holds the lock for less time | The store's part of the network threads fell from 0.059 cores to 0.023 |

The first two figures are from `store_benchmark holds`. The third is from `demo --scenario leaks` with 2,000 leaks for 40 s, 100 views and 4,000 changes/s, on 4 cores of a busy VM.
The end of an old hold now frees its versions up to 6 s later, with 4,000 holds.

**Rejected.** A list of all segments for each slot. It needs 8 bytes per record and an allocation per slot, and a release must remove from the middle of each list.

**The limits are still missed.** That short run saturates its cores: the dashboard p99 rose from 20 to 401 ms before these changes, and from 38 to 307 ms after them.
Each frontend grew from 160 MiB to 1,280, of which 1,100 are buffers. By reading, those are the snapshots of stalled subscribers and their 1 MiB per source.
The limit of 1.25 times needs snapshots that stream, and a stalled reader that gives up its backlog and resumes from the workers' history.

**Test.** `hundreds_of_snapshots_stay_exact_while_others_are_released` (store).

## Where the memory stays

20 views of 5,000 rows, 4,000 changes/s and 50 dashboards/s, with 1 s of default history. One run each of a debug build, at a load average above 100, so only memory and CPU time count.

| Leak | Compute worker: MiB before, during and after | Frontend: the same |
|---|---|---|
| 3,000 open transactions | 83, 272, 89 after 18 s | 66, 139, 96 |
| 600 stalled subscribers | 78, 136, 149 after 27 s | 61, 909, 232 |
| 3,000 of them, with `--resume-history=8s` | 85, 120, 79 after 18 s | 62, 1,511, 413 |

- **The 1.85 times are the history for resumes.** The second run has that ratio, and all of its growth is in the account `history`. A subscribed collection keeps its changes until 60 s after its
  last subscriber, and the benchmark measures after 60 s. With a shorter `--resume-history`, the memory returns. It is no leak.
- **A frontend keeps partly used pages.** Its accounts return to 50 MiB. Without other traffic during the leaks, its resident memory fell from 306 to 70 MiB, so later plans pin the pages between the freed rows.
- **A stalled subscriber takes about 1.4 MiB:** its unfetched snapshot, and up to 1 MiB of changes. The changes stop at half of `--max-memory-bytes`. The snapshots do not, and then refuse the queries of others.
- **The slowdown is not CPU time at this size.** With 3,000 leaks, the compute worker went from 12 or 13 % of a core to 14 or 15 %, and the frontend from 9 or 10 % to at most 16 %. The rates of reads
  and writes stayed, apart from one interval with 12 instead of 21 writes/s. The latency of the full run remains unexplained.

**No bound was added.** The rows of a snapshot that a cursor has begun cannot be dropped without failing that cursor, and a lower bound on the changes would make slow readers reopen their streams more often.

**Expected failure.** `tests/known_issues/stalled_subscribers_refuse_queries.py`. It shows the refused queries. The latency has no script, because it needs the full size and an idle machine.
