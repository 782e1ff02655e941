# K16: a worker that was only cut off exits after its exclusion

**Found by** simulator seed 740 at 0efc66b, and confirmed on real processes by the tester of the record (`known_faults.py`).

**How it showed.** A pause of 2.5 s beside another worker's restart led to an exclusion. The paused worker exited when it
continued. In seed 740 it alone had the last cut's entries, so its logs waited until something started it.

**Cause.** An exclusion works by superseding the process, whose memory may contradict the log (journal/decisions/excluding-a-member.md).
A superseded process exited.

| Option | Verdict |
|---|---|
| Register again in the same process, and reopen every group | The model of the exclusion assumes a process without volatile state. Hosts, pools and caches would all need a reset that nothing else uses. |
| Exclude only if the remaining replicas have the last cut | Removes the wait, but the worker still exits in every other case. |
| **Replace the process image** | Chosen. It is exactly the restart that a service manager did. |

**Fix.** A superseded ingest worker checks whether a running process has registered under its name. If not, it was excluded, and it
calls `exec` with its own command line. It leaves the `superseded` marker first, so a wrong guess only makes it stand by. The simulator
starts a successor process with the same faults.

The fault harness no longer excuses any exit after an exclusion (T4).

**Cost.** None in speed. The process identifier stays the same across this restart. If the binary has been deleted, it exits as before.

**Test.** `an_excluded_worker_returns_without_a_service_manager` (fencing).

**A regression, found by a tester of the fix.** An excluded worker that was drained and removed while it was silent restarted, registered as a
new worker, and took new logs. Its feed can deliver the exclusion before the removal, so a check before `exec` is not enough. The restarted
process checks instead: if it found the `superseded` marker and its name is not in the metadata, it deletes the marker and exits with an error. A
service manager that starts it once more adds it as a new worker, as in the released version.
Test: `an_excluded_worker_that_was_removed_does_not_register_again` (fencing).
