# Reads in one round trip

The set-up and notation are those of lanes.md.

## Problem

A strict read asked the oracle, and then the workers. On a network whose loaded round trip has a p99 near 10 ms, two in sequence, the second to
the slowest of about 18 workers, cannot come near the target.

## Decision

Lookups leave together with the request for the timestamp. A worker answers for a range of times, and the frontend uses a reply only if the range
covers the timestamp that the oracle then gives. Safety therefore does not depend on any guess: a wrong guess costs the second trip.

## The transport decided more than the protocol

The traffic model sends the same messages without a database. Its published scenario has one endpoint per machine, but Tidemark runs five workers on each.

| Traffic model, 12 frontends | Gap between rounds | Dashboard |
|---|--:|---|
| 80 endpoints, second lane after 4 ms | 2 ms | 18/83 |
| 80 endpoints, both lanes at once | 1 ms | 18/86 |
| | 2 ms | 16/88 |
| | 4 ms | 12.8/40.6 |
| 80 endpoints, second lane after 6 ms | 4 ms | 11.3/40 |
| One endpoint per machine, both lanes at once | 2 ms | 4.9/13.5 |

Packets are the cost, not bytes. Hence one message per machine and round, to a worker that passes the requests on.

| Tidemark, 12 frontends | Dashboard |
|---|---|
| One message per worker | 15.2/59.9 |
| Without the frontends' cache | 14.9/52.5 |
| A gap of one round trip | 13.8/47.4 |
| That gap, asking one lane | 13.1/54.3 |
| Another cluster, a gap of 0.8 round trips | 13.4/43.8 |
| With a gateway per machine, without the cache | 10.4/39.9 |

The gateway lowered a frontend's packets from 26,000 to 17,000 per second, and costs about one core of each compute machine. It gains far less than in the
model, probably because the hop to the neighbours wakes more threads on machines whose cores are busy with views. That was not isolated.

## Wrong guesses

- That asking one lane would help by halving the packets. The median fell by 0.7 ms and the p99 rose by 7.
- That fewer threads on the frontends would help: 13.4/45.8 against 13.4/43.8.
- That misses came from replies that did not cover the timestamp. In short runs most were interactive transactions that a session made for the first time.
