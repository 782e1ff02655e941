# Pacing the oracle

## Problem

With an eager oracle, a strict read asks for a timestamp that its views have not reached, and waits for the slowest
of up to 30 of them. The baseline commit `6351605` is eager.

## Measurement

`host` profile, 20 s, a quiet 32-core machine, runs alternating. `72bac0d` is `6351605` with `--pace-limit 25ms` and the
commits that landed in the four minutes between them.

| | Eager | Paced |
|---|---|---|
| Dashboard p50 | 14.7, 10.4, 8.4 ms | 2.7, 2.7, 2.7 ms |
| Dashboard p99 | 90.6, 54.0, 51.5 ms | 10.4, 9.5, 9.0 ms |
| Single-view p99 | 64.8, 40.5, 37.4 ms | 8.5, 7.8, 7.7 ms |
| Write acknowledgment p50 | 28.0, 23.8, 20.6 ms | 24.6, 24.2, 24.1 ms |
| Write acknowledgment p99 | 243, 150, 82 ms | 50, 45, 46 ms |
| Ingest cores | 5.4, 5.1, 5.0 | 2.9, 2.9, 2.9 |

I first read this as a gain of five times from pacing, at no cost to writers. That was wrong. The two commits also differ
by a filter index in the stream fan-out, which took the ingest workers out of overload. On one commit, `9ceb37f`, in runs
without the burst of writes, pacing lowers the dashboards' p99 from 9.5 to 10.9 ms to 6.4 to 8.8 ms, and raises the writes'
p99 from 20 to 23 ms to 33 to 39 ms. It stays on, because only then do both meet their targets with a margin.

## Details that matter

- **Recovery is by distance, not by beating the publication.** The first rule on paper was "healthy again after
  passing 20 publications in time". A view at depth 4 always finishes after the healthy views that set the pace, so it
  would never recover. It recovers after staying within 20 ms of 20 publications.
- **The distance must scale with the pace limit.** On machines 2 ms apart, a change needs 30 to 60 ms to pass four
  levels of views. Once all workers were marked lagging, the oracle was eager, every worker was more than 20 ms behind,
  and none could recover. A worker's distance is now 4/5 of the pace limit, and at least 20 ms.
- **Early cuts only for a lone writer.** A cut costs work on every worker, so cutting every 2 ms under load would
  multiply that by five. Concurrent writers are recognized by arriving before the previous write is published.

## Backpressure does not replace pacing

A limit reacts within 200 ms and lets the delay vary between 10 and 110 ms. Without pacing, that would be the wait of every read. A trace of `benchmarks/overload.py` showed
just that: the median view's delay was small, so the lag bound was 80 ms, and pacing gave up several times per second. The bound is now at least 20 intervals while a table is throttled.

| Shared cores of a busy machine | Dashboard p99 in ms, before and during the overload | Other writer's p99 |
|---|---|---|
| Without that, two runs | 10, 264; 10, 204 | 141; 189 |
| With it, one run | 11, 105 | 194 |

The target of twice the earlier p99 is missed. The capacity of that core varied twofold, and the remaining waits were delays above 200 ms. In several of them the limit still rose, because the
mean utilization of the last second was low. A view that has been busy for the whole of its delay now counts as saturated at once.
With that, one run at a load average above 100 had a p99 of 34 and 99 ms, a maximum of 1,115 ms, and 215 ms for the other writer. It admitted 79 % of the capacity
that was measured beforehand. The load hides whether the rule helps.
