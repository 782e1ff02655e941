# D30: a new replica of a log alone declares a held time compacted

**Found by** the second tester of the core, by reading. The third repeated it (`incomplete_replica_causes_archive_gap.py`).

**Cause.** `find_final_refusal` ignores the replicas that are down. A new replica lacks the spilled changes until it has copied them. With the two others down, its
refusal ended a stream: a subscriber got 72000, and a replay records such times as lost for good.

**Fix.** A stream of a table waits while its time is held and the workers that are down are a majority, by the rule of the comparisons of archives.

**Wrong guess.** That this sufficed. The script still lost 58 of 130 times: the hold on the replay's first time ended during the wait, and the replay then gave up
all times through the new replica's since. It now starts again at the first held time instead.

**Rejected.** Letting an incomplete worker answer "unavailable": one with a full disk would then block the readers of times that are really gone. Peeks are
unchanged, because their error records nothing.

**Cost.** While such a majority is down, a stream whose hold a worker has revoked waits too, instead of failing.

**Test.** `a_stream_waits_for_the_majority_of_a_log_while_its_time_is_held` in `dataplane/tests/protocols`. Only the script covers the restart of the replay.
