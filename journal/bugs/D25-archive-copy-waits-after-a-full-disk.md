# D25: a worker copies no archive for up to 80 s after its full disk has space again

**Found by** simulator seed 153 at f6c05a3.

**How it showed.** Three ingest workers lost their disks one after another, within 9 s, and each started on a full one. The logs recovered
in between. The table's retained history was gone at the end.

**Cause.** A failed copy doubles the interval, from 5 s up to 80 s, because an attempt may write a whole snapshot before it fails. The first
two workers had space 6 s and 2.5 s before the third lost the last copy, and were still waiting.

I first suspected the harness, which starts the next fault once all sessions succeed and does not wait for `/readyz`. It can still destroy
the last copy of an archive in this way, but here the server had had the time, so the harness stays as it is.

**Fix.** If the disk was below its reserve before the attempt, nothing was written. The worker then looks at the free space once per second,
and copies as soon as there is some. The copy of held changes does the same.

**Cost.** One `statvfs` per attempt, and one per second and archive while the disk is full.

**Test.** `the_wait_after_a_failed_copy_ends_early_only_when_a_full_disk_gets_space` (dataplane).
With only this change on f6c05a3, seed 153 wipes the same disks, at slightly other times, and passes.

**Still open.** Replacing the last disk with an archive while the other workers fail `/readyz` destroys that history. No server can prevent it, because the copy is erased from outside.
A later test showed that nothing reported the loss. Now `backup` [does](D751-backup-does-not-report-gaps.md), and `gap_count` includes lost times before an archive's first snapshot.

**Neither a sooner copy nor a refusal helps.** A new worker starts its copy as soon as it knows the holds, beside the recovery of its log. With space on the new disks, three runs that replaced each disk
0.15 to 0.6 s after the previous one, without waiting for `/readyz`, lost none of a small archive. In the expected failure the other two disks have no space, so one disk has the only copy when it is erased.
No process of the deployment runs at that erasure or is asked, and a refusal to start afterwards restores nothing. A fourth copy would only move the loss to the fourth erasure.
