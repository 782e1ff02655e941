# K27: a log leader that is mostly paused is never replaced

**Open. Found by** a review of weakened tests.

**How it shows.** At a tick of 50 ms, a leader that is paused for 90 % of the time keeps its log.

**Cause.** Not isolated. Its pauses are shorter than the election timeout.

**Tried.** Nothing yet. The time went to bugs that lose data or answer wrongly in plain use.

**Test.** None: no script shows it on one machine.
