# D1420: many replacements of a view discard retained history that is not archived yet

**Found by** reading `keep_former_definition`, and then reproduced on real processes.

**How it showed.** The only compute worker of a retained view was killed, and the view was replaced 262 times, each time in a transaction that also created an input. After the worker's return, `AS OF` the first five
replacements gave 72000, and the archive had passed those times. That breaks HIST-1. With 250 replacements, the sampled times were readable. A staged replacement did not show it for the view's own archive, because it
waits for the worker.

**Cause.** The catalog keeps 256 former definitions of a view, and discarded the oldest without regard to the `archive` holds. A replay then had no plan for its times.

**Fix.** The leader refuses a replacement with 54000 while the archive of the view or of a dependent has yet to pass 250 former definitions. The other six are for a `DROP` and for upgrades. The frontend makes the same
check and waits up to 15 s, so a burst of replacements only waits for archives that are current. A new leader defers the request until it knows the holds. Commands apply as before.

**Cost.** The 251st replacement during an outage of a retained view fails, and so does other DDL that replaces the view's definition. While one copy of an archive is down, the limit is 250 replacements per `--resume-history`.

A series of unstaged replacements, at 3 to 20 per second, also reaches the limit while the worker runs. On a loaded machine, the archive did not advance during such a series, and caught up about 75 s after its end,
before and after this fix. Without the fix, 300 of them succeeded and the sampled times stayed readable, but a restart of the worker in that interval would have needed the discarded definitions.

**Test.** `a_replacement_is_refused_before_it_discards_a_definition_that_an_archive_needs` (`crates/coordinator/src/tests/replacements.rs`).

A later test at a load average of 180 still got 54000 215 s after a burst of 250, and reached the limit at 2 per second. 430 replacements at 1.5 per second, and 282 staged ones, were not refused.
