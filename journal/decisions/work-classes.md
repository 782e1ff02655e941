# Three classes of work, and large timestamps in chunks

## Problem

On 39 machines, a step to 1.5 M changes/s made the coordinator start 15 generations. Their snapshots saturated the ingest machines. A stream that
fell behind for a moment moved to the background, where it waited behind those scans, and after 45 s all 450 views lagged. At that rate any pause
also makes a timestamp above 1 MiB, which was evaluated once to measure it, announced, admitted and evaluated again.

## Classes

| Question | Chosen | Rejected, by reasoning |
|---|---|---|
| Order in the pool | A third set of slots and threads. Each slot that it uses takes one from the background, down to a quarter | A higher nice value for the background slows every hydration on a busy machine. A lower one for catch-up weakens the isolation from expensive views. The simulator would see neither |
| Order on a connection | One buffer, which the classes enter in turns, 7 to 1 | One queue per class reorders the messages of a stream whenever its class changes. One connection per class does too |
| Who is serving | The consumer says so once it has been current, and repeats it when it reopens | The source cannot tell a replay from a serving view that has switched replicas |
| Index builds | Unchanged: one thread, without a slot, so nothing queues behind them | At a low priority they would hold a store's write lock while they wait for a core |

The kernel's socket buffer still holds background bytes in front of later messages. `TCP_NOTSENT_LOWAT` would bound that, and was not tried.

## Passes own their streams

Before, each stream's task asked for one message per round, and sent it itself. With chunks, a bulk write of 100 MB takes hundreds of rounds, and a
task that misses one falls behind the others and needs its own passes from then on. So the rounds now keep the streams' cursors and send for them.
Streams with equal expressions share one evaluation and one copy per connection, as in the fan-out. Streams that are ahead inside one timestamp wait for the others.

For the return to the fan-out, I first planned to let a slightly late stream wait there for the next advance. A partition that stops advancing
would then never have sent its last changes. The round now takes the lock of the fan-out itself, at most every 100 ms, for one pass of at most 2 MiB.

## Chunks

A position in the changelog can now be inside a timestamp, so a stream without credit still costs its source no memory. The consumer must hold the
whole timestamp, and its size after the filter is unknown without evaluating it.

| Option for the consumer's bound | Outcome |
|---|---|
| Take the budget chunk by chunk | All views stop with a part each, and then finish one at a time, each with its own passes |
| Reserve the size before the filter | This was the regression of C5: 56 s for 450 filtered views |
| Grant credit for the whole estimate | Credit that is left after an overestimate lets the source exceed the window later |
| Chosen: extrapolate from the chunks so far, reserve that for all sources at once, and return credit per chunk | An underestimate grows the share. If the budget is empty, one stream at a time continues without a limit |

History on disk keeps a round trip. Two reads of it can return different batches, so a position in it means nothing, and keeping the copy while the
consumer has no memory would bound nothing. An empty chunk that consumes the whole window expresses that wait without another message.

## Measurements

These are development builds (`opt-level = 1`) on four shared cores of a busy machine, one run of each build unless stated.

| Case | Before | After |
|---|---|---|
| CPU time of one insert of 20,000 JSON rows under a view that parses them, over that of batches of 1,000. Two runs | 2.0, 1.7 | 0.96, 0.99 |
| A read of 40 filtered views after an upsert of 150,000 rows, beside 24 sessions that scan the table. Five reads | 5.6 to 12.2 s | 0 to 0.44 s |
| CPU time of the workers for an upsert of 500,000 rows under 450 cheap filters. Three writes | 0.92 to 1.38 s | 1.03 to 1.53 s |

The first row is due to the chunks alone, and I attribute the second to the classes; no build had only one of the two. The third shows no gain, as
those copies were below 1 MiB and were evaluated once before.

## Planted bugs

The simulator finds `lost-last-part` and `lost-first-chunk` in the first seed with chunks of 16 bytes. With 128 bytes, three seeds missed the first,
because the fan-out sent nearly everything. A third bug, which repeated chunks for a stream that was ahead inside a timestamp, was not found by its one seed and
was removed. That state needs streams that run out of credit, and the simulator's window is still 1 MiB.
