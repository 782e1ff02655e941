# C1404: After an upgrade, a replay retries the switch to a definition without its input forever

**Found by** a test of the fix of D1403 on real processes.

**How it showed.** 86331099 replaced a retained view twice and dropped the input of the second definition. An archive preceded the first replacement at the upgrade.
Reads of the second definition's times timed out, the archive never advanced, and the log repeated `cannot restore the history of the view; retrying`.

**Cause.** An attempt computes one definition and the switch to the next. The missing input refused the attempt's last time, and a refusal counted as a loss only before that time.

**Fix.** The replay records the change at the switch as lost, if the definition that starts there is a former one and reads a collection that the catalog does not store.
The attempt has stored its snapshot, so the earlier times stay readable. This alone ended the hang only where the former generations were already removed: see C1405.

**Cost.** None. The times of that definition give 72000 unless an archive has them, because their input no longer exists.

**Test.** `only_the_times_of_a_definition_without_its_input_are_lost` (end to end, `disk_format`), on a data directory of 86331099.
