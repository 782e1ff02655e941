# C659: a third replacement discards the default history

**Found by** a test of the promises.

**How it showed.** `AS OF` 3.9 s ago gave 72000 after three `CREATE OR REPLACE`.

**Cause.** A view has three generations at most, so the leader removed the oldest after 2 s. Its successor replays only held times.

**Fix.** The oldest stays until the default history has passed its end. So that small views need not wait, they may have 16 generations while those take 16 MiB together.

**Test.** `live_changes/stalled_views.rs`, `repeated_replacements_keep_the_default_history`, and for large views `coordinator/src/tests/replacements.rs`. The end-to-end test fails on 86331099.

**Cost.** The third replacement of a larger view within 10 s waits for the rest of them.
