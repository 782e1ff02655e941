# The step in load on separate machines

## The question

At a32ec70, a step from 600,000 to 1.5 million changes/s of the operations mix ended all dashboards on 39 machines. Do the [reconciler](reconciler.md), the
[work classes](work-classes.md), [snapshots at the present](snapshots-at-the-present.md) and [backpressure](backpressure.md) prevent that, and what limits the rate then?

One machine cannot say: `benchmarks/load_step.py` collapses with neither build. The collapse needs views that each cost enough to be split, which takes the full rate, and ingest
machines whose links carry both logs and snapshots. A layout of three eighths has neither, so the full one is the smallest that answers it.

## First run, at e1c956a4

39 VMs with default flags and 25,000 reads/s. Their hosts withheld 0 to 4 of each VM's 8 cores, 0.7 at the median, and no VM was replaced. One run per row, in sequence.

| Offered changes/s | Admitted | Dashboard p50, p99 in ms | Failed reads | `SELECT 1` p99 | Busy cores of 8: ingest, compute |
|---|--:|---|--:|--:|---|
| 600,000 for 30 s | 590,000 | 10, 97 | 0 | 17 | 2.6, 3.7 |
| Then 1.5 million for 80 s | 819,000 | 37, 836 | 0 | 684 | 2.6, 4.2 |
| The same again, for 50 s | 470,000 (one of 8 drivers, times 8) | Not evaluated | 0 in that driver | | 2.0, 3.1 |

**The collapse is gone, and the throttle is now the fault.** No read failed, no recomputed answer was wrong, and 3 replicas moved in all, against 25 per minute before. But the
second attempt admitted less than the deployment carries unthrottled, on machines that were half idle.

- Throttles lasted 45 to 60 s with a backlog of 5,000 to 10,000 rows. At 150 ms from write to acknowledgment, that many rows are simply in flight. The limit of one table fell to 50,000 rows/s.
- 42 to 80 views counted as behind, although few threads were busy.
- 15 splits waited for the lag to end. The throttle then lowered their views' cost, so all but two were withdrawn, and the throttled state was stable.

One machine had hidden all three, because its pipeline is a fifth as long and its splits were forced.

## Second run, at 66da73d9

**The question.** Backpressure now judges views by their utilization, and the operators run on columns. A model with latency and jitter admits 80 % of the capacity instead of 18 to 32 %.
Do the real machines now carry 1.5 million changes/s after the step? The first run's fault appeared only there.

**They do.** New VMs, whose hosts withheld at most 0.1 cores each, so this run does not separate the code's gain from that of the machines. The coordinators logged backpressure at trace level.

| Offered changes/s | Admitted | Dashboard p50, p99, p99.9 in ms | Write p50, p99 | `SELECT 1` p99 | Busy cores of 8: ingest, compute |
|---|--:|---|---|--:|---|
| 600,000 for 30 s | 591,000 | 4.3, 14.5, 78 | 63, 100 | 2.8 | |
| Then 1.5 million for 100 s | 1,499,000 | 5.8, 46, 257 | 100, 532 | 3.9 | 3.5, 4.4 |

No request failed, no sample of `tidemark.throttles` had a row, and none of 65,556 recomputed results was wrong. The drivers reconnected between the rows, with about 10 s without load.
The p99 of a single second was 13 to 20 ms without a split or a burst, up to 65 ms during splits, and up to 434 ms in the seconds with twice the rate. Splits ran one at a time until second 78.

**Not answered:** ten minutes, a start from idle, the ratio to the rollups mix, and starved hosts with the new rule. The leader's log was too large to copy, so moves were not counted.
