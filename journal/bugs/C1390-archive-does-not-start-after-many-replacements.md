# C1390: a view that gets `RETAIN HISTORY` after a hundred replacements does not start its archive

**Open. Found by** a test of the fix of D1420, on real processes. 30b8a670 has it too.

**How it showed.** The worker of a retained dependent was down during 100 to 250 replacements of the view. A failover, more replacements and a resize of the dependent followed, and then `RETAIN HISTORY` on the view.
It had no row in `tidemark.archives` for up to 130 s, the longest observation, and each backup failed with "lags or has stopped": 9 of 9 runs on a busy machine. With 19 replacements, the backup succeeded.

**Cause.** Not determined. Each former generation replays its own history at about one per second, so it may be only slow.

**No expected failure.** A shorter script does not show it, and the full one cannot tell a slow replay from a hang.
