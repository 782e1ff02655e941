# C1387: a source that has reconnected reports `stalled` for up to 13 s

**Found by** a test of the fix of C1361, whose regression it is, on real processes.

**Cause.** A batch kept the last error while the stream was before the upstream's write position. The stream reaches only the flushed position, which lags while a large transaction is open.

**Fix.** Only a source that can be a synchronous standby keeps the error, because only there can a commit wait for it. **Cost.** Such a source still has this delay.

**Rejected.** Comparing with the flushed position, which can be in the middle of a record.

**Test.** None in the repository: the status differs only in its duration, which a test on a busy machine cannot assert. A script that reconnects six times beside an open transaction showed it before the fix, and not after it.
