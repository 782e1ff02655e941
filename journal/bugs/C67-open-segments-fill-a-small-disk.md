# C67: the open segments of the logs fill a small disk for good

**Found by** the simulator, once its free space followed the files: seeds 18, 103, 275 and 435 at a87321f, each with a disk of 10 MiB.

**How it showed.** With 2 MiB beyond the reserve and checkpoints of about 100 KiB, writes stopped for ever.

**Cause.** No checkpoint frees a log's open segment. Segments shrink with the free space, but not below 1 MiB, so each log needed 1.25 MiB.

**Fix.** Segments and their padding shrink to 32 KiB.

**Cost.** A nearly full disk creates more files.

**Tests.** `the_open_segments_of_many_logs_do_not_fill_a_small_disk` in `resource_limits`, and the simulator's seeds with that disk.

**Many logs.** With 17 logs on 3 MiB beyond the reserve, that test's writes still stalled for good, and I first reduced it to 5 logs. The number of logs was
sampled only every 500 ms, so logs that opened together each padded a segment as if it were alone. Each log now counts before its first write, and the test has 17 again.
Its writes still pause for some seconds.
