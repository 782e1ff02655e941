# C50: `SET (RETAIN HISTORY ...)` after two repartitionings never starts an archive

**Found by** a tester of the fix of C2 (`retention_behind_three_generations`). The released version has it too.

**How it showed.** `PARTITIONS` went from 2 to 3 to 4, and `RETAIN HISTORY` followed at once. The view never got an archive, its `archive`
hold never advanced, and further changes of `PARTITIONS` were ignored. A backup omitted its history.

**Cause.** A deadlock. A view with three generations got no fourth, and none is removed until the archive has passed its end. Only
a generation with one output partition writes the archive, and that would have been the fourth.

**Fix.** The limit does not apply while the current generation cannot write the archive that the view needs. Each generation that is added
then has one output partition, so the exemption ends when it takes over, and there is never a fifth. Removing the oldest generation instead
was rejected: the archives of dependent views can still need its changes.

**Cost.** Such a view briefly needs four times its CPU time and memory, instead of three.

**Test.** `retained_history_gets_a_fourth_generation_and_no_fifth_follows` in `crates/coordinator/src/tests/generations.rs`.
