# C183: an ingest worker needs more memory to restart than to run

**Found by** a tester of the reconciler.

**How it shows.** Three workers with seven logs and 450 to 458 MiB each restart together with the coordinators. They peak at 573 to 664 MiB, and settle at 466 to 480.
Under a cap of 512 MiB, they were killed 31 times in about 40 s. No replacement of a log ran. a32ec70 peaks at 629 to 678 MiB when all four workers restart.

**Likely cause.** A replay can hold 64 MiB of history, the logs cache 32 MiB, and all logs replay at once with buffers of several MiB each. No profile was taken.
The default of `--write-memory-limit-bytes` leaves a sixteenth of the memory, which covers 220 MiB only from 4 GiB on.

**Fix.** The history budget of a replay shrinks with the [node's pool](../decisions/memory-pool.md), and the logs' caches share 1/32 of its limit also during
their recovery. Three workers with seven logs and about 220 of 256 MiB peaked at 243 and 262 MiB in two restarts. The two changes were not measured apart.
A replica that still does not fit stops alone.

**Test.** `an_ingest_worker_that_concurrent_loads_have_filled_restarts_and_deletes`.
