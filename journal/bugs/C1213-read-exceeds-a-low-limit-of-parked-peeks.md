# C1213: a read gets 53000 without a fault under a low limit of waiting reads

**Found by** simulator seed 355 at dede6509. Its scenario has `--max-parked-peeks=16` on the ingest workers. A serializable `CacheReader` failed before the first fault with "a worker has reached its limit of 16 waiting reads".

**Status.** Open, and the cause is not determined. Either the workload has more than 16 reads that must wait, so that the error is right and the scenario wrong, or a read that could be repeated is not.

**No expected failure.** Only that seed has shown it, and each change of the server draws other schedules.
