# K23: a new partitioned view is rebuilt with `--rebuild-lookback=0s`

**Open. Found by** the simulator (journal/simulator.md).

**How it shows.** The view waits 5 s and is rebuilt, without any fault.

**Cause.** Not isolated.

**Tried.** One tester's try on real processes did not show it.

**Test.** None: no script shows it on one machine.
