# D28: a backup omits retained history while its archivers are down

**Found by** the second tester of the operator's tools: `backup_omits_history_of_down_workers.py` and `backup_omits_history_after_short_outage.py`.

**How it showed.** With the workers of log 0 down, or paused for 5 s, a backup succeeded without a warning and had only the times in the view's memory.

**Cause.** `search_sources` ignored every archiver that was down. That is right for a worker, which compares again when the peer returns. A backup is final.

**Fix.** Before a backup skips a time, `history/survey.rs` lists the files of every copy. The workers that do not answer must be no majority, by the rule
of the workers' own comparison, and half of the replica count must have answered for their memory too. Otherwise the backup retries for 25 s and fails.

**Rejected.** The majority rule alone: with two replicas, one down and the other on a new disk, the empty one would prove every time gone. So while
a worker does not answer, only voters of the log are witnesses. My guess that this suffices failed the second test: a new disk votes before it has copied
the archive. The witnesses must then also be a strict majority. Requiring an answer from every worker: most archives start after their first
retained time, as after `ALTER` or a restore, so one dead worker would prevent all backups.

**Cost.** A backup fails if a majority of an archive's workers stays down for 25 s and the others lack a retained time. One more request per copy and gap.

**Tests.** `backups::a_backup_waits_for_the_only_copy_of_an_archive` and `backups::a_replaced_disk_proves_no_time_gone` (history).

## Voters that have lost their files

A time was still omitted if its only copy was down while the two others voted: one had missed it, and the other had lost its disk.

**Fix.** A copy remembers the upper of its last comparison that reached all others, until it restarts or loses a file. While a worker does not answer, a gap
needs one witness that has compared after it, or a majority that has compared at all and so has lost nothing.

**Cost.** One more request in protocol version 3. If one worker is down, both others have restarted since, and the archive has a gap, a backup fails until
the first returns or is replaced. That state cannot be told from the bug's without storing the comparisons, which an old disk would falsify.
A history that ends early needs no such proof, because a stopped view must not prevent a backup. The command reports that end.

**Test.** `unreadable_files::voters_that_have_lost_their_files_prove_no_time_gone` (history).
