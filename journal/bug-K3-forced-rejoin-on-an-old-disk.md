# K3: a forced rejoin of a coordinator on a rolled-back disk loses cuts

**Open. Found by** the design of the override; a tester's script confirmed it.

**How it shows.** `--force-coordinator-rejoin` on a disk that was rolled back elects a leader that lacks acknowledged cuts. The other nodes
then exit with "the coordinators have lost cuts".

**Cause,** by reading. The flag skips the wait for the only member that may have those cuts.

**Tried.** No code yet. The cuts exist only on the absent member, so the override cannot keep them. It could refuse while a worker has seen
a later cut, instead of finding that out after the election.

**Test.** An expected failure in `tests/known_issues`: `k3_forced_rejoin_on_old_disk.py`.
