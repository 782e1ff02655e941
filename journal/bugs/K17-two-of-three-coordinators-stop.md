# K17: one dead coordinator and one restart stop the deployment

**Fixed, except within 2 s of the first failure. Found by** the fault tests.

**How it shows.** Two of three coordinators run, and no write commits until the third returns or an operator overrides the wait.

**Cause.** A restarted replica cannot tell its disk from an older copy, so it asks all its peers before it votes.

**No rule among the coordinators is safe.** Let A be unreachable, B restart, and B and C have equal logs. In one run that is the whole
history. In another, A and B had committed a cut while C was cut off, and B has returned on a copy from before. B and C see the same in
both, so a rule that resumes in the first loses an acknowledged cut in the second.

**Tried,** on paper: let the witnesses of K1 stand in for A's report, as an exclusion does for a log. It fails in three ways.

- A cut has fewer witnesses, or none, while most are down. Today that loses nothing with one old disk; with this rule it would.
- Cuts without writes are published unwitnessed. Readers have seen their times, which a new leader with a slow clock could use again.
- A may only be cut off, with an earlier process of B. The witnesses cannot fence that pair's registers, which keep answering reads.

Closing them needs a witness for every cut, no publication without a majority of witnesses, and witnesses in the oracle's quorum. That
would make the ingest workers voters of the coordinators' group, and stop the deployment in more cases than this bug does. No model was built.

Since K3, the ingest workers refuse an override on an old disk before a frontend starts.

**Fix.** The proof assumes a fixed membership. The survivors now [remove the dead one from the voters](../decisions/coordinator-membership.md). A restart before that
commit still waits, as the proof requires; the docs list it as a limit.

**Tests.** `fencing::coordinator_membership`, and the faults `RestartWithoutVoter` and `DuplicateWithoutVoter`. The script of the known issue restarted the second
coordinator at once, so it was deleted instead of converted.

**Expected failure.** `tests/known_issues/coordinator_restart_after_death_stops_writes.py`. It kills two coordinators at once, and restarts one.
