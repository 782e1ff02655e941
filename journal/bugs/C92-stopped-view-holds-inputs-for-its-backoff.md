# C92: a stopped view holds its inputs for its whole backoff

**Found by** a tester of the fix of C4, which caused it (`stopped_view_pins_inputs.py`).

**How it showed.** With `--resume-history=3s`, the input of a view above its memory limit kept 30 s of changes.

**Cause.** `hydration_lag_ms` also grew between two builds.

**Fix.** It is 0 from a failure until the next build starts. `is_stopped` cannot decide that, because it lasts through that build, which needs the hold.

**Cost.** None.

**Test.** `a_stopped_view_holds_the_duration_of_its_next_hydration_but_not_its_backoff` (timeline).
