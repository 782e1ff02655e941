# C867: a test's commit times out after a change of leader (a bug of the test)

**Found by** `a_replica_that_cannot_read_an_entry_to_apply_recovers_from_its_peers`, in one of four CI runs. Its `COMMIT` of 40 MB got 40003.

**Wrong guess.** On starved cores it failed 51 of 167 times, against 1 of 48 on 86331099, so it looked like a regression, perhaps of
[C635](C635-hung-disk-of-leader-stops-writes.md)'s handover. Those runs were not simultaneous, and the machine's load differed. With both builds at once on the same
cores, 86331099 failed 1 of 20 runs and the new build none.

**Cause.** The test pauses the only coordinator until a replica has written the transaction. If the log's term ends during that append, by an election or by
the handover to the preferred leader, the rest of the batch is lost. The frontend learns of the next term only from a cut, so it cannot send the batch again,
and the test never resumes the coordinator. The server is right: nothing commits without cuts. That was 17 of 21 such failures with 24 copies on 2 cores.
In the other four, the damage was done, and the logs of three show only starvation, such as 18 s to replicate the batch.

**Fix.** If a term ends during the append, the test resumes the coordinator without damaging the file, requires the commit to succeed with all its rows,
and starts again, at most 8 times. It passes only after an attempt with the damage, whose assertions are unchanged.
