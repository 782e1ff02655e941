# C1405: After an upgrade, a generation without its input is never removed

**Found by** a test of the fix of D1403 on real processes.

**How it showed.** 86331099 replaced a retained view and dropped its former input, and the upgrade followed before the view's archive had passed the replacement.
Reads of the view or its dependents timed out, also of the present, and `/readyz` reported hydrating replicas. It first seemed to need several partitions, but two replacements of an unsplit view suffice.

**Cause.** The former generation cannot hydrate, because 86331099 keeps no dropped inputs. It stayed until the archives passed it, and they waited for it.

**Fix.** The leader removes the oldest generation at once if its definition is a former one and reads a collection that the catalog does not store. It also removes unsplit generations
before such a one. The successor replays their times, and records those without an input as lost. A split generation before it remains (C1406).

**Cost.** An unsplit generation that is removed this way no longer serves its default history, of at most 10 s before the upgrade.

**Test.** `only_the_times_of_a_definition_without_its_input_are_lost` (end to end, `disk_format`), on a data directory of 86331099.
