# C6: concurrent scans kill their workers or their connection, and are resent without end

**Found by** the tester of load and memory (`concurrent_queries_kill_ingest_workers.py`, `large_answers_reset_connection.py`).

**Symptom.** 60 aggregations over a million rows killed all three ingest workers, and again after each restart. 16 reads of 100 MB over a link of
1 Gbit/s never finished.

**Cause.** Each scan may build 512 MiB, all advance in turns, and only their number was limited. They also finish together, and the transport
closes a connection with more than 1 GiB queued. The client took every lost connection for a fault of the worker, and sent the scans again.

**Fix.** A scan takes a slot whenever it outgrows a size class, and pauses while there is none: 128 scans of a worker may exceed 128 KiB, 16 may exceed 2 MiB, four
16 MiB and two 64 MiB. It keeps its slots until its answer is queued, which waits until the connection has less than 64 MiB unsent. After 30 s of
that it fails with 53200. A peek fails with 53000 once five connections were lost after their worker had reported it running.

**Rejected.** One budget of bytes either deadlocks, with every scan waiting for more, or fails scans that would fit one after another. One class
of slots makes a read of 1 MB wait for those of 500 MB. Counting every lost connection fails reads that only wait for a worker to return.

**Limits.** Scans below 128 KiB are limited only by `--max-parked-peeks`. A scan that is slow keeps its slots, so two of them above 64 MiB delay
the others of that size until they end or are cancelled.

**Cost.** Large scans use at most four or two cores of a worker, including the partitions of one query.

**Tests.** `memory::sessions::concurrent_large_aggregations_take_turns_on_their_worker` in `resource_limits`, and
`resends::answers_above_the_limit_of_a_connection_wait_for_their_client` and `a_scan_that_keeps_losing_its_worker_fails` in the data plane's `protocols`.

**Second fix.** A peek that killed its worker before the first report was still resent without a limit. It now also fails once it has lost connections to ten different processes,
whatever they have reported. Failed dials do not count, and repeated losses of one process count once, so a read that only waits outlasts resets and three restarts of each of three replicas.
`an_unreported_scan_outlasts_lost_connections_but_not_endless_restarts` failed without it.
