# D1403: An upgrade loses the retained history of a lagging dependent whose input cannot replay it

**Found by** a test of the fix of W1400 on real processes. It is a regression of that fix, and was never released.

**How it showed.** On 86331099, the worker of a retained dependent was down while its retained input was replaced and the input's former table dropped. After the upgrade,
the dependent gave 72000 for all times from the end of its archive to the replacement. A subscriber of a dependent could not take a snapshot at those times either.

**Cause.** The fix of W1400 refused the input's archive to dependents at all times before the upgrade. It assumed that the input's replica can replay each held time.
86331099 keeps no dropped inputs, so the archive was the only source.

**Fix.** A stream reads the archive at a held time that the replica's finished replay has attempted without success (`history/continuity.rs` in the dataplane).
The worker first sums the checksums of the archived snapshot and changes through the replica's next time, and compares the sum with the replica's rows there.
The stream reads no archived change after that time. If the archive has a gap before it, the stream ends at the gap, and the sum is compared with the archive's last rows.
Times that the replica has only skipped or compacted stay refused, so the race of W1400 does not reach the archive.

**Cost.** Each such snapshot reads the archived interval and the view's rows up to two more times. If the builds differ at the replica's next time, the dependent gives 72000
for the interval, because no change leads from the archived rows to the replica's.

**Test.** `a_stream_reads_times_that_the_replica_cannot_replay_from_an_archive_that_leads_to_its_rows` (dataplane, protocols).

**What remains** is that cost, which the README lists. Step 3 of the upgrade avoids it. It has no expected failure, because it needs the binary of 86331099 and a dependent that lags at the upgrade.
