# K30: leaked holds were never run at full size

**Partly open. Found by** a review of the claims; a tester ran a smaller case, in which compute workers still grew after 12 minutes.

**The full run.** `benchmarks/leaks.sh` ran once, with subscribers of a partitioned table among the leaks; docs/benchmarks.md has the figures. No node died and
no answer was wrong. The growth that the tester saw does end: sampled once a minute, the compute workers of the rollups mix grew for 13 minutes and then stayed flat.

**What remains.** Compute workers keep up to 1.85 times their memory 60 s after the leaks, and latency rises far above its limit during them. Neither cause is isolated.
The run had 20 cores and a shared disk, so it does not separate the cost of the leaks from that of the other load. An earlier try beside a load average above 100 measured nothing.

**Test.** None: the run takes 85 minutes.
