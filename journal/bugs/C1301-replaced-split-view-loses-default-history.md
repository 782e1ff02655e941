# C1301: a split view loses its default history 2 s after a replacement

**Found by** the trace of a fuzzer of replacements, in which the leader abandoned a definition without any fault.

**How it showed.** 2 s after `CREATE OR REPLACE` of a view with several partitions and no subscriber or archive, `AS OF` an earlier time gave 72000, also with `--default-history=60s`. 86331099 has it too.

**Cause.** A partition of a replaced generation reports its end when its task sees that it has all its times. The network thread applies an advance without updates, and does not wake the task. A table then sends a further advance,
but an earlier stage ends at the same time. So the later stages seemed to lag for good, and the leader removed the generation as overloaded or [stalled](C618-stuck-view-cannot-be-replaced.md).

**Fix.** The worker notifies each partition of a replaced generation that is behind, and one that has all its times reports its end.

**Rejected.** Leaving the last advance to the task. If the replacement is 1 ms after the previous cut, that advance precedes the news of the replacement.

**Cost.** The former generation of a split view keeps its memory for the default history, as that of any other view does.

**Test.** `a_split_view_that_has_reached_its_replacement_keeps_its_default_history` (`live_changes/stalled_views.rs`).
