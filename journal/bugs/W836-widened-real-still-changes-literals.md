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

**Status.** The set operations are fixed by 4f8884d3, which the test preceded. The other forms are open. `tests/known_issues/widened_real_changes_literals.py` is its expected failure. Inferring types from equal plans has now failed twice. The binder should
record the position of each literal that it coerces to `real`, and the statement should be refused where a coerced constant has no position.
