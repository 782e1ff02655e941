# C33: a clock read of a rolled-back table fails the next write

**Found by** two independent testers, of the core and of the clients (`rolled_back_clock_read_internal_error.py`).

**How it showed.** XX000 at the first write after `ROLLBACK TO` had removed a table that was read with `mz_now()`.

**Cause.** A clock read is planned at the first write, in that statement's catalog. For a rolled-back view the read was also never validated.

**Fix.** A read of an item that the transaction has created keeps its catalog. Resolving such reads at once would have given 0A000 to
transactions that never write.

**Cost.** One shallow copy of the catalog for each such read, of which at most 1,024 are pending.

**Test.** `a_clock_read_outlives_the_relations_that_a_savepoint_removes` (time).
