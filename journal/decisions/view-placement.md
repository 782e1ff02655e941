# Partition counts and placement

## Problem

Placement counted views. At three times the reference load, compute workers with equally many views used from 45 % of a core to more
than a whole one, and the busiest set the write latency. Nothing chose a number of partitions.

## Decisions

The alternatives were rejected by argument, apart from those under "Wrong guesses".

| Question | Chosen | Rejected |
|---|---|---|
| What is a partition's cost? | CPU time per progress of its upper | CPU time per second, which never exceeds one core, is too low for a starved view, and too high for one that catches up |
| Over what time? | The median of five seconds for splits, and a moving average over about 16 s for moves | One period. A long one splits in several steps, each with a snapshot. With a short one, workers report a burst a second apart, which looks like an uneven load. |
| Which replica? | The cheapest | The mean, with which one slow machine repartitions a view |
| What is placed? | A range with all its stages | Each partition, which turns an exchange within one range into network traffic |
| How are hot keys found? | The consumer hashes one row in 31, and counts by hash | A sketch at the source, which would make ingest workers report on views |

## Wrong guesses

- **The first threshold was 0.3 cores.** With the operations mix on 39 machines at 900,000 changes/s, the view that delayed writers
  longest was an unsplit one at about 0.3 cores: 23 s, against 16 to 20 s for joins with three to four times its CPU time in four partitions.
  Writers wait for the slowest step of a cut, so latency needs a split long before throughput does. The threshold is now 0.2 cores. The gain
  of that change alone was not measured.
- **Small views were all to weigh the same**, so that noise would move none. But the uneven load above consists of small views. They
  now weigh their measured cost, and a move needs a gap of a fifth. In the leader's test with 110 views on ten workers, the busiest worker ends within
  15 % of the mean after 5 s, and noise of 20 % then moves nothing.
- **A replaced generation counted as no load**, because it is about to go. That made its worker, the busiest, look the least busy to the
  successor, which hydrates at low priority.

## Not covered

Only the CPU time of views counts. In the same run, 13 of the 16 compute machines had one worker above 0.8 cores, while the median
worker used 0.5. Placement does not favour one worker per machine, so the cause is probably other work, such as being the machine's gateway for peeks.

The [reconciler](reconciler.md) later replaced the limits on concurrent moves, and made a shortage the reason for a move.
