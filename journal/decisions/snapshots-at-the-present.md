# Snapshots at the present

## Problem

A build chose its timestamp first, 5 s in the past, and then waited for its sources. The indexes keep about 0.6 s, so each scan undid the changelog
into a hash map, and the view then caught up with the same changes. Both costs grew with the wait. On 39 machines, transfers grew from 1 s to 120 s.

## Options

| Option | Outcome |
|---|---|
| Pin the timestamp when the stream opens | Kept for every snapshot. The scan's cost stops growing, but the catch-up does not, and a pin keeps versions that nothing can revoke. Hence 32 times per partition |
| Each source chooses its own time, and the consumer advances all to the latest | No admission is needed, but the changes in between are the same growing cost |
| Ask all sources at once | Two builds can each hold what the other needs |
| Ask them in ascending order | Kept. It is not enough: a stage that holds a table's worker while it waits for an earlier stage blocks that stage. So a build first waits until its inputs have hydrated |
| One request for all waiting views of a worker | A small view would wait for the busy sources of others. Views with equal inputs share a request instead, and so a timestamp and their scans |

An admission is a connection, so a dead consumer releases it. It expires after 3 s like the others, and the pin covers a wait beyond that.

Only a view that is served elsewhere starts at the present. A new view still starts at its creation, because a subscriber or a transaction can have
any time since. A rebuild without a serving replica keeps the lookback for its live consumers, and a serving copy keeps its 0.6 s.

## Cost

- The default history is a hold, so a replaced replica now stays for 10 s after the new one's snapshot, not 5 s. `/readyz` waits as long.
- An old generation stays until the default history has passed the switch. The coordinator no longer knows an earlier bound on the new one's start.
- A moved view with subscribers still replays their history, although the old replica has it.
- Ranges of one generation on different workers still scan separately.

## Measurements

Development builds on four shared cores of a busy machine. The table has 500,000 rows, and a writer offers 20,000 upserts per second.

| Case | Before | After |
|---|---|---|
| CPU time of the source for the restart of one of two replicas of 40 views. Three restarts | 0.43, 0.35, 0.62 s | 0.22, 0.27, 0.43 s, with no change undone |

| Age of the timestamp | 0 s | 5 s | 10 s | 20 s | 40 s |
|---|--:|--:|--:|--:|--:|
| CPU seconds of a scan that undoes (`AS OF`) | 0.22 | 0.24 | 0.30 | 0.25 | 0.26 |
| The same with a pinned time (an open transaction) | 0.18 | 0.23 | 0.23 | 0.23 | 0.18 |

I expected the first row to grow clearly. The difference is within the noise, and the achieved write rate was not recorded, so this does not show what
the pin gains. A unit test shows only that a pinned scan has nothing to undo. The rate of the collapse was 75 times the one offered here.

The simulator finds the planted bug `start-before-snapshot` in both of two seeds.
