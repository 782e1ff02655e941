# The cost of the correctness fixes

**Problem.** The fixes since `86331099` add waits and checks, and [earlier ones](cost-of-the-loss-fixes.md) cost a latency target unnoticed. The figures here are their joint cost, and none was measured alone.

## Method

```sh
benchmarks/time_breakdown.py target/release/tidemark --profile=host --trace-seconds=0
```

That is `host --mix operations` with 20 s of warmup and 40 measured seconds. Release builds of `86331099` and `f5b7a5d5` alternated three times on one otherwise idle 32-core AMD EPYC VM. No run of the pairs was discarded.

## Runs

Latencies are in ms, and each cell has the runs in their order.

| Measure | `86331099` | `f5b7a5d5` |
|---|---|---|
| Time that the VM's host took, in % | 0.1, 12.1, 2.1 | 0.1, 2.0, 0.3 |
| Dashboard, p50 | 1.11, 7.30, 1.59 | 1.10, 2.34, 1.41 |
| Dashboard, p99 | 7.3, 98, 16.8 | 6.6, 29, 10.2 |
| Single-view read, p99 | 6.5, 101, 15.8 | 6.1, 28, 9.1 |
| Write to acknowledgment, p50 | 26, 71, 30 | 24, 40, 29 |
| Write to acknowledgment, p99 | 90, 643, 103 | 80, 194, 124 |
| Write to progress row, p99 | 96, 651, 111 | 86, 199, 130 |
| Server cores | 19.8, 20.2, 20.9 | 19.6, 21.6, 21.1 |
| Resident server memory in MiB | 14,176, 14,451, 13,647 | 13,550, 13,767, 13,705 |
| Load of 4 million rows in s | 2.55, 2.82, 2.81 | 2.55, 3.13, 2.74 |
| Hydration of 450 views in s | 6.4, 8.6, 6.6 | 5.5, 7.1, 6.6 |

All runs reached 7,993 reads/s and 199,988 changes/s or more, without a failed request or a wrong answer.

An earlier comparison with `c065c5b4` ran `tidemark demo --profile host --mix operations --warmup-seconds 20 --seconds 40`, also three times each. Throughput was equal, with 19.8 server cores and 14.5 GB at `86331099`
against 19.7 and 13.7 GB. The host was contended in three of the six runs. In the others, the dashboards' p99 was 5.8 ms at `86331099`, against 7.9 and 6.5 ms.

A later comparison with `a06c800f` ran `tidemark demo --profile host --mix operations` for 30 s, three times each. Throughput was equal, and no answer was wrong.

| Measure | `86331099` | `a06c800f` |
|---|---|---|
| Dashboard, p99 | 7.8, 9.9, 7.8 | 5.0, 8.0, 5.2 |
| Write to acknowledgment, p99 | 195, 101, 71 | 59, 67, 64 |
| Server cores | 19.5 to 20.4 | 19.4 to 19.6 |

The same comparison with `dede6509` had equal throughput and no wrong answer too. Each of its median p99 latencies and core counts is within the range of `86331099`, or below it.

| Measure | `86331099` | `dede6509` |
|---|---|---|
| Dashboard, p99 | 9.3, 10.0, 8.6 | 7.8, 8.6, 9.0 |
| Write to acknowledgment, p99 | 98, 76, 81 | 79, 70, 78 |
| Server cores | 20.4, 19.1, 19.8 | 19.8, 19.8, 19.4 |

With `38910915`, throughput was equal and no answer was wrong either.

| Measure | `86331099` | `38910915` |
|---|---|---|
| Dashboard, p99 | 9.5, 8.6, 9.2 | 8.0, 9.5, 8.2 |
| Write to acknowledgment, p99 | 125, 75, 78 | 82, 74, 81 |
| Server cores | 20.6, 19.9, 19.4 | 20.0, 20.1, 19.7 |

## Conclusions

- **Throughput and memory show no cost.** Neither does CPU time in the earlier comparison or the first pair. The second pair differs by 1.4 cores, under unequal contention.
- **Latency is inconclusive.** It follows the host's contention more than the build. Only the first pair had a quiet host for both builds, and it shows no cost.
- **Sources and large transactions were not measured here**, nor was any commit after `38910915`. The entry of W1370 has the cost of a source's checks.
