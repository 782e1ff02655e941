# C187: throttling starts splits for which the workers have no cores

**Found by** a tester of the reconciler and of backpressure. Other programs used the same cores, which the reconciler does not count.

**How it shows.** Two workers have one core and one join view each. The write rate steps to about 0.65 cores per view.

| Build | Outcome |
|---|---|
| With backpressure | No dashboard for 49 s and for 40 s. A third run listed both splits as running, with the reason `overload` |
| The same with `PARTITIONS = 1` | The longest gap is 2.8 s |
| Before backpressure | Both splits wait, with the reason `high cost` |

**Cause.** `Review::find_cause` counts every view that throttles a table as overloaded, whatever its cost. Such a split need not fit beside the old generation.

**First fix.** Throttling no longer makes a view overloaded; only its own cost and lag do. The split of a view that merely throttles is optional, so it waits for
spare cores, and writers stay throttled meanwhile. Giving it the reserved share for snapshots, while requiring cores for both generations, was not tried.

**Test.** The suite has none: the case needs pinned cores and two minutes. Side by side, the longest gap was 55 s with the rule and 1.9 s before backpressure.

**What that left.** In one run with the fix, both splits waited for 40 s. Then one started as `overload` by its cost and lag, and the longest gap was 9.6 s.
Other programs shared the cores, so the run does not show how much of that gap the split caused.

**Root.** The reconciler compared the used cores with a constant. Use understates demand exactly when views are behind: a limit has halved the write rate, or another
program has the core. So the split started at the first dip.

**Second fix.** A split adds no CPU time. It now starts only if each group of cores that it loads stays less busy than the thread that it relieves. Both sides scale
with the write rate, so no dip changes the answer. A worker also counts as using at least what its views need per second of progress. With that, an expensive view that
throttles is overloaded again and has the reserved share. `a_view_that_is_behind_is_not_split_onto_a_worker_that_is_as_busy_at_any_write_rate` tests it.

Workers that share their cores were then judged by chance. If the old worker was no target, its replaced work was not counted, and on two cores no saturated view was ever split.
If it was one, nothing was checked. The replaced work now always counts, and only cores that lose a quarter of it are exempt.
