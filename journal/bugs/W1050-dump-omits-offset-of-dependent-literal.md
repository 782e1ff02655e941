# W1050: a dump omits the offset of a `timestamptz` literal whose effect depends on another literal

**Found by** a test of the fix of [W1030](W1030-dump-adds-offset-to-text-literal.md) with `pg_dump`. From Tokyo, `greatest(timestamptz '2020-01-01 06:00', timestamptz '2020-01-01')` got only the first offset, and the loaded view lacked a row.

**Cause.** Each literal was tried once. The smaller one changed no folded plan while the other still moved with the zone.

**Fix.** The passes repeat until the plan is the same in all three zones, or no literal changes.

**Test.** The view `by_greatest` of `a_dump_keeps_the_instants_of_literals_in_another_time_zone`, which fails without the fix.
