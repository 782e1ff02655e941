# C1326: the dump of a view with a long split `IN` list takes minutes

**Found by** a test of the fix of [W1212](W1212-dump-moves-literal-with-two-types.md), which caused it. No release has it.

**How it showed.** With `'2020-01-01' IN (note, at + interval '1h', ...)`, a dump took 4 s for 400 items and over 100 s for 2,000.

**Cause.** The whole text was bound once for each occurrence of a local time, and the split makes one occurrence for each item. A list of different dates had the same quadratic cost.

**Fix.** One binding, in which each occurrence has its own trailing white space, shows the types of each. Occurrences on whose types the offset has the same effect are then checked together, by the same check as before.

**Cost.** One more binding. If the text does not bind with that white space, each occurrence is still checked alone.

**Test.** `the_work_of_a_dump_is_linear_in_the_count_of_literals`.
