# C51: slow scans block the other large reads of their worker

**Found by** a tester of the fix of C6. It was a regression of that fix.

**How it showed.** Four slow aggregations ran over four partitions of one worker, each scan with 4 to 10 MB of state. A read of 3 MB of another
table took 0.11 s at 0efc66b, and now waited until one of them ended.

**Cause.** A scan above 2 MiB took one of 16 slots, as if it had 16 MiB.

**Fix.** Each size class has a budget of bytes, from which a scan takes its size plus a quarter. Two slots per class remain, each good for
the whole class, so that scans which have all used up the budget still finish one after another. The total bound grows by 64 MiB.

**Rejected.** One budget with two slots for the whole worker: two slow scans of 500 MB would hold both slots, and 60 scans of 10 MB that had each
taken half of their need would wait for them. More slots only move the limit.

**Cost.** None measured. Slow scans that really fill a class still delay other scans of that size.

**Tests.** `unfinished_scans_take_only_their_size_from_a_class` and `growing_scans_all_finish_within_the_budgets` in `dataplane/src/peek/memory.rs`.
The tester's script passes.
