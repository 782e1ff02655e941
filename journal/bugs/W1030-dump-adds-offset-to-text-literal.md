# W1030: a dump adds an offset to a view's text or integer literal

**Found by** a test of the fix of [D921](D921-dump-moves-time-literals.md), of which it is a regression.

**How it showed.** In `at >= '2020-01-01' AND day IN ('2020-01-01', ...)`, the string for the `text` column got an offset too, and the loaded view lacked rows.

**Cause.** To save bindings, a string counted as a `timestamptz` if the stored plan had its instant and not its text. Folding hides both.

**Fix.** Binding decides the type of every literal.

**Cost.** Each read of `tidemark.definitions` binds a view with a date or a local time three times, and as often again for each such string while a `timestamptz` among them lacks its offset.
`pg_dump` reads that relation once per view, so this was quadratic until [C1051](C1051-dump-binds-all-views-for-each-view.md).

**Test.** The view `by_notes` of `a_dump_keeps_the_instants_of_literals_in_another_time_zone`.
