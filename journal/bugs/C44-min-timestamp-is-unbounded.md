# C44: a coordinator's `--min-timestamp` has no upper bound

**Found by** the independent tester of the operator's tools (`coordinator_min_timestamp_is_unchecked.py`).

**How it showed.** A value in microseconds moved the timeline past the year 58000 for good, and no later backup could be restored.

**Cause.** Only the same option of `tidemark restore` was checked.

**Fix.** The flag has the same limit, the year 3000. A deployment whose timeline is already beyond it is not repaired.

**Cost.** None.

**Test.** `a_coordinator_refuses_a_minimum_timestamp_in_microseconds` (operations).
