# Fault tests of PostgreSQL sources

**Problem.** The checker and the simulator run only a counter source. A real upstream had two tests with kills, and none with pauses, partitions or reads with `real_time_recency` during a fault.

| Option | Verdict |
|---|---|
| A simulated upstream | It would repeat the assumptions about PostgreSQL that caused most bugs of sources |
| An upstream in the checker's own workload | The simulator shares that workload, and every fault run would need PostgreSQL |
| A test that drives the checker's steps beside a workload of its own | Chosen: `crates/tidemark/tests/sources/fault_schedules.rs`. It gets the checker's cluster, proxies and faults, and its check that no node exits |

**Results** (dev profile, overloaded machine). The default schedule takes 20 to 30 s. With 25 random steps, seeds 11 to 30 and 106 to 130 passed, as did 102 after the fix of C1171.

- Seed 102 found C1171.
- Seven earlier seeds failed in the harness, which read the metrics of a restarted node before it served HTTP. It now waits for them.
- Seeds 21 and 118 first failed because the executable was replaced during their runs.
- The default schedule detects `source-offset-after-rows`, and a `real_time_recency` that does not wait. Neither it nor three long schedules detected `source-offset-unchecked`, which only the counter source covers.

**An exit without a cause.** An ingest worker once exited under seed 7 of an earlier load with sources, whose log is lost. It did not recur in these seeds, in two more runs of that seed for 240 s (one on 86331099), in four
other seeds of that load, or in 16 runs of `random_changes`. That load drops a table and restarts workers, so C1100 is possible, but its history budget is large. It also pauses workers beside restarts, as K16 did. Neither is confirmed.
