# C123: one full disk of three fails a restore

**Found by** the tester of the operator's tools. The command failed with 53100 and left every read with 55000. With that worker killed, it succeeded.

**Cause.** Each history file had to reach every worker that was up.

**Fix.** A majority suffices, as when the third is down. That one copies the times from the others once it can.

**Cost.** After any failed upload, a file has two copies until the third worker's next comparison.

**Test.** `a_restore_needs_space_on_only_a_majority_of_the_workers`.
