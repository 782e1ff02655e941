# C155: the first view of a new deployment finds no cluster

**Open. Found by** `held_changes_above_the_budget_are_read_from_disk`, once, on a busy machine.

**How it shows.** Just after `tidemark up`, `CREATE MATERIALIZED VIEW` gave 42704, "no cluster exists".

**Cause,** a guess from reading. `up` waits until its own metadata has a cluster, and the frontend's may be older.

**Not tried.** The statement could refresh its catalog first. **Test.** None that repeats it.
