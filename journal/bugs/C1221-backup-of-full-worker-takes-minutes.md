# C1221: a backup of a nearly full worker takes minutes

**Found by** a test of backups, on real processes.

**How it showed.** With `--memory-limit-bytes` of 256 MiB, a backup of 80,055 rows of 1 KiB took 36 s. With 192 MiB, one of 1.2 million short rows had not ended after 240 s.

**Cause.** The pages in key order were halved from 2^20 rows, and a full worker refuses each one only after 5 s. It has no memory for the ordered index either, so each small page scanned the whole
partition, which [C603](C603-backup-exceeds-worker-memory.md) had accepted.

**Fix.** A partition that is too large for one read is copied with the paged scan of streamed queries, which needs no index. Later partitions skip the read that would be refused. If the scan fails,
its file is discarded and the pages in key order follow, so every backup that worked still does. The two cases take 9 s and 10 s (one run each, debug builds, busy machine).

**Considered.** Pages that grow from a small size avoid the refusals, but not the repeated scans.

**Cost.** The first refusal still waits 5 s. A scan that fails late has read its rows in vain. The command keeps up to 24 MiB of digests for each of its two scans.

**Test.** `a_backup_scans_a_large_partition_once`, which counts 12 peeks without the fix.
