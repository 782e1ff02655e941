# W1212: a dump omits the offset of a literal that is read with two types

**Found by** the author of the fix of [W1143](W1143-dump-omits-offsets-of-folded-literals.md), as its remainder.

**Cause.** `BETWEEN` and `IN` can bind one occurrence as `text` and as `timestamptz`. An offset would change the first comparison, so the dump leaves the literal as it is.

**How it showed.** A view with `'2020-01-01 00:00' BETWEEN note AND at` that was created in Tokyo had other rows after a load in UTC.

**Fix.** If an occurrence needs an offset for one conversion and cannot have it for another, the dump prints its `BETWEEN` or `IN` as separate comparisons, as PostgreSQL does
(`parser/repeated_operands.rs`). That includes `SYMMETRIC`, `NOT`, rows, and checks and defaults. The items of an `IN` list that have a common type stay in one list, because each would have another type alone.
No other form converts one occurrence to two types: the operand of `CASE` becomes `text` first, and `NULLIF` is one call.

**Cost.** Such a text is bound again ([C1326](C1326-dump-of-split-list-is-quadratic.md)). One whose separate comparisons exceed the [limits of a statement](../../docs/reference/limits.md) is printed as before.

**Tests.** `a_dump_splits_the_comparisons_that_read_one_literal_with_two_types`, and the views `by_between` and `by_items` of `a_dump_keeps_the_instants_of_literals_in_another_time_zone`.
