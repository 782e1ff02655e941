# W1212: a dump omits the offset of a literal that is read with two types

**Found by** the author of the fix of [W1143](W1143-dump-omits-offsets-of-folded-literals.md), as its remainder.

**Cause.** `BETWEEN` and `IN` can bind one occurrence as `text` and as `timestamptz`. An offset would change the first comparison, so the dump leaves the literal as it is.

**Status.** Open, and no fix was tried. The dump would have to print one comparison for each type. `tests/known_issues/dump_moves_literal_with_two_types.py` is the expected failure.
