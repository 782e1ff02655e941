# Lanes and one health rule

All figures are from `hiloft --mix rollups` on 39 VMs with 300 cores, TLS and two replicas. They are single runs of 14 to 20 s unless
stated, as p50/p99 in ms. Each cluster had other hosts, so only figures of one table compare. docs/benchmarks.md has the repeated runs.

## Problem

With default flags, a4d2dbe gave dashboards 128/950. A cut needs about 100 ms to pass the views on that network, and the pace limit was
25 ms. Every view therefore counted as lagging, every read took a fallback, and the fallbacks added load. The flags that hid this were
specific to one network.

## Options

| Option | Verdict |
|---|---|
| Larger constants | They move the cliff, and cost one machine its failover times. |
| A window of cuts in flight | Diverged under load in the traffic model, so it was not built. |
| Pace on every replica | A write waits for the slowest of 80 workers. |
| Pace on the faster replica of each view | A dashboard's views are then complete on a mixture of replicas that no frontend knows. |
| **Pace on the faster of two lanes, and derive every timeout from measured delays** | Chosen. One lane has all of a dashboard's views complete. |

The lag bound is a multiple of the median view's delay, so a uniformly slow cluster has no lagging view: writers wait and readers do
not. The interval between cuts follows the round trip and the number of workers. Hedges, stream switches and recomputations draw on budgets.

## Measurements

| Step | Dashboard | Write |
|---|---|---|
| a4d2dbe, default flags | 128/950 | 112/385 |
| Lanes, the health rule and prefetches | 15.2/59.9 | 159/3,588; the host withheld 2.2 cores of one frontend |
| The same at 1,000 reads/s | 6.9/16.5 | 90/197 |

Lanes and prefetches were built together. Later, each step was switched off by itself in an experimental build near 2f430da, with serving workers.
The first three rows alternated on one cluster; the last followed on the same machines after a new installation. Two runs of 20 s each, with one burst.

| Switched off | Dashboard | Write |
|---|---|---|
| Nothing | 4.9/17.8, 4.6/13.9 | 83/274, 69/122 |
| Prefetches: the oracle first, then peeks | 11.9/39.7, 11.5/32.1 | 86/218, 78/191 |
| Pacing on the faster lane: wait for both | 5.2/16.6, 4.2/15.0 | 79/211, 80/217 |
| Placing chains together | 5.4/15.8, 5.5/18.2 | 97/614, 88/565 |

Prefetches give reads a factor of 2.3, and halve a frontend's packets. Chains give the writes' tail a factor of 2 to 5, more than the traffic model's 1.5.
I expected the faster lane to shorten that tail too, but on healthy machines the difference is within the noise. Its use is that a slow or dead machine needs no detection.

## Wrong guesses

- I expected the tail of writes to come from the views. Publication trailed the cuts by 80 to 100 ms, and by 150 to 230 ms in a burst, but
  the write p99 was 440 to 1,050. Seven of 13 log leaders were on two machines: the policy balanced workers, and five workers share a machine.
  With leaders spread over hosts, the next cluster had 111/305 over 60 s.
- I expected a lower priority for subscriptions to protect reads: 6.3/30.0 against 5.5/23.6. Reverted.
