# Benchmark runs before a32ec70

**Problem.** The benchmarks page had grown to 706 lines, with about 100 more on other pages, from some twenty commits. Its headline was the lighter mix
at an earlier build: a dashboard p99 of 2.4 to 2.6 ms, and 4.3 to 4.7 ms for `--mix operations`. Measured at `a32ec70`, the latter is 11 to 21 ms. A
reader could not tell which figures described the release.

**Decision.** [The page](../../docs/benchmarks.md) keeps the latest run of each measurement, with its commit, and leads with `--mix operations`. Deleting every
figure that predates the release would have left no figure for failures, scale or cost, so those stay, under a heading that says so. Comparisons of
builds and single runs are below, as they stood.

**The regression.** Alternated three times on one idle 32-core VM, `host` gave these dashboard p99s in ms:

| Mix | `0efc66b` | `a32ec70` | Server cores |
|---|---|---|---|
| Operations | 208 (a starved host), 7.2, 7.0 | 21, 16, 11 | 18 against 21 |

So the correctness fixes between the two cost the target of 10 ms. The comparisons at the time used only rollups, where the p99 did not move.

## Conditions of the earlier runs

Unless a section says otherwise, figures are from an otherwise idle 32-core AMD EPYC VM that also runs the load driver,
with replication factor 1 for views and 3 for logs. All VMs share their hosts, so repeats differ, and the worse runs are
listed too. "Host wait" is the time for which a VM's cores waited for their host during a run; latencies follow it closely.
The baseline for comparisons is commit `6351605`, the first that ran `host` without a wrong answer.

## Method

The main job is a dashboard refresh: one strictly serializable transaction over 10 to 30 views, while changes stream in.

| Profile | `demo` | `host` | `hiloft` |
|---|---|---|---|
| Views / clusters | 30 / 2 | 450 / 6 | 450 / 6 |
| Compute / ingest workers | 4 / 3 | 12 / 4 | 80 / 40 |
| Partitions per feed / writers | 2 / 4 | 4 / 48 | 12 / 900 |
| Live rows | 100,000 | 4 million | 20 million |
| Row changes/s | 5,000 | 200,000 | 1,500,000 |
| Read transactions/s | 200 | 8,000 | 25,000 |
| Sessions / subscribers | 40 / 8 | 2,000 / 400 | 4,000 / 800 |

- **Data.** Four partitioned feeds and eight dimensions, all synthetic. Changes are 20 % inserts, 60 % updates and 20 %
  deletes, and their rate doubles for one second in twenty. One transaction in a hundred also changes a dimension.
- **Keys.** Each writer owns a range of primary keys, and updates it by Zipf(1.0). The keys that views group by and
  reads ask for are Zipf(1.0) overall. Both hot sets drift. A changed dimension row is drawn uniformly.
- **Views.** 40 % join, 20 % read other views up to depth 4, 15 % use min, max, top-k or `DISTINCT`, and 5 % an outer
  join. A change passes the filters of 6.4 views on average. Each subscriber follows a whole view.
- **Reads.** 25 % one `SELECT` that joins a dimension row with 10 to 30 views, 20 % the same views as a pipelined
  transaction, 5 % with a round trip per statement, and 50 % one view. Two analysts aggregate whole views in a loop.
- **Latency.** Arrivals are open loop. Latency counts from the scheduled start, and a failure counts as infinite.
- **Checks.** Every timestamp is checked for real-time order during the run. Afterwards the driver replays the changes,
  recomputes all views at sampled timestamps with its own code, and compares every read and 16 streams per process.

`tidemark demo --profile NAME` runs a profile on a temporary local cluster; `--help` lists every parameter. On several
machines, run `tidemark bench install`, then `tidemark bench run --record FILE` in each driver process, then
`tidemark bench report FILE...`. `benchmarks/plot_figures.py` draws the charts from `benchmarks/results`.

### Mixes of views

The description above is `--mix rollups`, the default. Each of its views has at most 5,000 rows and filters out about 94 % of
its feed. `--mix operations` has the same rates and the same number of views, with these among them:

| Family | In `host` and `hiloft` | In `demo` | Shape |
|---|--:|--:|---|
| Shipments | 8 | 4 | One row per shipment from whole feeds: its status, latest event or total charges. Half join two feeds. Every second shipment has events, so a view of events alone has half as many rows. |
| Whole-feed rollups | 16 | 4 | No filter. Half contain the same join of shipments and scans. |
| Temporal filters | 20 | 3 | The load of the last 2, 5 or 15 s, or the undelivered shipments that are past their due time, in a range of depots |
| Lists | 20 | 3 | The delayed rows of a customer, carrier or dock, with an index on that key. A key has 10 to 200 rows; `demo` has too few rows to fill all lists. |

- **Data.** One customer, one carrier and one dock each have 20 % of every feed's rows, and of the reads by that dimension.
  Feed rows have five more columns: three keys with little skew for the lists, `event_ms` and `due_ms`. `event_ms` is the
  scheduled time of the row's batch, and `due_ms` is up to 20 s later, so temporal views reach their steady state after 20 s.
- **Dashboards.** Each has one temporal view and one list (`ORDER BY ... LIMIT 50`) among its views. Every second one looks up
  a shipment in three shipment views. The joined `SELECT` returns the list as one value, with `string_agg`.
- **Other reads.** Single-view reads and analysts cover all families. One read transaction in five is not prepared: it sends
  each statement as text with literal keys.
- **Subscribers.** Half follow one key of a list, a temporal view or a whole-feed rollup, as in
  `SUBSCRIBE (SELECT * FROM v WHERE customer_id = 7)`. The others follow a whole view of at most 5,000 rows.

`tidemark bench install` and `tidemark bench run` need the same `--mix`.

## One machine

```sh
benchmarks/sweep.py --workload='--seconds=20 --warmup-seconds=5' --server-binary BUILD -- target/release/tidemark '' --competing-load=0.2
```

The `host` profile with default flags. The servers of `a4d2dbe` and of `5c78ac4` alternate under one driver, three runs each. A run lasts only 20 s,
with one burst of writes. None had a failed request, and none of its 1,000 to 3,100 recomputed results was wrong.

| p99 in ms | Target | `a4d2dbe` | Tidemark | |
|---|--:|---|---|---|
| **Dashboard refresh** | 10 | 3.4, 3.3, 2.8 | **2.5, 2.6, 2.4** | Met |
| Dashboard refresh, p99.9 | 50 | 6.2, 5.2, 4.9 | 5.0, 3.9, 3.4 | Met |
| Dashboard refresh, p50 | | 0.85, 0.90, 0.85 | 0.82, 0.84, 0.79 | |
| Single-view read | 3 | 3.4, 3.2, 2.8 | 2.4, 2.5, 2.3 | Met |
| Round-trip statement | 3 | 1.7, 1.7, 1.5 | 1.3, 1.4, 1.3 | Met |
| Write to acknowledgment | 50 | 40, 35, 34 | 27, 29, 26 | Met |
| Write to acknowledgment, p50 | | 22.8, 21.6, 20.9 | 19.3, 19.8, 18.8 | |
| Write to progress row | 100 | 44, 39, 37 | 34, 35, 33 | Met |
| `SELECT 1` (noise floor) | | 2.6, 2.4, 2.2 | 1.6, 2.1, 1.8 | |
| Host wait in s, with the next section's run | | 6.8, 77, 15 | 3.4, 4.0, 1.6 | |

| | Coordinators | Ingest | Compute | Frontends |
|---|---|---|---|---|
| Cores, `a4d2dbe` | 1.2 | 2.2 to 2.4 | 5.9 to 6.0 | 5.6 to 5.7 |
| Cores, Tidemark | 1.2 | 2.1 to 2.2 | 4.8 to 4.9 | 5.4 to 5.6 |
| Memory, `a4d2dbe` | 0.14 GiB | 6.1 GiB | 3.4 GiB | 0.77 GiB |
| Memory, Tidemark | 0.15 GiB | 4.9 GiB | 3.3 GiB | 0.67 GiB |

The frontends' caches hold the 450 views, so a read is one exchange with the client
and one with the oracle. Its p99 is about 0.6 ms above that of `SELECT 1`, which has no other node to ask. That floor is scheduling:
a woken thread runs after 35 µs at the median, but one in fifty waits for more than 0.5 ms. A fdatasync on this kind of VM takes 0.2 to 0.3 ms.

On two cores, `tidemark demo` had a dashboard p99 of 5.2, 7.7 and 6.3 ms, and a write p99 of 34, 55 and 43 ms, in a build before `a4d2dbe`.

### The cost of the checks since `0efc66b`

`tidemark demo --profile host --seconds 20 --warmup-seconds 5`, with each commit's own driver, alternately on an otherwise idle 32-core AMD EPYC VM
whose fsync takes 0.2 to 0.3 ms. No request failed, and no answer was wrong. A write waits for one more fsync, so a slower disk widens the difference.

| | `0efc66b` | `4e33fcd` |
|---|---|---|
| Dashboard refresh, p99 in ms | 3.0, 2.4, 2.3 | 2.5, 2.4, 2.5 |
| Write to acknowledgment, p99 in ms | 37.6, 26.8, 26.6 | 27.8, 27.7, 28.3 |
| Write to acknowledgment, p50 in ms | 20.9, 19.1, 18.6 | 19.6, 19.5, 19.8 |
| Analyst's aggregate, p50 in ms | 1.48, 1.53, 1.46 | 1.58, 1.58, 1.64 |

The same method gives the cost of the later fixes, among which nodes stopped using transparent huge pages. No answer was wrong.

| | `db76747` | `0dafb8e` |
|---|---|---|
| Dashboard refresh, p99 in ms | 3.0, 2.3, 2.5 | 2.7, 2.5, 2.7 |
| Write to acknowledgment, p99 in ms | 40.7, 27.7, 30.9 | 33.0, 28.8, 30.5 |
| Server cores | 14.2, 13.5, 14.1 | 15.3, 14.7, 15.3 |
| Server memory in GiB | 9.2 | 8.2 |

### With competing processes

`--competing-load=0.2` pins one process of default priority to each core. In every 100 ms it spins for 20 ms of CPU time, from a random
offset that is independent of the other cores. The driver runs on the same cores.

| p99 in ms | Target | `a4d2dbe` | Tidemark | |
|---|--:|---|---|---|
| **Dashboard refresh** | 10 | 33, 23, 12 | **6.3, 6.8, 5.8** | Met |
| Dashboard refresh, p99.9 | 50 | 70, 47, 32 | 14, 13, 8.5 | Met |
| Single-view read | 3 | 15, 14, 7.7 | 6.1, 6.4, 5.5 | Missed |
| Round-trip statement | 3 | 4.1, 4.9, 3.9 | 3.5, 3.8, 3.5 | Missed |
| Write to acknowledgment | 50 | 101, 157, 72 | 56, 63, 59 | Missed |
| Write to progress row | 100 | 117, 165, 85 | 63, 72, 65 | Met |
| `SELECT 1` (noise floor) | | 4.9, 7.1, 4.6 | 4.3, 4.7, 4.3 | |

`a4d2dbe` had the longer host waits. With a wait of 2 to 3 s, its dashboard p99 is 6.5 to 7.0 ms. Both are then bound by the kernel's sharing of
cores, which delays `SELECT 1` and the driver as well.
When views are late, pacing delays writers instead of readers.

A host that takes the VM's cores away costs more than processes that the guest can preempt. Runs near `e724f4d` had a dashboard p99 of 7.6 ms with a
host wait of 45 s and 208 ms with 387 s.

## The operations mix

```sh
benchmarks/sweep.py --workload='--mix=operations --seconds=40 --warmup-seconds=12 --check-interval-ms=10000' -- target/release/tidemark ''
```

The `host` profile, three runs, with no failed request or wrong answer. **Single-view reads and writes miss their targets.**

| p99 in ms | Target | Measured |
|---|--:|---|
| **Dashboard refresh** | 10 | 4.5, 4.7, 4.3 |
| Single-view read | 3 | 4.0, 4.0, 3.7 |
| Round-trip statement | 3 | 2.0, 1.9, 1.9 |
| Write to acknowledgment | 50 | 57, 64, 58 |
| Write to progress row | 100 | 61, 68, 63 |
| `SELECT 1` (noise floor) | | 3.2, 2.9, 2.4 |
| Host wait in s | | 2.2, 1.4, 0.9 |

The dashboards' p99 is 3 to 4 ms in most seconds, and 12 to 19 ms in those with twice the write rate.

### Read paths on one machine

Without the cache (`--cluster=--set=frontend.cache-bytes=0`) there is one run of 20 s each. With it, the figures are medians of three runs.

| Path | Rollups: dashboard p50, p99 in ms | Server cores | Operations: dashboard p50, p99 in ms | Server cores |
|---|---|--:|---|--:|
| The frontends' cache (default) | 0.76, 2.3 | 12.8 | 1.06, 4.5 | 17.8 |
| Compute workers | 1.35, 3.1 | 14.9 | 1.84, 6.2 | 18.9 |
| Two serving workers (`--serving-workers=2`) | 1.02, 2.9 | 16.4 | 1.85, 22 | 21.9 |

### Keyed subscribers

`benchmarks/keyed_subscribers.py target/release/tidemark` starts 800 subscriptions, each to 100 rows of an indexed view of a million. Three runs:

| They start | First row in ms, median | Maximum |
|---|---|---|
| Within one second | 3.9, 4.2, 4.2 | 7.4, 12, 13 |
| All at once | 43, 50, 17 | 54, 62, 20 |

## The paced and the eager oracle

`benchmarks/sweep.py --workload='--seconds=7 --warmup-seconds=2' --cluster=--set=coordinator.pace-limit=0ms -- target/release/tidemark ''`,
alternately with 25ms, at 9ceb37f on an otherwise idle 32-core AMD EPYC VM. The runs last 7 s, which excludes
the second with twice the write rate. Figures are p99 in milliseconds. No answer was wrong.

| Oracle | Dashboard | Single-view read | Write acknowledged | Write to progress row |
|---|---|---|---|---|
| Paced, for at most 25 ms | 8.8, 6.8, 6.4 | 6.6, 5.5, 5.5 | 39.2, 32.6, 33.3 | 44.0, 37.6, 37.9 |
| Eager | 10.9, 10.0, 9.5 | 7.1, 6.6, 6.1 | 22.5, 21.0, 20.0 | 34.6, 33.0, 32.3 |

Pacing saves a dashboard 2 to 3 ms, and costs a write 12 to 17 ms.

## TLS

`benchmarks/tls_cost.sh target/release/tidemark '--clusters 6 --ingest-workers 4' --profile host --seconds 7 --warmup-seconds 2`,
at the same commit on the same machine. No answer was wrong.

| Transport | Dashboard p50 (ms) | Dashboard p99 (ms) | Write p99 (ms) | Server cores |
|---|---|---|---|---|
| Plain | 2.11, 1.96, 1.98 | 6.01, 5.76, 5.60 | 28.4, 26.8, 27.0 | 16.3, 15.8, 15.9 |
| TLS between nodes and for clients | 2.30, 2.24, 2.37 | 6.33, 6.53, 7.81 | 29.1, 29.6, 35.3 | 17.4, 17.3, 17.8 |

By the medians, TLS costs a dashboard 0.3 ms at p50 and 0.8 ms at p99, and the servers 9 % more CPU time.

## The reference load on separate machines

```sh
tidemark bench run --profile hiloft --process-count 8 --process-index N --seconds 60 ...
```

39 VMs with 300 cores, TLS on all connections and two replicas of each view. Flags are the defaults, except `--threads 2` where five workers share a VM.
**Each driver ran on its frontend's VM**, so clients did not cross the network. That network runs through user-space tunnels, and the hosts withhold CPU time.
An ordinary data-centre network has not been measured.

| Role | VMs, cores each | Cores used per VM, with about 0.5 for the tunnel | Cores withheld per VM: mean, worst |
|---|---|--:|--:|
| Coordinators | 3, 4 | 1.4 | 0.2, 0.3 |
| 40 ingest workers | 8, 8 | 3.0 | 0.6, 2.1 |
| 80 compute workers | 16, 8 | 2.7 | 0.3, 0.7 |
| Serving workers | 4, 8 | 3.3 | 0.4, 0.6 |
| Frontends with their drivers | 8, 8 | 4.3 | 0.3, 0.6 |

**The load is sustained with no failed request and no wrong answer, but all p99 targets are missed.** Each figure is one run of 60 s, except in the last column. All ran on the
same VMs within 35 minutes, one column after another, and Tidemark is `5c78ac4`. Without serving workers, their VMs were frontends.

| p99 in ms | Target | `a4d2dbe` | No serving workers | Tidemark | For 10 minutes |
|---|--:|---|---|---|--:|
| **Dashboard refresh** | 10 | 619, 281, 197 | 27, 20, 18 | **14, 15, 16** | **16** |
| Dashboard refresh, p99.9 | 50 | 782, 371, 256 | 42, 40, 33 | 23, 25, 25 | 30 |
| Dashboard refresh, p50 | | 87, 78, 63 | 9.2, 8.3, 7.6 | 5.2, 5.6, 5.1 | 4.8 |
| Single-view read | 3 | 561, 227, 137 | 20, 17, 16 | 15, 16, 16 | 16 |
| Round-trip statement | 3 | 129, 96, 77 | 8.3, 8.3, 7.5 | 6.5, 7.3, 7.1 | 6.3 |
| Write to acknowledgment | 50 | 803, 668, 557 | 236, 228, 197 | 160, 313, 204 | 224 |
| Write to acknowledgment, p50 | | 144, 139, 115 | 88, 83, 79 | 75, 87, 80 | 78 |
| Write to progress row | 100 | 864, 717, 594 | 375, 248, 224 | 175, 363, 228 | 251 |
| `SELECT 1` (noise floor) | | 463, 121, 25 | 4.3, 3.4, 3.1 | 4.1, 3.9, 4.5 | 4.5 |
| Cores withheld from the worst frontend | | 0.8, 1.1, 0.7 | 1.1, 0.7, 0.8 | 0.8, 0.6, 0.8 | 0.6 |

Busier hosts can double Tidemark's figures, and have raised the dashboard p99 of `a4d2dbe` to 3 to 11 s.

![Latency per second in the first run](../../docs/images/hiloft.png)

The roofline is a program that sends the same messages and spends a fixed CPU time on them, without a database. Two short runs on the same VMs, between the columns:

| | p50 in ms | p99 in ms |
|---|---|---|
| One round trip to a majority of the coordinators, idle | 2.3, 2.6 | 3.7, 4.4 |
| Dashboard from serving workers | 3.3, 3.2 | 11.6, 9.1 |
| Dashboard from compute workers | 5.4, 5.8 | 11.5, 12.9 |
| Write | 62, 66 | 152, 167 |
| Write, at half the CPU time per change | 50, 54 | 85, 85 |

It has no clients. The p99 of `SELECT 1`, which is the scheduling of the frontends' VMs, is about the distance of dashboards from it.
The p99 of writes is set by the seconds with twice the rate.

### Other loads

| Load, one run each | Result |
|---|---|
| 1,000 reads/s, no serving workers | Dashboard p99 10 ms; write p99 108 ms |
| 100,000 changes/s, likewise | 15 ms; 97 ms |
| `--scenario overload`: three times the load for 10 s, likewise | No request fails, and the dashboards' p99 stays below 100 ms. The driver's backlog of writes reaches 4.3 s. Both are normal 7 s later. The target of 5 s is missed. |
| The same with serving workers | Dashboards reach 0.8 s on a saturated frontend, and are below 25 ms 1 s later. Writes are normal after 9 s. |
| `--mix operations` at 600,000 changes/s and all reads | Sustained, with no wrong answer. Dashboard p50 6.4 ms and p99 21 ms; write p99 168 ms |
| The same, raised at once to 1.5 million changes/s | **Not sustained.** A minute later all reads time out, and writes are 12 s behind. No answer is wrong. |

With `--mix rollups` the cluster saturates at about 3.3 million changes/s, where the frontends' VMs are nearly 90 % busy. A recovery within 5 s needs 3.5 million.

### Failures at peak

One run of 80 s at `5c78ac4`. Each event is at the start of a burst of writes. No request failed, and no answer was wrong.

| Second | Event | Longest dashboard | Longest write |
|--:|---|--:|--:|
| 0 to 4 | None | 28 ms | 352 ms |
| 5 | A serving worker is killed, and restarts after 10 s | 61 ms | 717 ms |
| 25 | Two serving workers are added | 51 ms | 1,028 ms |
| 45 | The five workers of a compute VM are killed | 116 ms | 664 ms |
| 65 | All serving workers are killed as well | 214 ms | 1,638 ms |

![Latency per second under those events](../../docs/images/hiloft-failures.png)

In another run of these events, whose latencies were not recorded, no request failed either, but the writers ended 5 to 6 s behind.

## 1,000 machines

Real nodes with TLS and `--tick 100ms --pace-limit 300ms`. Each compute worker maintains one small view of a table that receives 40 writes/s,
and most VMs have one core. Freshness is the time until a write is acknowledged, and so visible in all views that keep the pace. Each row is one
run, of 22 s for the first three.

| Commit | VMs | Nodes | Views | Coordinator leader | Freshness p50, p99 |
|---|--:|--:|--:|--:|---|
| `2e77781` | 160 | 164 | 149 | 0.08 core | 91 ms, 148 ms |
| `2e77781` | 160 | 611 | 596 | 0.14 core | 98 ms, 161 ms |
| `2e77781` | 160 | 1,803 | 1,788 | 0.26 core | 164 ms, 308 ms |
| `8ec6a67`, coordinators with `--threads 8` | 973 | 1,815 | 1,813 | 0.68 core | 134 ms, 194 ms |

For the third row, 1,192 workers started at once and were all up within 37 s, without an election. Twelve then shared each core.

At both large sizes, `tidemark-checker check` ran while the coordinator leader was killed and 5 % of the VMs were destroyed. It found no violation, and
afterwards no view was lagging.

| VMs | Destroyed | Checked | Longest stall |
|--:|---|---|---|
| 160 | 8 VMs with 87 nodes, among them one replica of some of the checker's logs and of its views | 2,552 commits, 48,166 read transactions | Writes 1.1 s, reads 0.3 s, an unreplicated view 2.6 s |
| 973 | 50 VMs with 100 compute workers. It is not known whether they held a view of the checker. | 3,627 commits, 34,846 read transactions | Writes 0.7 s, reads 0.2 s |

## Latency at a chosen round trip

```sh
cargo build --release --bins --example latency && target/release/examples/latency requests --duration 8s
target/release/examples/latency overload --duration 8s --round-trip-ms 2
```

Each case starts 3 coordinators, 3 ingest workers, 8 compute workers and 2 frontends with default flags, so views have two replicas. Proxies delay
the links between nodes, not those of clients, and a probe measures the round trip during the run. In `requests`, 8 sessions for each form of dashboard
look up one key in 20 views, and 16 write single rows through views four deep, with random pauses of up to 200 ms. Every dashboard is checked.

Figures are the p95 in ms of three runs of 6 s at `5c78ac4`. R is the measured median round trip.

| R in ms | 0.32, 0.33, 0.29 | 2.3 | 30.2 |
|---|---|---|---|
| Joined dashboard | 1.3, 1.3, 1.4 | 3.4, 3.5, 3.5 | 31.8, 32.0, 31.8 |
| Pipelined dashboard | 1.3, 1.5, 1.3 | 3.5, 3.5, 3.6 | 32.0, 32.0, 31.8 |
| Joined, unprepared | 1.3, 1.4, 1.4 | 3.4, 3.7, 3.5 | 31.8, 32.1, 31.7 |
| Pipelined, unprepared | 1.7, 1.7, 1.5 | 3.6, 3.7, 3.7 | 32.0, 32.5, 32.0 |
| Interactive, all 22 statements | 5.9, 6.1, 5.8 | 8.5, 8.3, 8.6 | 36, 37, 36 |
| Prepared upsert | 17, 17, 17 | 30, 30, 30 | 233, 234, 233 |
| `COPY` | 18, 18, 17 | 32, 33, 33 | 264, 264, 264 |

Joined and pipelined dashboards meet their target of 1.5 R plus 2 ms, and writes at 30 ms theirs of 8.5 R plus 20 ms. The nodes share one machine, so the frontends cache the views.

`overload` sends 50 writes per second, which give one view 1.1 or 5 times the work that it can do. The table has the seconds until it and its dependents
count as lagging, with all six cases running at once under the latter host waits. The target is 3 s. No write took more than 1.05 s, and no healthy view lagged at the end.

| The slow view is | Load 1.1 | Load 5 |
|---|---|---|
| Alone | 2.3, 2.1, 2.2 | 1.3, 1.3, 1.3 |
| Among 30 healthy views | 0.2, 0.3, 0.2 | 0.1, 0.1, 0.1 |
| The input of 30 views | 2.1, 2.1, 2.1 | 1.3, 1.3, 1.3 |

Within about 5 % of its capacity, a view under a varying load can take longer to count as lagging, or lag although it keeps up on average.

## Frontier reports

```sh
cargo build --release && cargo run --release --example frontier_flood -- --workers 80 --views 450 --partitions 450 --mode relayed
```

Three real coordinators and synthetic workers that run the real control client, all on one 8-core VM, for 10 s. Every
worker advances all its partitions every 10 ms. Ranges are of three runs, at `e25d360` for 80 workers and `eec5df6` for 1,000.

| Workers, views, partitions each | Reports | Leader cores | Cuts/s | Messages/s | MB/s | Advance to frontend, p99 | Failover |
|---|---|---|---|---|---|---|---|
| 80, 450, 450 | **Relayed** | 0.22 to 0.24 | 100 | 2,100 | 0.16 | 3.1 to 4.1 ms | 451 to 498 ms |
| | Direct | 0.42 to 0.45 | 100 | 25,800 | 0.66 | 0.9 to 2.1 ms | 513 to 567 ms |
| | Every partition | 0.48 to 0.54 | 100 | 34,100 | 41 | 2.4 to 3.0 ms | 452 to 525 ms |
| 1,000, 4,500, 45 | **Relayed** | 0.41 to 0.68 | 84 to 100 | 17,000 to 37,000 | 1.7 to 50 | 9.6 to 10.9 ms | 428 to 490 ms |
| | Direct | 1.0 to 1.1 | 40 to 43 | 127,000 to 135,000 | 7 to 40 | 89 to 100 ms | 443 to 555 ms |
| | Every partition | 1.0 | 34 to 42 | 115,000 to 141,000 | 94 to 112 | 98 to 116 ms | 484 to 561 ms |

The targets are met: 0.25 core and 5 ms for 80 workers, and 1 core and a failover within 1 s for 1,000. With 80 workers
the margin is small: the runs with other view counts, on other VMs, took 0.26 to 0.27 core. In the chart, the points up to
160 workers have 450 views, and the others 4,500.

![Leader CPU, messages and bytes against workers and views](../../docs/images/frontier-flood.png)

## Leaked holds

`--scenario leaks` runs without leaks, then five times as long with them, and then 60 s without. Twice as many sessions as read leak in five
ways: idle transactions, transactions that stay alive, unfetched cursors, stalled subscribers, and stopped clients or a stopped frontend.
The driver prints each node's memory, and an error for each limit that is missed:

| Measure | Limit |
|---|---|
| A node's resident memory with leaks | 1.25 times its peak before them, plus a worker's history budget |
| The same, 60 s after them | 1.1 times that peak |
| The share of a node above 512 MiB that its accounts explain | 85 % |
| The dashboards' p99 with leaks | 1.25 times that before them |

`benchmarks/leaks.sh target/release/tidemark` runs 30 minutes of leaks at `host` with each mix. These figures are from one run at `afd4486`,
on 20 cores of a 32-core VM whose other cores and disk were busy with builds and tests.

| Resident MiB | Before | Peak with leaks | 60 s later | Explained by accounts |
|---|---|---|---|---|
| Rollups, ingest workers | 1,752 to 1,758 | 3,003 to 3,190 | 1,786 to 1,824 | 86 % |
| Rollups, compute workers | 209 to 482 | 926 to 1,256 | 320 to 777 | 83 to 85 % |
| Rollups, frontends with load | 375 to 395 | 3,687 to 3,693 | 444 to 447 | 91 to 92 % |
| Operations, ingest workers | 2,410 to 2,508 | 3,022 to 3,114 | 2,160 to 2,201 | 88 % |
| Operations, compute workers | 249 to 2,313 | 824 to 3,710 | 385 to 2,178 | 81 to 89 % |
| Operations, frontends with load | 932 to 955 | 3,963 to 3,979 | 983 to 1,001 | 93 % |

No node died, none of 1.5 million recomputed results was wrong, no dashboard failed, and the stopped frontend's holds were gone within 6 s.
Memory levelled off after 13 minutes of leaks with rollups. With operations, no compute worker grew by more than 2 % in the last 8 minutes.
The workers met the limit with leaks. The script exits with 1, because the other limits were missed:

- Frontends grew to their `--max-memory-bytes`, because a cursor keeps its whole result and a stalled subscriber its buffers. They then gave 53200.
- Compute workers kept up to 1.85 times their memory afterwards, and frontends 1.18 times.
- The accounts explained less than 85 % of most compute workers.
- With rollups, the dashboards' p99 rose from 8.5 to 162 ms. Writes kept their rate, but were at times behind, with a p99 of 16 s.

**The operations mix overloaded these cores even before the leaks.** It reached 118,000 of 200,000 changes/s, with a dashboard p99 of 549 ms
before the leaks and 602 ms with them. Of 19 million round-trip statements, 425 failed, nearly all by a timeout of 20 s.

## One lagging view

```sh
benchmarks/sweep.py --cluster=--clusters=7 -- target/release/tidemark '' \
    --scenario=lag-query --scenario=lag-pause --scenario=lag-five-seconds
```

On top of the `host` load, 40 sessions read a dashboard that includes the lagging view, and 4,000 more sessions read the
whole view and are parked. Three runs of 20 s per case at `71aec42`, with a host wait of at most 8 s. The last three rows are from another VM and
`c3abb49`, which has neither `read` holds nor the partition cache. Figures are p99 in milliseconds. No answer was wrong and no request failed.
The column "Strict, by key" omits the check for failing rows, which those commits lack. It adds
one evaluation of the lagging view per timestamp. The expensive query exceeds its budget, so those reads wait for the view.

| Scenario | Other dashboards | Against no lag | Write acknowledged | Strict, by key | Stale mode |
|---|---|---|---|---|---|
| Target | | 1.25x | 50 | 50 | 10 |
| None | 3.0, 2.5, 2.8 | | 37, 28, 32 | | |
| Worker paused for 5 s of every 6 | 2.8, 2.8, 2.7 | 0.93 to 1.12x | 38, 36, 36 | 8.4, 12, 6.2 | 6.5, 6.1, 6.4 |
| Worker paused throughout | 3.2, 2.8, 2.7 | 0.96 to 1.12x | 44, 37, 40 | 7.1, 5.5, 5.8 | 8.1, 6.8, 6.7 |
| Expensive query on a shared worker | 3.8, 3.3, 3.3 | **1.27**, **1.32**, 1.18x | 47, 38, 43 | 23, 17, 20 | **12.9**, 9.7, **10.6** |
| `c3abb49`: none | 8.3, 5.1, 5.1 | | 43, 35, 34 | | |
| `c3abb49`: paused throughout | 8.1, 10.8, 8.4 | 0.98 to 2.1x | 43, 45, 40 | 11, 19, 10 | 12, 17, 12 |
| `c3abb49`: expensive query | 28, 13, 12 | 2.4 to 3.3x | 102, 54, 54 | 39, 24, 28 | 35, 23, 23 |

With a paused worker, the latency targets in the table are met. After a pause of 5 s, reads of the whole view return within 5,210 to 5,276 ms
at p99, and stale reads are at most 5,145 to 5,243 ms old. Both include the worker's catching up, which was not measured by itself, so
they do not show the margins of 10 and 100 ms over the lag. A read that outlasts its timeout names the view. The parked sessions raise the
frontends' memory from 800 to at most 900 MiB.

**With the expensive query, the bold figures miss.** The view, the recomputation of 60,000 rows for each of 100 strict reads per second, and
the stale reads add 3.8 cores to a machine that uses 17. Outside the second with twice the write rate, the other dashboards' p99 is mostly 3 ms;
in it, the machine saturates and the p99 is 5 to 7 ms. A stale read there asks the workers for 29 views at a time up to 23 s old, which no
cache holds.

## Disturbances

```sh
benchmarks/sweep.py --workload='--seconds=20 --warmup-seconds=2 --sessions=4000 --subscribers=800' -- target/release/tidemark \
    '' --scenario=reconnect --scenario=scan --scenario=hydrate
```

Three runs at `71aec42`, with a host wait of at most 5 s. The target is twice the undisturbed p99. No request failed and no answer was wrong.

| Disturbance | It takes (p99) | Dashboard p99 in ms | In the worst second | Target |
|---|---|---|---|---|
| None | | 2.9, 2.8, 2.7 | 4, 4, 4 | |
| An analyst aggregates a feed of 1 million rows in a loop | 136 to 152 ms | 3.2, 3.4, 3.5 | 6, 12, 34 | Met |
| A view that joins two whole feeds is built and dropped in a loop | 0.7 to 0.9 s | 3.6, 3.3, 3.3 | 6, 14, 5 | Met |
| All 4,000 sessions and 800 subscribers reconnect at once, every 10 s | 208 to 230 ms | 3.2, 3.2, 3.1 | 23, 20, 17 | Met over the run, missed in the second of a storm |
| The same with TLS and passwords (`--tls`), against 3.3, 3.1 and 28 without storms ¹ | 0.8 to 1.0 s | 6.1, 9.7, 18 | 38, 46, 39 | Missed in one of the two quiet runs, and in every storm's second |

When a storm begins, no session exists that could carry a request, and latency counts from the scheduled start. The first sessions are usable after 12 to
24 ms, which is about the time that the driver's own `close` and `connect` calls take. In this scenario the driver uses one runtime per core.
On another VM, with a host wait of 3 to 13 s, the p99 without TLS was 6.7 to 8.8 ms. With TLS, subscribers wait in the same backlog of handshakes as sessions,
and a write's progress row has a p99 of 0.4 to 0.6 s.

¹ The last of these runs had a host wait of 126 s.

## Headroom and overload

```sh
benchmarks/sweep.py --workload='--seconds=10 --warmup-seconds=4' -- target/release/tidemark --reads-per-second=48000
benchmarks/sweep.py --workload='--seconds=10 --warmup-seconds=4' --cluster=--frontends=4 -- target/release/tidemark '--sessions=40000 --drivers=4'
benchmarks/sweep.py --workload='--seconds=10 --warmup-seconds=4 --views=3000' -- target/release/tidemark ''
```

Each row changes `host` as it states, and is one run of 10 s at `71aec42`, driver included. One of the ten seconds has twice the write rate, and
sets most of the p99s. No answer was wrong. Rows marked ¹ ran three times, with host waits of 11, 58 and 114 s, and have the cores of the first.
The host wait was 54 s over the other rows of reads. The row marked ² is from `efad89e`.

| Load | Achieved | Dashboard p99 (ms) | In the median second | Write p99 (ms) | Cores: compute, frontend, ingest, driver |
|---|---|---|---|---|---|
| 32,000 reads/s ¹ | 31,980 | 6.2, 47, 41 | 4, 13, 14 | 47, 236, 346 | 5.8, 8.6, 2.2, 3.1 |
| 40,000 reads/s ¹ | 39,970 | 18, 33, 29 | 6, 8, 12 | 79, 150, 196 | 5.9, 9.1, 2.3, 3.6 |
| 48,000 reads/s | 47,917 | 16 | 5 | 67 | 5.6, 9.5, 2.2, 3.7 |
| 64,000 reads/s | 63,898 | 69 | 15 | 187 | 5.7, 10.5, 2.2, 4.6 |
| 80,000 reads/s | 70,704 | infinite | infinite | 199 | 5.6, 10.7, 2.3, 4.4 |
| 180,000 reads/s | 73,568 | infinite | infinite | 177 | 5.6, 10.7, 2.2, 4.6 |
| `host` again, right after that | 7,967 reads/s | 2.8 | 3 | 32 | 6.0, 5.5, 2.3, 2.0 |
| 400,000 changes/s ¹ | 416,000 | 5.4, 30, 19 | 4, 10, 15 | 391, 705, 659 | 8.4, 6.9, 3.9, 2.4 |
| 800,000 changes/s ² | 507,650 | 28 | 26 | 6,488 | 10.1, 6.6, 4.3, 2.1 |
| 40,000 sessions, 4 frontends | 8,001 reads/s | 7.8 | 3 | 53 | 6.4, 7.3, 2.3, 3.0 |
| 3,000 views | 7,965 reads/s | 9.8 | 3 | 66 | 10.9, 5.9, 2.6, 1.7 |
| 4,500 views | 7,964 reads/s | 121 | 20 | 291 | 12.8, 6.0, 3.0, 1.6 |
| 4,500 views at 50,000 changes/s | 7,965 reads/s | 2.6 | 2 | 29 | 7.1, 4.3, 1.3, 1.5 |

![Dashboard p99 against reads, sessions and views](../../docs/images/headroom.png)

| Axis | The dashboard target holds up to | Bottleneck |
|---|---|---|
| Reads | Between 32,000 and 40,000/s on a quiet host, and less on a busy one. The goal of 250,000/s is missed on one machine. | The machine's CPU in the second with twice the writes. Each further read costs the frontends 0.09 ms and the driver 0.05 ms, so 250,000/s would need about 35 cores besides 15 for the other work. |
| Sessions | 40,000, the most that was tried | None reached. The frontends use 2.2 GiB together. |
| Views | About 3,000. The goal of 4,500 is met only at a lower write rate. | Compute: at the full rate about 70 % of the views change in every cut, and each further view adds 0.002 cores. |

Under overload, goodput is the highest that was measured: 73,568 reads/s of 180,000 offered, and 507,650 changes/s of
800,000. The excess waits in the driver, or is skipped there, because each connection carries one request at a time. The
frontends stay below 860 MiB, and the ingest workers grow only as they fill their 60 s of history. The run after the overload
has a p99 of 3 ms from its first measured second.

## Other paths

`benchmarks/other_paths.py target/release/tidemark`, three runs at b7a73a8 on a 32-core VM: the default local cluster
and one `psql` client. Other processes kept the machine's load at 3 to 6.

| Path | 500,000 rows | 5,000,000 rows |
|---|---|---|
| Unprepared `SELECT` by key, median of 200 | 0.55, 0.52, 0.49 ms | 1.27, 0.53, 0.47 ms |
| The same, maximum | 1.8, 2.7, 3.2 ms | 4.0, 3.5, 2.2 ms |
| Single-row `INSERT` under two views, median of 200 | 8.3, 6.3, 6.2 ms | 12.3, 7.5, 8.2 ms |
| The same, maximum | 15, 8.9, 11 ms | 22, 14, 17 ms |
| `COPY FROM` with the uniqueness check, 500,000 rows per statement | 0.35, 0.34, 0.37 s | 5.5, 4.6, 4.7 s |
| `count(*)` of the table | 16, 16, 17 ms | 155, 154, 138 ms |
| `CREATE MATERIALIZED VIEW` until it answers: an aggregate, 10 rows per group | 93, 80, 95 ms | 0.92, 0.87, 0.99 s |
| The same for a join that keeps every row | 0.16, 0.17, 0.16 s | 2.6, 2.4, 2.9 s |
| `SUBSCRIBE` snapshot of the aggregate | 34, 38, 40 ms | 157, 190, 195 ms |
| `SUBSCRIBE` snapshot of the join | 0.17, 0.17, 0.16 s | 1.8, 2.1, 2.0 s |
| Restart of all nodes, until the table answers | 0.64, 0.65, 0.69 s | 1.5, 1.5, 1.8 s |
| Restart, until both views answer | 0.77, 0.79, 0.83 s | 4.3, 3.8, 4.1 s |

The bulk paths take up to 18 times as long for ten times the rows. On this VM the first write to a GiB of memory takes 0.7
to 1.9 s, against 0.05 s for a later one, and that is about half of the processor time of creating the join. Its slowest
stage is the one thread that indexes the output.

An idle VM that keeps its memory is faster. There, one run at `71aec42` with 5,000,000 rows took 3.3 s for `COPY`, 0.55 and 1.1 s for the two views,
1.4 s for the join's snapshot and 2.6 s for the restart, with medians of 0.35 ms for the `SELECT` and 3.7 ms for the `INSERT`. No path took more than ten times
as long as with 500,000 rows.

## Reads per CPU-second against PostgreSQL

```sh
benchmarks/compare_postgres.py target/release/tidemark --server-cpus 2 --clients 64 --seconds 3
```

Tidemark (3 coordinators, 1 frontend, 3 ingest and 4 compute workers, all counted) serves 20 materialized views of 10,000
rows with strict serializable reads and no writes, so the frontend caches them all. PostgreSQL 15 serves the same rows from static indexed
tables, with generic plans. Both run the same pgbench scripts, alternately, three times for 3 s, at `71aec42`. Figures are transactions per
server CPU-second; the ratio is that of the medians.

| Server CPUs, clients | Script | PostgreSQL | Tidemark | Ratio | Target |
|---|---|---|---|---|---|
| 2, 64 | 20-way join | 2,962 / 3,391 / 3,193 | 26,769 / 23,304 / 27,555 | 8.4 | 3, met |
| 2, 64 | 20 pipelined SELECTs | 3,297 / 3,330 / 3,732 | 15,817 / 15,756 / 15,370 | 4.7 | 2, met |
| 2, 64 | One SELECT | 22,845 / 22,340 / 22,551 | 43,995 / 44,754 / 41,536 | 1.95 | 1.5, met |
| 2, 16 | 20-way join | 4,414 / 4,707 / 4,845 | 19,883 / 19,673 / 17,794 | 4.2 | 3, met |
| 2, 16 | 20 pipelined SELECTs | 4,065 / 4,032 / 3,926 | 12,201 / 12,998 / 13,562 | 3.2 | 2, met |
| 2, 16 | One SELECT | 21,232 / 20,019 / 20,726 | 27,010 / 25,768 / 27,431 | 1.3 | 1.5, missed |
| 32 (shared with pgbench), 64 | 20-way join | 2,121 / 2,297 / 2,351 | 13,668 / 15,033 / 15,260 | 6.6 | 3, met |
| 32 (shared with pgbench), 64 | 20 pipelined SELECTs | 2,365 / 2,334 / 2,257 | 9,722 / 10,515 / 9,777 | 4.2 | 2, met |
| 32 (shared with pgbench), 64 | One SELECT | 14,153 / 14,173 / 14,756 | 18,661 / 19,075 / 19,845 | 1.35 | 1.5, missed |

The bottleneck of one SELECT is the kernel's cost per message; its lookup is 2 % of the frontend's time. PostgreSQL needs 2
messages. Tidemark needs those and at least 4 with a majority of the oracle, which only concurrent sessions of one thread share.
It therefore meets the target with many clients per thread, and misses it with few.

## View maintenance per core

`cargo run --release -p tidemark-dataflow --features benchmark --example maintenance`, on one core of an otherwise idle
32-core AMD EPYC VM, at `71aec42`. One view over 1 million rows with 100,000 Zipf(1.0) keys receives 2,000 changes per
timestamp; an update counts as two changes. The engines run alternately, and their outputs are checked to be equal at
every timestamp. Figures are thousand changes per CPU-second for three seeds, including a filter that all three share.

| Query | Tidemark | Differential dataflow 0.26.1 | Hand-written loop | Against differential (target: 2x) | Against the loop (target: within 2x) |
|---|---|---|---|---|---|
| sum and count | 2,995, 2,674, 3,083 | 1,070, 1,032, 1,097 | 4,043, 3,850, 4,344 | 2.6 to 2.8x | 1.3 to 1.4x |
| join, then sum | 1,766, 1,606, 1,693 | 612, 669, 701 | 4,548, 4,524, 4,788 | 2.4 to 2.9x | no target: the loop stores no fact row |
| min and max | 1,512, 1,530, 1,604 | 61, 66, 62 | 1,799, 1,784, 1,823 | 23 to 26x | 1.1 to 1.2x |

Both targets are met. Without the shared filter, the operators alone are at least 2.8x differential, and sum and count take
1.84 to 2.05x the time of the loop, which is at the edge of that target. Differential's min and max stops after 10 s of CPU time, before the last timestamp.

With the argument `scaling`, all rows are in one group. Nanoseconds per change, one run at `5c63756`:

| Rows in the group | min and max | Top 10 | Top half |
|---|---|---|---|
| 1,000 | 156 | 277 | 433 |
| 10,000 | 176 | 298 | 482 |
| 100,000 | 221 | 425 | 635 |
| 1,000,000 | 386 | 604 | 938 |

## Isolation

`taskset -c 0-7 benchmarks/isolation.py target/release/tidemark SCENARIO`, with the whole cluster on 8 cores of the same machine. One probe reads
a join of 20 small views 500 times a second, and another writes their table 100 times. Ranges are of three alternated runs of 6 to 12 s, at `a4d2dbe` and `e0b8fcc`.

| Scenario | Read p99 at `a4d2dbe` (ms) | Read p99 (ms) | Longest write at `a4d2dbe` (ms) | Longest write (ms) |
|---|--:|--:|--:|--:|
| `quiet` | 0.9 to 1.1 | 0.9 to 1.1 | 17 to 33 | 18 to 40 |
| `one-view`: a view with steps of seconds on the same worker | 0.9 to 1.1 | 0.9 to 1.1 | 36 to 47 | 86 to 91 (at `5d18289`) |
| `many-views`: 32 such views | 81 to 204 | 1.3 to 1.8 | 43 to 58 | 992 to 1,013 |
| `five-workers`: 40 such views on five workers with `--threads 2` | 25 to 40 | 2.4 to 2.6 | 54 to 77 | 1,003 to 1,006 |
| `rehydration`: five of ten workers are killed, with 60 views of 800,000 input rows | 5.5 to 8.5 | 1.5 to 2.7 | 59 to 131 | 88 to 94 |
| `filter`: `ILIKE` over 1,000 rows of 100 KB | 2.8 to 1,855 | 0.8 to 1.2 | 2,846 to 3,150 | 17 to 23 |
| `update`: 2 million rows of another table | 1.1 to 1.9 | 0.9 to 1.1 | 462 to 588 | 89 to 98 |
| `truncate`: the same table | 1.1 to 1.4 | 0.9 to 1.3 | 480 to 581 | 63 to 97 |

When most views become slow at once, as in `many-views` and `five-workers`, writers wait once for the greatest lag bound.
On 2 cores at `5d18289`, the read p99 is 2.4 to 3.2 ms beside one such view and 5.1, 7.4 and 27 ms beside eight. Separate runs of `a4d2dbe` had 2.7 to 4.2 ms and 9.5 to 11 ms.

In `cancellation`, three expensive statements fail 38 to 51 ms after their timeout, which includes starting `psql`, and their work stops. At `a4d2dbe` two of
them fail 1.3 to 1.7 s late, and the third keeps three cores busy after it has failed.

## Partitions of one view

```sh
tidemark up --data-dir /tmp/scaling --coordinators 1 --frontends 1 --ingest-workers 1 \
    --clusters 1 --workers-per-cluster 8 &
cargo run --release --example view_scaling -- --manifest /tmp/scaling/cluster.json \
    --partitions 1,8 --sessions 4 --batch-size 50000
```

One view joins 500,000 shipments with 2 M scans. The table shows the CPU time of the busiest compute worker in
nanoseconds per change, for three runs of 5 to 10 s. The build had no LTO. Other jobs overloaded the 32-core machine, so
these are ratios of CPU time, not of throughput.

| View | 1 partition | 8 partitions | Ratio |
|---|---|---|---|
| One row per shipment | 1,162 / 980 / 1,050 | 189 / 149 / 167 | 6.1 / 6.6 / 6.3 |
| `--hot-percent 20` | 918 / 986 / 1,075 | 165 / 653 / 184 | 5.6 / 1.5 / 5.8 |
| `--shape rollup` | 1,510 / 1,239 / 1,174 | 240 / 224 / 230 | 6.3 / 5.5 / 5.1 |
| Both options | 1,200 / 1,325 / 1,155 | 233 / 692 / 256 | 5.2 / 1.9 / 4.5 |

The two runs above 600 ns with 8 partitions may have overlapped the start of the generation that spreads the hot key;
that was not checked. With 16 sessions and batches of 5,000 rows, the ratios were lower: 3.7 to 5.6.

## Rehydration

`benchmarks/rehydration.py target/release/tidemark --interval-seconds 8`, on a 32-core VM, at b7a73a8. It kills a
compute worker under load at replication factor 1, and measures until all of its 37 or 38 views have answered a strict
read. Each gap includes the restart delay of 1 s.

| Input rows | Row changes/s | Gaps | Target |
|---|---|---|---|
| 1 million, three runs | 50,000 | 1.57, 1.57, 1.55 s; 1.68, 1.84, 1.78 s; 1.54, 1.53, 1.49 s | 5 s: met |
| 4 million, one run (`--rows 4000000 --views 450 --clusters 6 --workers-per-cluster 2 --changes-per-second 200000 --subscribers 400 --kills 2`) | 200,000 | 3.15, 2.68 s | none |

At 1 million rows, about 0.3 s of a gap is the transfer of snapshots, whose scans the views share, and 0.2 s the operators.
The target needs free cores: a run of an earlier commit while compilers kept the machine's load at about 60 had gaps of
7.22, 3.79 and 8.03 s.

## One log

`tidemark up --frontends 1 --clusters 1 --workers-per-cluster 1`, then `cargo run --release --example log_throughput`.
The example sends `COPY ... WITH (CHANGES)` batches of 1,000 changes to one unpartitioned table without views: 80 % upserts
of about 70 bytes and 20 % deletes, with Zipf keys over one million. Latency runs from the scheduled start to the
acknowledgment. One idle 32-core AMD EPYC VM holds all nodes, with the three replicas on one disk. Three runs at 42ff9a8:

| Load | Changes/s | p50 ms | p99 ms | p99.9 ms |
|---|---|---|---|---|
| `--rate 20000 --batch-size 100 --duration 5s` | 20,000 | 4.2 to 4.8 | 5.8 to 11.5 | 6.7 to 12.5 |
| `--duration 25s` (500,000/s; three checkpoints per replica) | 499,800 | 14.0 to 14.8 | 37 to 47 | 59 to 74 |
| `--rate 0 --sessions 128 --duration 8s` (closed loop) | 1.51, 1.60 and 1.90 million | 59 to 73 | 247 to 450 | 406 to 688 |

Three runs of 20 s at `71aec42` achieved 499,700 changes/s with a p99 of 32 to 37 ms.
The target of 500,000 durable changes/s is met; no batch failed and no election occurred. At that rate the leader
spends 0.39 µs per change on its log thread, 0.25 µs in Raft and 0.21 µs in the write-ahead log, and the frontend 1.1 µs.
The log thread is the only serial stage, which bounds one log near 2.5 million changes/s.

The following runs used a later build, with paced checkpoints, on the same kind of VM shared with other jobs (load
average 15 to 28).

| Measurement | Result |
|---|---|
| p99 at 500,000 changes/s for 20 s, alternating: with checkpoints (80 to 360 MB each) | 69, 41, 91 ms |
| The same without checkpoints | 73, 30, 190 ms |
| Overload, one run: 128, then 3,000, then 128 closed-loop sessions for 6 s each | 1.13, 1.04 and 1.18 million changes/s; p99 0.2, 3.7 and 0.2 s |

The noise of that machine exceeds any effect of checkpoints, so these runs do not show that they cause no spike. Under
overload, goodput stayed at 89 % of the peak, 8,319 batches failed, and no election occurred.

## Store, peeks and stream fan-out

`cargo run --release -p tidemark-store --example store_benchmark`, the range of three runs on an otherwise idle 32-core AMD EPYC VM at
commit 123cc70. Figures are CPU time.

| Store, one million rows of 64 bytes | Cost |
|---|---|
| Memory per row, with the primary index | 91 bytes |
| Load | 207 to 278 ns per row |
| Insert, update or delete, including its diffs | 203 to 219 ns |
| Its compaction, without and with 400 held snapshots | 30 to 31 ns, 150 to 177 ns |
| Insertion under a new key, and under a key with a million rows | 198 to 222 ns, 370 to 452 ns |
| Lookup with uniform keys | 375 to 431 ns |
| Scan at the present, and at the oldest of 400 snapshots | 39 to 45 ns, 522 to 618 ns per row |

`cargo run --release -p tidemark-dataplane --example dataplane_benchmark`, one run on an otherwise idle 32-core AMD EPYC
VM at commit 277e6a6. Figures are CPU time.

| Filtered views on one table, 9.2 diffs delivered per change | 10 | 100 | 1,000 |
|---|---|---|---|
| Fan-out per change, including the socket writes | 692 ns | 674 ns | 1,165 ns |

| Peek call, 450 views on 12 workers over loopback | Client | Workers |
|---|---|---|
| 1 lookup | 32 µs | 34 µs |
| 20 lookups, alone | 222 µs | 349 µs |
| 20 lookups, 16 calls at once | 37 µs | 76 µs |
| 20 lookups, 128 calls at once | 12 µs | 28 µs |

A lone call is about 50 times above the cost of its lookups (20 x 0.55 µs). The bottleneck is one socket exchange with
each of about ten sleeping workers, at 57 µs of system calls and wake-ups each. With full batches a lookup costs 2 µs end
to end.

With two replicas, pausing the one in use delayed a read by at most 21.5 ms and a stream by 92.5 ms, and killing it
delayed both by 1.2 ms (`dataplane_benchmark failover`, workers as threads of one process, one run on a busy machine).

## Interruptions

A gap is the longest time between two successes of one client, from the start of a 7 s fault until 3 s after the
recovery. Each figure is in milliseconds and the worst of three repetitions. Bold figures miss their target.

| Node | Fault | Read table | Read RF 2 view | Read RF 1 view | Write, worst log | Write, best log | Progress, table | Progress, RF 2 | Progress, RF 1 |
|---|---|--:|--:|--:|--:|--:|--:|--:|--:|
| | None | 50 | 12 | 13 | 87 | 46 | 41 | 42 | 53 |
| | None, between the kills | 43 | 66 | 59 | 142 | 129 | 93 | 98 | 70 |
| Coordinator leader | Kill | 32 | 31 | **54** | 545 | 538 | 534 | 534 | 534 |
| Coordinator leader | Pause | 19 | 36 | 38 | 523 | 511 | 508 | 507 | 508 |
| Coordinator leader | Partition | 46 | 39 | 17 | 592 | 572 | 569 | 569 | 571 |
| Coordinator leader | Receives nothing | 46 | 45 | 42 | 675 | 642 | 618 | 620 | 620 |
| Coordinator leader | Sends nothing | 16 | 16 | 41 | 634 | 627 | 619 | 620 | 619 |
| Coordinator follower | Kill | 29 | 27 | 22 | 73 | 61 | 57 | 54 | 60 |
| Coordinator follower | Pause | 15 | 21 | 16 | 58 | 42 | 53 | 49 | 44 |
| Coordinator follower | Partition | 23 | 39 | 44 | 103 | 49 | 78 | 52 | 95 |
| Coordinator follower | Receives nothing | 27 | 11 | 11 | 63 | 40 | 43 | 44 | 42 |
| Coordinator follower | Sends nothing | 21 | 19 | 20 | 55 | 44 | 42 | 50 | 60 |
| Ingest worker | Kill | 51 | 49 | 103 | 502 | 149 | 109 | 114 | 75 |
| Ingest worker | Pause | 126 | 92 | 104 | 672 | 54 | 134 | 132 | 133 |
| Ingest worker | Partition | 126 | 23 | 88 | 568 | 49 | 130 | 54 | 122 |
| Ingest worker | Receives nothing | 127 | 20 | 89 | 666 | 47 | 128 | 52 | 125 |
| Ingest worker | Sends nothing | 126 | 94 | 100 | 670 | 53 | 138 | 126 | 147 |
| Compute worker, RF 2 | Kill | 66 | 46 | 52 | 153 | 129 | 71 | 71 | 74 |
| Compute worker, RF 2 | Pause | 41 | 124 | 92 | 93 | 43 | 110 | 120 | 114 |
| Compute worker, RF 2 | Partition | 28 | 24 | 94 | 58 | 47 | 55 | 134 | 68 |
| Compute worker, RF 2 | Receives nothing | 36 | 126 | 90 | 96 | 43 | 37 | 128 | 49 |
| Compute worker, RF 2 | Sends nothing | 20 | 124 | 96 | 73 | 43 | 119 | 128 | 84 |
| Compute worker, RF 1 | Kill | 51 | 44 | 2,304 | 160 | 139 | 123 | 114 | 2,128 |
| Compute worker, RF 1 | Pause | 70 | 63 | 2,227 | 54 | 45 | 97 | 107 | 2,101 |
| Compute worker, RF 1 | Partition | 42 | 35 | 2,218 | 63 | 44 | 68 | 71 | 2,107 |
| Compute worker, RF 1 | Receives nothing | 13 | 19 | 2,382 | 74 | 48 | 48 | 42 | 2,373 |
| Compute worker, RF 1 | Sends nothing | 49 | 73 | 2,219 | 135 | 51 | 78 | 107 | 2,085 |

The kills were measured with `tidemark-checker gaps --kinds kill` at `a3558b2`, with 10% of steal time. The other rows are
from `gaps` at `e724f4d`, whose workload has fewer sessions, with 1.1% of steal time and a second cluster during the first
half. All processes ran on one 32-core AMD EPYC VM of a shared host, with at least 47% of the CPU time idle. The limit of 250 ms also applies
to the clients that a fault should not affect.

**Strict reads miss the coordinators' 50 ms in one row, and reach that figure without a fault too.** The workload has
transactions of up to 3 MiB, which take longer than the `--pace-limit` of that run, 25 ms, to reach the views, so reads wait for the rest. With
`--no-bulk-writes`, the longest read gap under a coordinator fault is 28 ms. A higher limit moves the wait to all writers:
without faults, on one 32-core VM and before frontends had a cache, the longest read gap is 76 to 80 ms at 25 ms and 11 to
14 ms at 200 ms, and the least affected writer's grows from 45 ms to 101 to 106 ms.

### Procedures

The longest time in milliseconds without a success in one session, over three runs and every node of the role. The
deployment has 12 processes with TLS and runs the history checker, which found no violation. The figures come from a
development build on a 32-core VM at a load average of 48 to 79, so they include scheduling delays. The views are small;
the rebuild of an unreplicated view grows with its inputs.

| Procedure | Table read | Read of a replicated view | Read of an unreplicated view | Write |
|---|--:|--:|--:|--:|
| Join two workers | 68 | 69 | 95 | 206 |
| Drain an ingest worker | 96 | 107 | 83 | 296 |
| Drain a compute worker | 83 | 101 | 80 | 263 |
| Change a replication factor | 61 | 54 | 72 | 257 |
| Replace a coordinator | 78 | 104 | 114 | 763 |
| Restart a coordinator | 77 | 77 | 109 | 582 |
| Restart an ingest worker | 99 | 77 | 99 | 775 |
| Restart a compute worker | 69 | 79 | 442 | 204 |
| Restart a frontend (its clients reconnect) | 202 | 263 | 258 | 314 |

```sh
cargo test -p tidemark operations::membership -- --nocapture
```

## Backup and restore

For the freight tables with 2 million rows (182 MB), on a local cluster of a release build on a 32-core VM at a load
average of about 60:

| Operation | Wall time |
|---|---|
| `tidemark backup`, under the `demo` load, three runs | 0.6 to 2.1 s |
| The same with `--max-read-bytes 4000000`, one run | 3.1 s |
| `tidemark restore`, before the views hydrate, three runs | 0.8 to 0.9 s |

`tidemark bench install --rows 2000000 --partitions 4` loads these tables.

## Planning and executing a query

The frontend's cost of planning and executing, without the wire protocol, the network and the workers:

| Query | Plan (µs) | Execute (µs) |
|---|---|---|
| One lookup | 2.4 | 0.36 |
| One lookup with a projection | 3.1 | 0.45 |
| Join of 30 views by one key | 185 | 5.0 |
| Join of 30 views in two round trips | 172 | 6.6 |

These are medians of three runs of `cargo run --release -p tidemark-query --example dashboard_cost` on a shared 32-core AMD EPYC
virtual machine.

## Summary of headroom and disturbances

```sh
benchmarks/sweep.py --workload='--seconds=10 --warmup-seconds=4' -- target/release/tidemark OPTION
```

Each row changes `host` with rollups, at `71aec42`, where the undisturbed dashboard p99 is 2.5 to 3.0 ms. The scenarios run for 20 s; the last three
have 4,000 sessions and 800 subscribers. A single figure is one run.

| Option | Dashboard p99 in ms |
|---|---|
| `--reads-per-second=32000`, `48000`, `64000` | 6.2 to 47; 16; 69. The machine saturates at about 73,000 |
| `--changes-per-second=400000` | 5.4 to 30, with a write p99 of 391 to 705 |
| `--sessions=40000 --drivers=4`, with four frontends | 7.8 |
| `--views=3000`, `4500` | 9.8; 121 |
| `--scenario=lag-pause`: the worker of one view is paused, and 4,000 reads wait for it | 2.7 to 3.2 |
| `--scenario=lag-query`: an expensive view lags on a shared worker | 3.3 to 3.8 |
| `--scenario=scan`: a million rows are aggregated in a loop | 3.2 to 3.5 |
| `--scenario=hydrate`: a join of two feeds is built in a loop | 3.3 to 3.6 |
| `--scenario=reconnect`: all sessions reconnect every 10 s | 3.1 to 3.2, and 17 to 23 in that second. With TLS and passwords 6.1 to 18, and 38 to 46 |

## Summary of other paths

`benchmarks/other_paths.py target/release/tidemark`, at `b7a73a8`, with the default local cluster and one `psql` client.

| Path | 500,000 rows | 5,000,000 rows |
|---|---|---|
| Unprepared `SELECT` by key, median | 0.49 to 0.55 ms | 0.47 to 1.27 ms |
| Single-row `INSERT` under two views, median | 6.2 to 8.3 ms | 7.5 to 12.3 ms |
| `COPY FROM`, 500,000 rows per statement | 0.34 to 0.37 s | 4.6 to 5.5 s |
| `count(*)` of the table | 16 to 17 ms | 138 to 155 ms |
| Creating a materialized aggregate, until it answers | 80 to 95 ms | 0.87 to 0.99 s |
| The same for a join that keeps every row | 0.16 to 0.17 s | 2.4 to 2.9 s |
| `SUBSCRIBE` snapshot of that join | 0.16 to 0.17 s | 1.8 to 2.1 s |

## A step in load on one machine

`taskset -c 0-11 benchmarks/load_step.py target/release/tidemark --low-seconds 10 --high-seconds 45` raises the operations mix from 96,000 to 264,000 changes/s at once,
and requests splits of 15 of its 30 views. There are 6 million rows and 600 reads/s, views have two replicas, and the ingest workers have 4 of the 12 cores.
The table covers the 45 s after the step, in three alternating runs. No dashboard failed and no answer was wrong.

| Build | Dashboard p99 in ms | Worst second's write p99 in s | Admitted thousand changes/s | Splits done | Moves | Ingest cores |
|---|---|---|---|---|---|--:|
| **`d851bc96`** | **721, 412, 401** | 0.8, 2.1, 2.7 | 261, 259, 252 | 8, 8, 8 | 0, 0, 0 | 3.3 |
| `a32ec70` | 510, 259, 487 | 4.2, 0.8, 1.1 | 248, 261, 261 | 4, 7, 6 | 5, 5, 5 | 3.7 |

**Both builds miss the latency targets, and the newer one's p99 is no better.** The ingest workers still saturate, 15 to 20 s later than at `a32ec70`.
Neither build collapses as `a32ec70` did on 39 machines, so these runs do not show that this collapse is fixed.

## 39 machines at a32ec70

Each row is one run of 40 to 75 s at `a32ec70`, with 25,000 reads/s. No recomputed answer was wrong. **All miss the latency targets.**

| Mix, changes/s | Dashboard p50, p99 in ms | Write p50, p99 in ms | `SELECT 1` p99 in ms | Busy cores of 8: ingest, compute |
|---|---|---|--:|---|
| **Operations, 600,000** | **5.6, 41** | **71, 197** | 7.0 | 2.3, 2.7 |
| Operations, raised at once to 1.5 million | **Half fail; nearly all after 35 s** | 10,000, 19,000 | | 6.9, 2.9 |
| The same with 16 views split beforehand, on other VMs | 33, 266; none fails | 266, 1,212 | 127 | 4.1, 4.6 |
| Rollups, 1.5 million | 3.7, 23 | 75, 163 | 5.9 | 2.5, 2.4 |

In the second row the coordinator repartitions many views at once. Their snapshots saturate the ingest workers, until all views lag. In the third, one
frontend lost 2.8 cores to its host, and 600,000 changes/s already had a dashboard p99 of 259 ms.

## The row operators against differential dataflow

`cargo run --release -p tidemark-dataflow --features benchmark --example maintenance`, on one core at `71aec42`. One view over 1 million rows with 100,000
Zipf(1.0) keys receives 2,000 changes per timestamp, and all outputs are checked to be equal. Figures are thousand changes per CPU-second.

| Query | Tidemark | Differential dataflow 0.26.1 | A loop for this one query |
|---|---|---|---|
| `sum` and `count` | 2,674 to 3,083 | 1,032 to 1,097 | 3,850 to 4,344 |
| A join, then `sum` | 1,606 to 1,766 | 612 to 701 | 4,524 to 4,788, without storing the fact rows |
| `min` and `max` | 1,512 to 1,604 | 61 to 66 | 1,784 to 1,823 |
