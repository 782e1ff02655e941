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

`benchmarks/load_step.py` ran alternately on six cores of a busy machine, with 3 million rows. **Its latencies compare nothing.** Another cluster used two of those cores
at times, and control runs without any split then had a dashboard p99 of 6.2 and 8.8 s at a32ec70, and of 4.8 to 7.8 s with the reconciler. Only the counts and the CPU time hold.

| Step | Build | Moves | Splits done | Ingest cores of 2 | Admitted, in thousands | Dashboard p99 in s |
|---|---|---|---|---|---|---|
| 48,000 to 132,000 changes/s, 60 s | a32ec70 | 15 | 5 | 1.8 | 91 | 3.3 |
| | Reconciler | 0 | 5 | 1.5 | 108 | 3.3 |
| 36,000 to 96,000, 45 s | a32ec70 | 15, 12, 9 | 6, 5, 6 | 1.8, 1.8, 1.7 | 94, 79, 46 | 0.6, 17; in the third run 64 % failed |
| | Reconciler | 0, 0, 0 | 2, 5, 1 | 1.1, 1.5, 1.0 | 95, 93, 89 | 5.2, 1.2, 8.2 |

The first pair ran while the machine was quieter, before the corrections below: at 132,000 changes/s, a32ec70 had a p99 of 680 ms with 1.9 ingest cores, and the reconciler
279 ms with 1.7. Without splits that load takes 0.83 cores.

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
