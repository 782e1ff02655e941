# K28: a frontend may wait without end for an old catalog version

**Open. Found by** one run of the fault harness (journal/fault-harness.md).

**How it shows.** A frontend once seemed to wait for a version older than the 32 that it keeps.

**Cause.** Never confirmed.

**Tried.** Nothing yet. The time went to bugs that lose data or answer wrongly in plain use.

**Test.** None: no script shows it on one machine.
