# C70: the restart of a compute worker multiplies the memory of the ingest workers

**Found by** the second tester of operators' procedures, in a restart of each role.

**How it showed.** With a table of 48 MB in 32 partitions, ingest workers went from 300 MiB to about 1,100 MiB under 80 views, and 1,540 MiB under 160.

**Cause.** A partition below 30,000 rows was scanned at once for each stream, without admission or sharing. Each scan kept its output until the
connection had room.

**Fix.** Such scans share 16 MiB per connection, counted by the size of their partitions. The others wait and share scans like large ones. A limit on
the size of one partition would still have been multiplied by views and partitions.

**Cost.** A snapshot past the budget waits 10 ms for others to join it.

**Test.** `a_restart_scans_few_of_many_small_partitions_at_a_time` in `resource_limits`: 542 MiB, and 1,597 MiB before. The tester's script passes.
