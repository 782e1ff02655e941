# W1400: After a quick upgrade, a dependent has a snapshot of the old build and the changes of the new one

**Found by** a test of the upgrade from 86331099 on real processes, with compute workers that join 40 ms apart.

**How it showed.** `totals` retains history, and the upgrade changes its result. Three to six of 16 views `TABLE totals` kept a row of the old build in strict reads, and gave
`XX000: a result row has the multiplicity -1` after an update. A retained dependent that the upgrade fails (D1145) archived such rows for its last seconds.

**Cause.** A dependent starts `--rebuild-lookback` before the present, which precedes the end of its input's archive after a short outage. If the input's replica starts later,
the stream fell back to the archive, which has the old build's rows. The archive passes to the new build with a snapshot and without a change, so the dependent never got the difference.
The fix of W791 assumed that dependents read only replicas.

**Fix.** A stream reads a view's archive at a time before the last upgrade only if it has `accepts_earlier_results`, for its snapshot and for its changes (`fall_back_to_archive`).
Only subscriptions set that, and they check for two builds themselves. Views, replays, transactions' snapshots, serving copies and caches see the input as if it retained no history:
they wait for its replay, or start later. The holds of a dependent extend to all transitive inputs, so the replica can compute each time that the dependent needs.

**Rejected.** Sending the difference between the builds needs one end for all copies of the archive (see W791).

**Cost.** `StreamRequest::Open` has another field. A dependent may be built once more after an upgrade. If the input's replay of a time before the upgrade exceeds a limit, the dependent
no longer gets that time from the input's archive. The same applied to an input of a former definition that is dropped, which lost history. D1403 corrects both.

**Test.** `a_stream_reads_the_archive_of_an_earlier_build_only_if_it_accepts_earlier_results` (dataplane, protocols).
