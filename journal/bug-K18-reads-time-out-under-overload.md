# K18: all reads time out under the operations mix at 1.5 million changes/s

**Open. Found by** the benchmark on 39 machines.

**How it shows.** After a minute, every dashboard times out.

**Cause,** by reading. Probably C4: overloaded views fall behind without bound, and each dashboard reads one of them.

**Tried.** Nothing yet. The case needs many machines; the test of C4 shows the suspected cause on one.

**Test.** None: no script shows it on one machine.
