# C187: throttling starts splits for which the workers have no cores

**Found by** a tester of the reconciler and of backpressure. It is open. Other programs used the same cores, which the reconciler does not count.

**How it shows.** Two workers have one core and one join view each. The write rate steps to about 0.65 cores per view.

| Build | Outcome |
|---|---|
| With backpressure | No dashboard for 49 s and for 40 s. A third run listed both splits as running, with the reason `overload` |
| The same with `PARTITIONS = 1` | The longest gap is 2.8 s |
| Before backpressure | Both splits wait, with the reason `high cost` |

**Cause.** `Review::find_cause` counts every view that throttles a table as overloaded, whatever its cost. Such a split need not fit beside the old generation.

**Possible fix, untested.** Give a view that only throttles the reserved share for snapshots, but require cores for both generations: its reads still succeed.
