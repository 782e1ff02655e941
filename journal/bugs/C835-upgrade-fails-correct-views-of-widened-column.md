# C835: The upgrade makes correct materialized views over a widened column fail, with their dependents

**Found by** comparing the rows of about 40 queries before and after an upgrade from 86331099, on real processes without a fault.

**How it shows.** On 86331099, `ALTER TABLE loads ALTER weight TYPE bigint` runs under materialized views over `sum(weight) AS total`. Each still has exactly the rows of its query:

- `percentile_disc(0.5) WITHIN GROUP (ORDER BY total)`, and `mode()`
- `array_agg(total ORDER BY dock)`, and `ARRAY[sum(weight), max(weight)]`
- `(array_agg(total ORDER BY dock))[1]`, and `unnest(ARRAY[sum(weight), 1])`

After the upgrade, every read of them and of their dependents gives 0A000: `this build refuses the query of materialized view public.median: column "weight" ... has type bigint,
which cannot hold its result of type numeric`. Repeating the view's statement gives 42P16, so the owner must add a cast. The changelog's upgrade steps do not announce it.

**86331099** serves these views correctly, so this is a regression of 905cb3bb.

**Promise.** An upgrade keeps correct views. `docs/guide/schema-changes.md`: a `bigint` column whose `numeric` result "is always an integer" stays `bigint`.

**Cause.** `repair_columns` (`crates/sql/src/binder/repair.rs`) fails a view unless `keeps_integer_type` proves that the column is integral. `integral.rs` has no case for
aggregates that select one of their inputs other than `min` and `max`, nor for arrays, subscripts and `unnest`. `keeps_integer_type` also refuses every array type.

**Fix.** The proof covers `percentile_disc`, `mode`, `array_agg`, `ARRAY[...]`, subscripts, slices and `unnest`, and an array keeps its integer type as a scalar does.

**Cost and limits.** None. The proof stays incomplete: a view whose integer result passes through another function, such as `array_cat` or a JSON document, still
fails after the upgrade until its query has a cast. The upgrade guide and the changelog say how to list such views.

**Test.** `a_view_that_has_missed_a_change_of_its_table_follows_it` in `crates/sql/tests/statements/repairs.rs`.
