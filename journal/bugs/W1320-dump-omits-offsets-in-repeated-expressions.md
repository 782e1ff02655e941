# W1320: a dump omits an offset in a repeated expression if another has the same string as `text`

**Found by** the author of the fix of [W1212](W1212-dump-moves-literal-with-two-types.md), by reading.

**How it showed.** `SELECT note = '2020-01-01', at > '2020-01-01' ... GROUP BY note = '2020-01-01', at > '2020-01-01'` was dumped without an offset, so the view had other rows after a load in another time zone.
So was a sort key that repeats such a result column.

**Cause.** The dump tries the offset in one occurrence at a time. That makes an expression differ from its copy, and the query then binds in another way. Such occurrences were tried once more, but all together,
which also changed those of type `text`.

**Fix.** These bindings use the mode that infers the types of parameters. It binds every expression on its own and matches none with a key, so each occurrence is decided alone.

**Cost.** None.

**Test.** `a_dump_adds_offsets_to_repeated_expressions_that_have_a_string_with_two_types`.
