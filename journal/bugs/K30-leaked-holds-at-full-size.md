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

**No expected failure.** The growth takes 13 minutes under 4,000 leaked sessions, and the slowdown is a measurement of latency.
