# K30: leaked holds were never run at full size

**Open. Found by** a review of the claims; a tester ran a smaller case.

**How it shows.** With 4,000 leaking sessions and 100,000 changes/s no node died in 12 minutes. Compute workers still grew slowly, and 60 s
later workers held 1.25 to 2.3 times their earlier peak.

**Cause.** Not isolated.

**Tried.** Nothing yet. The time went to bugs that lose data or answer wrongly in plain use.

**Test.** None: no script shows it on one machine.
