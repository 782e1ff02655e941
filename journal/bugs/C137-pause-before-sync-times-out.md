# C137: statement_timeout counts the pause before Sync

**Found by** the reviewer of the fix of C121 (`pause_before_sync_times_out.py`). It was a regression.

**How it showed.** A pipeline of two small writes gave 57014 if its client paused before `Sync` for longer than the timeout.

**Cause.** The last write waits for the next message to learn whether it must commit, and its deadline was already running.

**Fix.** The deadline moves by the length of that wait.

**Cost.** None.

**Test.** `a_pause_before_sync_does_not_count_against_statement_timeout` (protocol).
