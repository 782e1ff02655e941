# A cut needs only the memory of its rows

**Problem.** A committed cut must be applied by every replica, at every replay. Memory was estimated before a write and checked only between cuts, so each wrong estimate was a crash
loop of all three replicas: [D613](../bugs/D613-partitioned-copy-exceeds-all-replicas.md) to [D617](../bugs/D617-key-update-copies-every-version.md),
[C605](../bugs/C605-indexed-write-kills-all-replicas.md) and [C606](../bugs/C606-returning-replica-dies-on-large-commit.md).

Only the last option was built. The others were judged by reading the code.

| Option | Verdict |
|---|---|
| Exact estimates | The leader would have to look up every replaced row. A source cannot be refused for good, and a worker that is down grants nothing |
| Stop the replica between slices | No process is killed, but all three replicas stop at the same cut, for ever |
| Move each deleted row from its cell to the changelog | It needs unsafe references from the undo log, and helps neither an insertion nor a small update of large rows |
| Map the changelog from files | Mapped pages count as resident, a failed disk raises a signal, and the simulator has no such files |
| Unregister the table, and spill each slice | Chosen. An unregistered table is a state that all readers know from the loading of a checkpoint |

**Details.**

- The spill starts 1 step above the limit, so a write that fits its estimate never uses it. A replay starts it 2 steps below, which leaves room for the rows of other logs.
- The earlier changes of the table are synced to files before they leave memory. A running checkpoint reads the changelog last, and would otherwise omit changes that have no other copy.
- Every reader of history files had to accept a timestamp that does not fit the memory. A stream now sends one from a single reader, 4 MiB at a time, and the daily verification checks a block without decoding it.

**Cost.** A cut is applied in slices of 1 MiB instead of 8,192 changes, with one check of the pool after each. Throughput was not measured. While a table spills, its replica answers
no read of it. Open transactions then lose its old versions, and the other changes of the table are read from disk.

**What remains.** The chunks of a stage stay in memory until its commit, also during a replay. A compute worker that reads a large timestamp from the archive of another worker
needs memory for all of it, and waits until it has that.
