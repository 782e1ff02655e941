# Scheduling the views of one worker

## Problem

A cut wakes all views of a worker at once: about 38 in the `host` profile. Most steps take microseconds, any may take
seconds, and a step cannot be suspended. Pacing waits for the slowest healthy view, so one expensive view must delay
neither the others nor a peek.

## Options

`crates/compute/examples/scheduling.rs` runs all four designs on synthetic views: a tick every 10 ms, a third of the
views spinning for 30 µs, and expensive views that spin in steps of 100 ms without a pause. It ran pinned to two cores
of an otherwise idle machine. A tick ends when its last cheap view has finished. Figures are of three runs.

| Design | CPU per tick, 38 views (µs) | 375 views (µs) | Tick p50 with 4 expensive views (ms) | p99 (ms) |
|---|---|---|---|---|
| Two shared threads | 686, 620, 661 | 4,703, 4,281, 4,424 | 89, 80, 76 | 241, 199, 203 |
| A thread per view | 1,269, 909, 922 | 10,076, 7,735, 9,480 | 2.6, 2.5, 2.5 | 5.7, 6.2, 6.5 |
| A pool that grows when its queue stalls | 707, 658, 697 | 5,192, 4,396, 4,821 | 3.9, 1.1, 2.8 | 31, 3.3, 13 |
| The same, with expensive views at a lower priority | 792, 650, 729 | 4,606, 4,324, 4,846 | 0.75, 0.69, 0.66 | 5.3, 3.6, 4.2 |

The steps themselves are 390 and 3,750 µs of that CPU time. Shared threads fail as soon as every thread holds an
expensive view. A thread per view isolates, but costs a wake-up per view and tick, which doubles the CPU time at 375
views. The growing pool costs about as much as shared threads. It needs the priorities to isolate, because the kernel
otherwise shares the cores equally with the expensive views. The last design is the one in use.

## Priorities

On `host`, maintenance bursts were suspected of causing the read tail. Each variant ran twice for 10 s, at 63d1fa1.
Four of the twelve runs had 40 to 66 s of stolen CPU time per pair and are shown in parentheses.

| Threads that step views | Dashboard p99 (ms) | Single view p99 | `SELECT 1` p99 |
|---|---|---|---|
| Normal | 10.5, 9.4 | 8.7, 8.0 | 7.1, 7.0 |
| Normal, stall threshold 3 ms | 9.1, (16.0) | 7.9, (11.8) | 7.1, (6.9) |
| `SCHED_BATCH` with a 20 ms slice | 8.3, 8.8 | 7.0, 7.3 | 5.9, 5.4 |
| The same, stall threshold 3 ms | 8.1, (19.8) | 7.2, (15.3) | 5.4, (6.7) |
| The same, 500 µs, without analysts | 8.6, (17.7) | 7.6, (14.5) | 5.3, (7.6) |
| `SCHED_IDLE` | 8.7, (115.7) | 6.9, (33.8) | 6.3, (6.5) |

The guess was mostly wrong: even at `SCHED_IDLE` the tail of `SELECT 1` stays, so it is not maintenance. Batch gains
about 14 % and is the default. Idle gains no more, and collapses when CPU is short. The stall threshold hardly matters.

Batch has a cost on few cores, because a waking batch thread does not preempt. Tick p99 in ms, on two cores:

| Cheap views | Expensive views | 1 expensive view | 4 expensive views |
|---|---|---|---|
| Normal | Batch, nice 10, 20 ms slice | 1.7, 0.9, 0.7 | 5.3, 3.6, 4.2 |
| Batch | Batch, nice 10, 20 ms slice | 11.0, 1.4, 0.7 | 5.2, 3.6, 20.2 |
| Normal, 10 ms slice | Normal, nice 10, 30 ms slice | 3.0, 0.8, 0.8 | 5.6, 12.6, 5.0 |
| Batch | Idle | 2.5, 1.0, 0.8 | 3.3, 2.6, 3.2 |

The outliers of the second row fit a wait for the expensive view's slice, so that slice is now 4 ms. The effect of
that change is not measured. Idle is the steadiest, but one long step, such as a snapshot, would then starve a view on
a saturated machine. It is a flag.

A view counts as expensive by the processor time of its last step, not the elapsed time. Otherwise a loaded machine
would demote cheap views, which would then be slower still.
