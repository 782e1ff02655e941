# One reconciler for splits, moves and rebuilds

## Problem

| Observation at a32ec70 | Cause |
|---|---|
| On 39 machines, a step from 600,000 to 1.5 million changes/s of the operations mix failed nearly all dashboards within 35 s. The ingest machines used 6.9 of 8 cores, the compute machines 2.9. With 16 views split beforehand nothing failed, at 4.1 and 4.6 cores | Within 11 s the coordinator started 15 generations and several moves. The only limits were counts of compute workers, but ingest workers pay for snapshots |
| About 25 replicas moved per minute at a constant load | A difference of a fifth between two workers' measured costs was a reason to move, also between workers that share their cores |
| Two workers with one core each, at 0.65 cores, answered no dashboard for 40 s once their views were split | Both generations run until the switch, and nothing checked that they fit |
| The replacement of one dead ingest worker killed the others, at 82 % of their memory, again and again | The placement of logs counted replicas |

## Decisions

The alternatives were rejected by argument, unless a figure is given.

| Question | Chosen | Rejected |
|---|---|---|
| Where are operations kept? | Nowhere. Policies propose them in every review, and replicas that hydrate without a known operation are adopted | A stored queue, which needs a format, cancellation and repair after each failure. Adoption also charges restarts and new views |
| What is spare? | 70 % of a node's cores less the use of all nodes with overlapping affinity masks on its host | Idle time from `/proc/stat`. Beside any busy program, even one of idle priority, nothing would ever be spare, although the nodes would get their share |
| What is a host? | The host of the advertised address, as for lanes | The kernel's boot identifier, which clones of one VM snapshot share |
| How does a large snapshot fit? | It starts while the running ones are below the share, and may overshoot | Requiring all of it to fit, with which it never starts on a worker with one core |
| A build that never ends | Its charge expires | Keeping it, which lets one endless view block all repairs |
| New views, and rebuilds without a surviving replica | Charged, never delayed | Queueing them. Reads wait for them, retained history starts at the creation, and workers share scans among builds that start together |
| The last replica does not fit | It is placed, and its worker stops it | Not placing it. Its size could never be measured again, and reads would time out instead of giving 53200 |
| A dead replica whose rebuild waits for cores | It stays in the placement | Removing it. A starved worker that returns has its state, and needs no snapshot |
| When does load move a range? | If the source uses half of its cores or memory, and 20 points more than the target | A cooldown per range, which slows the moves and never ends them. The cost is that idle workers stay uneven: the leader's test of 110 views ends with the busiest 17 % above the mean, not within 15 % |
| A new view's partitions | The sustained rate and the size of its inputs, a tenth of both with a condition on a constant | The inputs alone, which would split the 400 small filtered views of the benchmark. The latest rate, which is high right after a bulk load |

The limits of one repartitioning per four workers and of four moves per cluster are gone.

## The constants

A change costs the compute pool 18.5 µs for 24 input diffs, so 0.8 µs for a row of about 100 bytes: 120 bytes per µs. The source's constants began as guesses.
For one lane of a join of two feeds, 192 MB in four ranges, they predict 1.0 s on the sources. The transfers took 0.5 to 1.3 s with about one spare core.

## Measurements

| Case, one run of the first version | a32ec70 | With the reconciler |
|---|---|---|
| Two workers of one core at 0.65 cores | No dashboard for 40 s | No split starts; the longest gap is below 0.1 s |
| An ingest worker dies beside three with 445 to 451 of 512 MiB | The others are killed repeatedly | None is killed; the longest gap is 0.2 s |

`taskset -c 0-11 benchmarks/load_step.py target/release/tidemark --low-seconds 10 --high-seconds 45` ran three times per build, alternately, on an otherwise idle
32-core AMD EPYC VM, with 6 million rows. No dashboard failed and no answer was wrong.

| Phase | Measure | a32ec70 | d851bc96 |
|---|---|---|---|
| 96,000 changes/s for 10 s, without warmup | Dashboard p99 in ms | 15.5, 21.1, 7.0 | 14.0, 9.3, 8.3 |
| | Moves | 14, 13, 13 | 0, 0, 0 |
| | Ingest cores of 4 | 1.6, 1.5, 1.4 | 0.8, 0.7, 0.8 |
| | Compute cores | 2.9, 2.6, 2.5 | 1.3, 1.3, 1.3 |
| 264,000 changes/s for 45 s, with 15 splits requested after 5 s | Dashboard p50 in ms | 1.31, 1.22, 1.32 | 1.38, 1.34, 1.50 |
| | **Dashboard p99 in ms** | **510, 259, 487** | **721, 412, 401** |
| | The same in the worst second from 5 to 30 s | 146, 224, 1,458 | 52, 32, 324 |
| | The same in the worst second from 30 to 45 s | 4,522, 479, 489 | 901, 602, 655 |
| | Write p99 of the worst second in ms | 4,227, 750, 1,122 | 848, 2,056, 2,671 |
| | Admitted changes/s, in thousands | 248, 261, 261 | 261, 259, 252 |
| | Moves | 5, 5, 5 | 0, 0, 0 |
| | Splits done | 4, 7, 6 | 8, 8, 8 |
| | Ingest cores of 4 | 3.7, 3.7, 3.7 | 3.3, 3.3, 3.3 |
| | Compute cores | 4.4, 4.6, 4.5 | 4.7, 4.6, 4.7 |

d851bc96 has the flow control too, so the differences are not the reconciler's alone. **It moves no replica and finishes more splits, but its p99 is no better.**
The ingest workers reach 3.9 cores 5 s after the step at a32ec70, and 20 to 25 s after it at d851bc96. Between 30 and 35 s, every run of the latter has a second with a
dashboard p50 of 274 to 358 ms. Its cause was not examined. a32ec70 did not collapse here, so these
runs do not show whether the collapse on 39 machines is fixed. There was no control run without splits.

Earlier runs used six cores of a busy machine and 3 million rows. Their latencies are omitted: another cluster used two of those cores at times, and control runs
without any split then had a dashboard p99 of 4.8 to 8.8 s. Without splits, 132,000 changes/s took 0.83 ingest cores.

| Step | Build | Moves | Splits done | Ingest cores of 2 | Admitted, in thousands |
|---|---|---|---|---|---|
| 48,000 to 132,000 changes/s, 60 s | a32ec70 | 15 | 5 | 1.8 | 91 |
| | Reconciler | 0 | 5 | 1.5 | 108 |
| 36,000 to 96,000, 45 s | a32ec70 | 15, 12, 9 | 6, 5, 6 | 1.8, 1.8, 1.7 | 94, 79, 46 |
| | Reconciler | 0, 0, 0 | 2, 5, 1 | 1.1, 1.5, 1.0 | 95, 93, 89 |

Requested splits still took the ingest workers to 1.9 cores in some windows. One operation may overshoot its share, and on two cores one scan is the whole rest.
So admission alone does not protect dashboards there: the workers must also run snapshots behind streams.

## Wrong guesses

- **The automatic splits would reproduce on one machine.** Their threshold is 0.2 cores per view, so 15 of them need three cores for those views alone.
  On six cores, a32ec70 split no view at 180,000 and 240,000 changes/s, and one when offered 360,000 with a single ingest worker. `benchmarks/load_step.py` therefore sets
  `PARTITIONS` at the step. That is harder for the reconciler than the original case, because requested operations have a reserved share and automatic ones have none.
- **Building one lane after the other would be nearly free.** The second lane was an ordinary rebuild of each range: four scans instead of one shared one, each up to
  5 s in the past, so the source had to undo those changes. In one run with only four splits, the ingest workers went from 0.83 to 1.93 of 2 cores, one
  range took over 8 s, and dashboards reached 7 s. The second lane is now one operation with a snapshot of the present.
- **A pause of 3 s after each growth of the number of late replicas would do.** Once everything is late the number stops growing, and in that run
  operations started while dashboards took seconds. The pause now lasts until the number is back, for at most 20 s.
- **Any view that lags is overloaded.** By the code, starved sources would then turn every proposed split into a reserved one, which is the original collapse.
  The view's own cost must be high too.

## Not covered

- Serving copies, and the rebuilds that a worker starts by itself, are not admitted. The latter are charged while they hydrate.
- The lasting cost of further streams on a source is not estimated. It shows in the source's reports before the next operation starts.
- The replay of history after a build is not charged either.
- Bandwidth is a constant, not measured.

Rebalancing of logs needs only a proposal with an optional cause, and zones only a term in `choose_worker`.

## Checks

The leader asserts four invariants after each review, so every simulated seed and fault run checks them. The planted bug `both-lanes-disturbed` was found
by 2 of 4 seeds with two repartitionings, and by 8 of 8 with three. The simulator has no memory limits, so only the leader's tests and one test of real
processes reach the memory rule.

## Next steps

- **One readiness rule.** Three tests still decide when something may leave: a worker's `is_incomplete` for a new replica, `Range::is_readable` for an old one, and `find_transition` for a generation.
  If replicas reported their since, the leader could compare intervals with holds in one function. An old generation would then leave 10 s after its successor's snapshot, not after the switch.
  A generation with another definition must stay exempt, because it cannot answer for earlier times.
- **One scan for all ranges of a generation.** They need one timestamp, and a scan must then serve several connections without waiting for the slowest. By the cost model,
  that saves under a third of the sources' time for four ranges, and nothing where the ranges align with the table's partitions.
- **The cost at the offered rate.** Closed-loop writers do not show it, so a throttled view may be split twice.
