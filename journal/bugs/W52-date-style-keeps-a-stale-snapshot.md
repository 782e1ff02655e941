# W52: `SET DateStyle` makes a transaction strict and keeps its stale snapshot

**Found by** the second tester of the core.

**How it shows.** In a stale mode, one string reads a lagging view, sets `DateStyle` and reads a table. `SHOW` says strict, and the read
misses an acknowledged write.

**Cause.** `DateStyle` also sets the mode, for poolers, and did so without the checks of `SET transaction_isolation`.

**Fix.** Both use the same check, and give 25001.

**Cost.** None. A pooler sets it before the first query.

**Test.** `date_style_cannot_tighten_the_mode_after_a_stale_read`.
