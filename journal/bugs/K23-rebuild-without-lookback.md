# K23: a new partitioned view is rebuilt with `--rebuild-lookback=0s`

**Found by** the simulator (journal/decisions/simulator.md).

**How it showed.** The view waited 5 s and was rebuilt, without any fault. The check of a restore was then weakened to one transaction for each view (T3).

**Cause.** Each worker started its partitions at the later of the view's creation and the lookback. Without a lookback, that is the time at which it learned of
the view, so a stage could start before one that it reads.

**Fix.** The first replicas of a partition start at its creation, if they learn of it within 5 s and the default history covers it. There is no cost.
The check of a restore reads all views in one transaction again. It still omits temporal views and restored history.

**Test.** `a_new_view_is_not_rebuilt_if_one_worker_learns_of_it_late` (operations).
