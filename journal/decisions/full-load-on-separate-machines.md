# The full load on separate machines

## The questions

One 32-core machine carries 200,000 to 600,000 changes/s, has no network between its nodes, and keeps its page cache when a process is killed. It cannot answer these:

1. Does `hiloft --mix operations` run from idle for ten minutes without a failed request or a growing backlog, and how does its p99 compare with that of rollups?
2. What do dashboards and writers see at that load when a machine is killed, cut off, delayed or starved, and when a zone is cut off?
3. Does a loss of power on all machines lose an acknowledged write?
4. Do the same machines carry `tenfold`?

The layout of 39 machines is the smallest that carries the load ([the step](step-on-separate-machines.md)). One further machine evaluates the records, so that this does not disturb the next run.

## Runs at 6a0c79b2

Default flags, three zones, one run per row. The hosts withheld 0.4 to 1.5 cores per VM in the mean of each role, and 4.5 from the worst VM. No VM was replaced. The idle round trip was not measured again.

| Run | Changes/s | Dashboard p50, p99, p99.9 in ms | Write p50, p99 | `SELECT 1` p99 | Failed | Wrong of recomputed |
|---|--:|---|---|--:|---|---|
| Operations, 600 s from idle, 8 GiB of disk per five ingest workers | 1,494,987 | 31, 119, 391 | 451, 6,586 | 20 | One analyst's query, 0.15 % of the progress rows | 0 of 353,060 |
| The same on larger disks | 1,499,708 | 16, 159, 655 | 215, 819 | 36 | None | 0 of 268,629 |
| Then 440 s with 21 faults, all frontends counted | 1,472,507 | 21, 5,636, 9,568 | 293, 13,042 | 5,538 | See below | 0 of 207,601 |
| Rollups, 60 s from idle | 1,500,700 | 8.8, 77, 147 | 131, 619 | 21 | None | 0 of 32,988 |
| Then `tenfold`, 60 s | 1,500,383 | 4,653, infinite | 157, 414 | infinite | 42 % of the reads | 0 of 191,003 |

1. **The load is sustained, and the latency targets are missed by far.** The p99 is 2.1 times that of rollups, against a target of 1.5. `SELECT 1` alone had a p99 of 20 to 36 ms, where the
   earlier VMs gave 3.9 ms and a dashboard p99 of 46 ms. So these runs cannot tell whether the build has become slower since 66da73d9. Of 8 cores, ingest VMs used 3.2, compute 4.1, serving 3.7 and frontends 3.9.
   The coordinators started 22 moves and 6 splits between the installation and the end of the second run; a steady load should have no move.
2. **Faults.** One VM of each role was starved, delayed by 50 ms, cut off and killed, for 8 s in every 20 s, and then a zone was cut off. The starved and the killed coordinator led; the other two were fixed VMs.
   Only the driver of the faulted frontend reported errors, and 1.4 % of the progress rows counted as failed. The seven other drivers had no error, the zone's loss included.
   **The limits per second are not evaluated:** the copy of the timelines failed, and the script had released the machines before anyone read that result. Check a copy before releasing its source.
3. **Power loss.** All 39 VMs lost their unsynced writes within 4 s, under 600,000 changes/s and `tidemark-checker check`, after the first run. The checker found no violation.
   Counted from the loss, and with the restart about 5 s later, tables answered after 17 s, writes after 17 to 23 s and the checker's views after 22 s. The target for a restart is 3 s.
4. **`tenfold` is not carried** by eight frontends that share their VMs with the drivers: they answered 145,197 of 250,000 reads/s. Writes were not slowed. The workload allows 100 more server cores, which were not tried.

A wrong guess: 8 GiB would do for five ingest workers with 20 million rows. Logs and checkpoints take up to 9 GB per VM at this rate. On the full disks the deployment kept its rate with a write p99 of 6.6 s.
