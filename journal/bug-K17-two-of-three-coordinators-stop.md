# K17: one dead coordinator and one restart stop the deployment

**Open. Found by** the fault tests.

**How it shows.** Two of three coordinators run, and no write commits until the third returns or an operator overrides the wait.

**Cause,** by reading. A restarted replica cannot tell its disk from an older copy, so it asks enough peers before it votes.

**Tried.** No code yet. Voting at once would trade this outage for a possible loss. Logs avoid it by an exclusion that the coordinators
record, and the coordinators have no such authority above them.

**Test.** An expected failure in `tests/known_issues`: `known_faults.py`.
