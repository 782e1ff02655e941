# Telling a slight overload from a burst

## Problem

The lag bound was 8 times the median view's delay, up to 1 s. A view that is alone, or has thirty dependents, is that median. At 1.1 times its
capacity it delayed writers for 3.9 to 7.4 s before it counted as lagging (`latency overload`, six runs). The target is 3 s.

## Options

| Option | Verdict |
|---|---|
| A lower maximum than 1 s | A healthy lane needs 300 ms in a burst, and a slighter overload takes as long again. Not built. |
| Lag after 2 s above a fixed delay | Views would lag for good where the delay is high and stable, as under writers that pacing slows down. Not built. |
| The bound stops following a delay that still rises after 2 s | Chosen. |

The open question was when a rise has ended. The first answer, 500 ms without a new peak, took 2.04 to 2.08 s in five of six real runs. In the
sixth, on a disturbed host, writers waited up to 0.9 s for all 12 s. The model in `timeline/tests/overload.rs` has such misses once its load varies by ±15 %
every 200 ms. The table counts runs of 100.

| A rise ends after | Load 1.05: over 3 s | 1.1: over 3 s | Step to 0.9: lags | Step to 0.95: lags | Burst of 1.4 for 1 s: lags |
|---|---|---|---|---|---|
| No rule | 100 | 100 | 0 | 0 | 0 |
| 500 ms | 41 | 9 | 0 | 3 | 0 |
| 500 ms, then a bound of twice the earlier delay | 41 | 9 | 0 | 4 | 0 |
| 750 ms | 19 | 2 | 0 | 10 | 0 |
| 1 s | 9 | 0 | 1 | 29 | 0 |
| 1 s, and the peak must grow by half after the first second (chosen) | 12 | 0 | 1 | 23 | 0 |

No variant separates 0.95 from 1.05 within 3 s. A view that close to its capacity can be classified either way.
