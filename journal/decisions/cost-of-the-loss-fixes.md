# The cost of the fixes for data loss

**Problem.** The correctness fixes before `a32ec70` [cost the dashboard target](benchmark-runs.md) unnoticed, because their comparisons used only rollups.
So the fixes for data loss were measured with the operations mix. The 47 commits from `a32ec70` to `ea3a68d0` also have the flow control, the catalog at
earlier timestamps and the reconciler. **The figures are their joint cost.** None was measured alone here, so a gain of one could hide a cost of another.

## Method

```sh
cargo build --release --locked
target/release/tidemark demo --profile host --mix operations --seconds 60
```

The builds alternated three times, `a32ec70` first, on one otherwise idle 32-core AMD EPYC VM that also ran the driver. Each run has a new cluster and 10 s
of warmup. No run was discarded. "Host wait" is the time for which the VM's cores waited for their host during the whole run, of 90 to 94 s.

## Runs

Latencies are in ms, and each cell has the runs in their order.

| Measure | Target | `a32ec70` | `ea3a68d0` |
|---|--:|---|---|
| Dashboard refresh, p50 | | 1.50, 1.33, 1.25 | 1.23, 1.24, 1.32 |
| **Dashboard refresh, p99** | 10 | **23.9, 14.3, 8.1** | **7.3, 8.2, 8.4** |
| Dashboard refresh, p99.9 | 50 | 160, 34, 24 | 22, 22, 23 |
| Single-view read, p99 | 3 | 20.5, 11.8, 6.8 | 6.1, 6.6, 6.9 |
| Round-trip statement, p99 | 3 | 5.6, 3.6, 2.5 | 2.4, 2.5, 2.6 |
| Analyst's aggregate, p99 | | 157, 158, 150 | 266, 164, 171 |
| Write to acknowledgment, p50 | | 28, 26, 25 | 25, 25, 26 |
| Write to acknowledgment, p99 | 50 | 252, 125, 113 | 104, 104, 132 |
| Write to progress row, p99 | 100 | 254, 129, 117 | 109, 108, 136 |
| `SELECT 1`, p99 | | 9.4, 5.3, 3.5 | 3.7, 3.8, 3.9 |
| Read transactions/s | 8,000 | 7,993, 7,994, 7,993 | 7,994, 7,993, 7,993 |
| Row changes/s | 200,000 | 199,983, 199,983, 199,975 | 199,975, 199,983, 200,000 |
| Server cores | | 21.1, 20.9, 20.4 | 20.1, 20.3, 20.6 |
| Compute cores | | 8.91, 8.88, 8.77 | 8.57, 8.73, 8.80 |
| Frontend cores | | 7.67, 7.58, 7.61 | 7.61, 7.65, 7.76 |
| Ingest cores | | 3.34, 3.24, 2.77 | 2.74, 2.74, 2.78 |
| Coordinator cores | | 1.20, 1.19, 1.20 | 1.22, 1.22, 1.23 |
| Resident server memory in MiB | | 18,457, 18,762, 18,417 | 18,250, 18,366, 18,302 |
| Recomputed results | | 23,009, 18,475, 18,153 | 16,784, 18,918, 18,242 |
| Wrong answers and failed requests | 0 | 0, 0, 0 | 0, 0, 0 |
| Host wait in s | | 18.5, 1.9, 1.0 | 2.2, 1.1, 5.8 |

## Conclusions

- **Dashboards, writes, total CPU time and total memory show no cost.** The coordinators take 0.03 more cores and 8 MiB more. The analysts' p99 is higher
  in every run, for an unknown reason.
- **No gain in dashboard latency is shown.** The new median p99, 8.2 ms, is inside the range of `a32ec70`, whose run with the least host wait had 8.1 ms.
  Earlier runs of `a32ec70` on another VM had 21, 16 and 11 ms.
- **Both builds miss three targets in every run:** the single-view read, the acknowledgment and the progress row. `SELECT 1` alone exceeds the first.
  Builds before `a32ec70` had a write p99 of 57 to 64 ms with this mix on other VMs, and of 29 to 33 ms with rollups.
