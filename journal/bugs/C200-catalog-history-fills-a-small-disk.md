# C200: the catalog's history fills a coordinator's small disk

**Found by** simulator seed 278 at e780df6b with the next commit's overload check: 10 MiB disks, random DDL and a retention of 24 h.

**How it showed.** After 85 s the only coordinator refused every log write, with 9 MB free. No later cut committed.

**Cause.** Retained history holds the catalog's earlier versions, so the checkpoint grew to 1 MB. The reserve is the checkpoint plus 8 MiB, which left
nothing for the log. The DDL that would shorten the retention needs the log too.

**Fix.** A coordinator's log may use half of those 8 MiB. They were sized for the first checkpoints of an ingest worker's many logs, and a coordinator has one.

**What remains.** That only moves the limit. The history is capped at 8 MiB whatever the disk has, so a coordinator with less than about 32 MiB can still stop.
The leader should refuse DDL that adds versions, with 53100, before the reserve is reached.

**Test.** Only that seed, for as long as its trace stays the same.

**Expected failure.** `tests/known_issues/catalog_history_fills_coordinators.py`. On disks of 16 MiB, about 55 replacements of a view with a literal of 30 kB stop all writes.
