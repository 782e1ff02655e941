# Idle views sleep on a shared upper

## The problem

At a32ec70, 500, 2,000 and 5,000 views under 100 writes/s took 0.17, 0.52 and 1.0 cores of their worker. Each cut named every stream, and the network thread then locked each consumer,
advanced each view's store and fan-out, and updated its reported frontier. That is about 12 dependent cache misses per view, for no row. The roofline is one message per connection and input partition.

`cost-per-view.md` had rejected a shared upper, because "every reader of an upper would change". Only `Partition::get_upper` did.

## The design

1. A stream without an update in 8 advances joins an *idle set* of its connection. One message advances the set. Busy streams keep their path, so they pay one counter.
2. A reader whose sources are all in sets sleeps. Readers of the same sets share one upper, the least of those sets'.
3. A sleeping view's store reads that upper. Peeks that wait for a later time register their replica with it.
4. The streams of a sleeping view move to sets of the shared upper, not of the view. Otherwise each downstream view would have an upper of its own, and a cut would still visit all of them.
5. The worker's frontiers count the healthy followers of an upper together. Once that upper is overdue, they are classified one by one again.
6. A shared upper stops at the next change of a temporal filter among its readers, wakes that reader, and continues. It also stops at the last cut whose metadata the worker has, since a later one can replace a view.

One lock per client orders every sleep, wake-up and shared advance. The proof is then short: a worker sends a stream's leave before the set's advance, on the same connection.

## Measurements

One worker has 4,000 filtered aggregates of a table with 4 partitions, and 1,000 views on those. A client tries 100 single-row inserts/s, each for another view. One run of 6 s, on 4 cores of a busy VM.

| Build | Inserts/s | Compute cores | Without writes |
|---|--:|--:|--:|
| Before | 18 | 0.98 | 0.39 |
| Shared uppers | 80 | 0.16 | 0.11 |

The fan-out fell from 0.04 cores at 18 cuts/s to 0.003 at 80, because it also visits only the outputs that a batch reaches.

## Options that were not built

| Option | Why not |
|---|---|
| Every stream always in a set | A busy view would pay a second lookup and lock per message |
| Waking all readers of an overdue upper | A stall of the worker would wake 5,000 views and their downstream streams, which prolongs the stall |
| A lock-free pointer to the shared upper | A reader could load the pointer, the view could leave, and the reader could then see a later value, at which the view has a change |

## Pitfalls

- A link that is being closed discards the messages for its streams. It must then discard the advances of its sets too.
- A stream whose reader sleeps has an old frontier in its consumer. Its end must first copy the set's upper, or the next replica is asked for compacted times.
- No advance notices that an idle stream was closed, so the maintenance round removes those.

## Next steps

A frontend's caches and subscriptions do not sleep. Each still costs its delivery per cut.
A worker also advances each idle table partition at each cut.
