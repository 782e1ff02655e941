# W1031: a dump omits the offset of a view's folded `timestamptz` literal

**Found by** a test of the fix of [D921](D921-dump-moves-time-literals.md).

**How it showed.** `at IN ('2020-01-01', '2020-01-02')` from a session in Tokyo had other rows after a load in UTC.

**Cause, fix and cost.** Those of [W1030](W1030-dump-adds-offset-to-text-literal.md): the stored plan does not show an instant that was folded into an array or another value.

The plans are compared after their optimization, because a branch of a set operation keeps its untyped literal as an unused column.

**Test.** The views `by_list` and `by_union` of `a_dump_keeps_the_instants_of_literals_in_another_time_zone`.
