# D789: after one lost disk, the replacement of a worker that is only down deletes the last copy of retained history

**Found by** a test of the operator's tools, from a comparison of the rule for complete copies with the proof that a backup needs.

**How it showed.** One worker had missed some times of a view. A second lost its disk while the third was down for 10 s. The two and a spare reported a complete history, so the third
left the log, and deleted its files when it returned.

**Cause.** A comparison was conclusive unless a majority was down, because a majority has each archived time. A worker with an empty disk may have been part of that majority.

**Fix.** If a peer is down and the copy lacks a retained time, the comparison also needs half of the replica count to have compared their files with all copies since their start.
The copy of a table's held changes does not end while a peer is down and an archive still needs changes that it lacks.

**Rejected.** Waiting for every worker that is down. Each replacement of a dead worker would need `--discard-history` as soon as one view is stopped.

**Cost.** A restart cannot be told from a lost disk. If workers restart while another is down, and an archive has a gap or its view is stopped, they stay unready until that worker
returns, the view runs again, or `drain --discard-history` removes the worker. Reads and writes continue.

**Remainder.** While that worker is down, a read of the missing times gives 72000 instead of waiting. The rule for held changes has no test of its own.

**Test.** `an_empty_disk_and_a_stale_one_do_not_prove_a_time_gone` (fencing). It requires the drain to wait. That was flaky, because a restarted worker can replay its log, from which the view
computes the times again. A version that only required them to stay readable passed on 86331099 in 2 of 6 runs. The test now truncates the log first, and fails there in 6 of 6.
The end-to-end test fails on 86331099. The script and its control pass.
