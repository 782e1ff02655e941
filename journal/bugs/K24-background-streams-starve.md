# K24: views and streams that are behind can starve

**Fixed. Found by** the benchmarks (journal/decisions/cpu-pool.md).

**How it showed.** 10,000 streams of one partition did not catch up. On 39 machines, the streams of healthy views that fell behind waited behind
the snapshots of 15 new generations, until all 450 views lagged.

**Causes.** There were two, and the entry had named only the first.

1. Work that was behind shared one queue of the pool, and one buffer of its connection, with snapshots and long scans.
2. A stream returned to the fan-out only if its frontier equalled the upper. While a pass takes longer than a tick, that never happens, even on an idle machine.

**Tried earlier.** Since the fix of C4, a view abandons a backlog that exceeds the resume history. That changed neither cause.

**Fix.** A class of its own for such work, and a final pass under the lock of the fan-out: journal/decisions/work-classes.md.

**Not changed.** A view that is behind still steps through every timestamp, so one that needs more than its core stays behind.

**Tests.** `streams_join_the_fanout_although_each_pass_takes_longer_than_a_tick` (dataplane),
`catch_up_messages_pass_waiting_background_messages_without_starving_them` and
`a_set_leaves_all_but_a_quarter_of_its_slots_to_the_preceding_one` (runtime).
