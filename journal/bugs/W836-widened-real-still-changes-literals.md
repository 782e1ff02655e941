# W836: After `real` becomes `double precision`, literals in set operations and array operators still change, and views lose rows

**Found by** trying the fix of W639 with about 50 forms of literals, on real processes without a fault.

**How it shows.** `tariffs.rate` is a `real` with the values 0.1, 0.7 and 0.5. `ALTER TABLE tariffs ALTER rate TYPE double precision` succeeds, and plain and materialized views change without a write:

| Query | Before | After |
|---|---|---|
| `SELECT rate FROM tariffs EXCEPT SELECT 0.1` | 2 rows | 3 rows |
| `SELECT rate FROM tariffs INTERSECT VALUES (0.1), (0.7)` | 2 rows | none |
| `HAVING array_agg(rate) @> '{0.1}'` | 1 row | none |
| `WHERE array_position(ARRAY[rate], '0.1') = 1` | 1 row | none |
| `WHERE rate IN (0.1::numeric, 0.7::numeric)` | 2 rows | none |

`rate IN (0.1, 0.7)` keeps its rows. `rate IN (1/10.0, 0.7)` gets a cast on the second value only, and loses the first row.

**86331099** has it too. It is a remainder of W639.

**Promise.** P2, and `docs/guide/schema-changes.md`: a literal that has taken the type `real` from the column "keeps its value".

**Cause.** `add_real_casts` (`crates/sql/src/binder/literal_casts.rs`) keeps a cast only if the plan before the change stays equal after folding scalars. In a set operation the implicit
conversion is outside the operator that has the literal, so the plans differ although the values are equal. `list_uncast_literals` skips a literal that `::` follows, and constant expressions are no candidates.
Why the cast is omitted for the two array operators was not traced.

The array operators had another cause: a polymorphic function records the types of its arguments before their conversion, `unknown` or `real`, so the plans differed in that alone.

**Fix.** The set operations were fixed by 4f8884d3. The comparison now ignores those recorded types, and moves a conversion into the branches of `CASE` and `COALESCE`. It is no longer trusted
to be complete: the folded plans before and after the change are compared, and the statement gives 0A000, naming the view or the check, if a float constant has lost its rounding to `real`, or a
conversion to `real` that such a constant can reach has become one to `double precision` (`binder/inexact_constants.rs`). That covers `0.1::numeric`, `1 / 10.0`, a constant of another view, and a union of literals.

**Rejected.** Recording the position of each coerced literal in the binder. In a set operation the coerced value is a column, which has no position, so the plans must be compared anyway.
Counting only the conversions in operators that read no table missed `EXCEPT SELECT CASE ... FROM tariffs`.

**Cost.** Those statements are refused until the constant has a cast; PostgreSQL refuses every such change under a view, but not under a check.
Two more bindings for each dependent without an inexact literal. A `numeric` column or an expression of one follows the new type, as documented.

**Test.** `a_widened_column_keeps_the_constants_of_a_view_or_is_refused` in `crates/tidemark/tests/live_changes/definitions.rs`.
