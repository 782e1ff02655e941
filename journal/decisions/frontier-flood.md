# The frontier flood

## Problem

80 workers that each report 450 uppers every 10 ms send 3.6 M updates/s to one leader.
`crates/tidemark/examples/frontier_flood.rs` runs three real coordinators against synthetic workers that use the real
client. All figures are from 8-core virtual machines, 10 s per run; the current ones are in `docs/benchmarks.md`.

## Each mechanism's own gain, 80 workers and 450 views

| Reports | Leader cores | Messages/s | MB/s | Advance to frontend, p99 |
|---|---|---|---|---|
| Every partition, one message per worker and cut | 0.59, 0.61, 0.66 | 25,000 | 44 | 4.7, 4.1, 8.9 ms |
| One upper per worker | 0.48, 0.50, 0.48 | 26,000 | 0.66 | 2.3, 2.3, 2.4 ms |
| One upper per worker, through relays | 0.20, 0.20, 0.20 | 2,100 | 0.16 | 2.8, 2.7, 2.7 ms |

I expected the bytes to be the cost. At this size they are not: dropping 98.5 % of them saves a fifth of the CPU, and
relays save the rest, because the cost is one system call per message. About 0.18 core is the floor of committing 100
cuts/s through Raft and publishing them. The batch window of a relay adds 1.1 ms at the median.

## Two collapses at 1,000 workers

The first run with 1,000 workers and 4,500 views made 0.7 cuts/s, with 192 MB/s through the leader. Both causes were
states that sustain themselves once a stall has started.

1. **A stall made every partition an exception.** Each missed three publications, so each worker went from one upper
   to a list of 360, every cut, which is per-view reporting. Three bounds now apply: a partition counts a miss only if
   another on its worker passed; a list of `n` exceptions is sent at most every `n` ms; and a summary of more than 8,192
   exceptions lists whole workers. Alone this gave 3.7 to 10.4 cuts/s: not enough.
2. **Workers took the leader's silence for their relay's.** After 80 ms they subscribed directly, and a worker that was
   one metadata version behind got a snapshot of 4,500 views. That kept the leader silent. A relay now repeats the
   published timestamp while the leader is quiet, for up to 750 ms, and a subscriber that is behind gets the missing
   updates. With both: 84 to 100 cuts/s at 0.41 to 0.68 core.

The 750 ms is a trade: a relay that can send but not receive starves its group for that long. A relay that is dead or
cut off both ways is left after 80 ms.

## Not tried

A second level of relays, and merging the uppers of a group into one. At 1,000 workers the relays' messages are under
half of the leader's traffic; the rest is the direct heartbeats, 2.5 per node and second.
