# One stream for the subscribers of a view

## Problem

Each subscriber had its own stream, and its task woke for every advance, empty or not. With `PROGRESS` it also woke at every publication until its next row was due.
At a32ec70, 800 keyed subscribers added 0.46 frontend cores and 8,000 added 5.0, which is about 6 µs per wake-up. With `PROGRESS`, 8,000 saturated the frontend.
A patch that only dropped empty advances had brought the 5.0 cores to 0.36.

## Decision

1. **An alarm per subscriber.** One task follows the publications and wakes the alarms that are due, from an ordered map. A network thread that queues a change sets the alarm
   to that change's publication. A delivery therefore takes one wake-up instead of two or more. The session thread that first learns of a publication no longer wakes the subscribers.
2. **Own streams drop empty advances** in their inline handler. Joins, ranges and lone subscribers need this, because they never share.
3. **A shared stream per collection**, from the second subscriber on, routed by key on the network thread.
4. **`PROGRESS INTERVAL`**, because each idle progress row costs a `sendto` whatever the design.

| Option | Why not |
|---|---|
| The shared stream keeps recent history, and a subscriber joins within it | A second buffer with its own bound. Instead a member starts at the router's upper and keeps its own stream until that has reached it. |
| Its filter is the union of the members' keys | Every join would reopen it, and the worker's predicate index does not cover `= ANY`. |
| Always share, unfiltered | Two subscribers of one key each would pull a whole feed. The stream now counts the bytes that nobody needed, and ends when they exceed what the members save. |
| Share from the first subscriber on | `host` has 1.2 subscribers per view and frontend, so most would pay a second queue for nothing. |
| Share the dataflow and the sequencer too | Subscribers differ in start time, `UP TO`, envelope and privileges. Their encodings are shared already ([subscriber-encoding](subscriber-encoding.md)). |
| A client of its own for the limit of 1 MiB per timestamp | It would double the packets from each worker. The limit is per stream instead. |

The 32 kB/s that a member saves is an estimate: about 1.5 µs per idle stream and cut on both sides, against 5 ns per discarded byte.

## Measurements

`benchmarks/subscriber_cost.py`: 8,000 subscribers of one key each, and 19,000 changes/s of which a tenth have a subscriber. One run of 5 s each, on four cores of a
busy machine, without LTO. The cores are those added to a run without subscribers.

| | Frontend | Compute |
|---|--:|--:|
| Before, without `PROGRESS` (limited by the cores that it got) | 1.99 | 0.08 |
| After, without `PROGRESS` | 0.07 | 0.00 |
| After, with `PROGRESS INTERVAL = '1s'` | 0.37 | 0.04 |

What remains is about 37 µs per delivery, with cold caches. The first three changes were measured only together.

The simulator finds `join-before-frontier` and `unrouted-errors` in its first seed, because the checker's groups of `COPY` subscribers share streams.
