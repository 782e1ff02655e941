# C1045: two runs of a simulator seed differ (a bug of the simulation)

**Found by** CI's comparison of traces, for seed 10, once the checker read `tidemark.holds`.

**How it was found.** Both runs had the same logs and counts. The trace of hashes put the first difference at a write of a frontend, and a debugger's breakpoint on the checksum showed its bytes: the list of sessions, with other times.

**Cause.** The frontend read the times of sessions from `UNIX_EPOCH.elapsed()`, which the simulator does not replace, and which the lint on `SystemTime` does not see. They reach another node only when it lists the sessions.
This may also be the one earlier mismatch that never recurred.

**Fix.** It uses `read_wall_clock`. `clock_timestamp()` still reads the real clock, and no simulated session calls it.

**Test.** Seed 10, which CI runs twice.
