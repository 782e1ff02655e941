# C1406: After an upgrade, a split generation keeps a later one that has no input

**Found by** a test of the fix of C1405 on real processes. It is open.

**How it shows.** 86331099 replaces a retained view with `PARTITIONS = 3` twice and drops the input of the second definition. The upgrade follows before the view's archive
has passed the first replacement, which takes a few seconds. Reads after that replacement time out, also of the present and in dependents, and the archives do not advance.

**Cause.** Only the oldest generation can be removed. It waits until the archive has the change at the first replacement, which the second generation can never compute.

**Why it is open.** Removing the split generation would end the wait, but its successor replays a former definition as one partition. A view that is too large for that would
lose times that are computable. A fix has to remove the generation once the archive has all times before the switch. Step 3 of the upgrade avoids the bug.

**Test.** `a_split_generation_keeps_a_later_one_without_its_input` (end to end, `disk_format`) is the expected failure.
