# W8: a recomputed view has rows or errors that the stored one lacks

**Found by** the independent tester of views (`recomputed_view_splits_equal_values.py`, `own_write_read_raises_guarded_error.py`).

**How it showed.** After an own write, or while the view lagged, a lookup by `price::text` returned a group of only some of the equal
prices. A comparison of `weight / pallets` failed on a row that the view's join discards.

**Cause.** The reader's comparison was put on the definition, and the optimizer inlined the column's expression and pushed it down.

| Option | Verdict |
|---|---|
| Push only columns that copy a stored column | It cannot see through `UNION ALL` or an outer join, whose keyed reads would start to wait. |
| Keep every function of a column above `Reduce`, `Distinct`, `TopK` and `Window` | Changes ordinary queries, which would then fail on groups that PostgreSQL filters first. |
| **Keep a comparison on top if a definition of its column can fail, or has a cast or a function** | Chosen. It reuses the barrier's walk of the definitions. |

**Fix.** `optimize_subset`, which both uses of a definition go through.

**Cost.** After an own write, a comparison of a computed column no longer restricts the evaluation. No index served it before.

**Test.** `a_comparison_of_a_computed_column_stays_above_the_groups_and_joins_of_a_view` (view_consistency).

## The review of the fix

A second tester found that the rule was both too wide and too narrow.

- A lookup by `lower(code)` in a view that only maps a table evaluated the whole view, and gave 53200 on a large one. My "no index served it
  before" was true and beside the point: the worker had filtered the rows. A single scan now takes every comparison, and a conversion
  counts only above an operator that merges equal values. Test: `lookups_and_unaffected_views_do_not_evaluate_a_whole_definition`.
- The comparison reached the cast through a join key, `ON code = price::text`. What a join key implies now follows the same rule, in every
  query. It costs the early filter of a group whose key is a function, if only a join restricts that key.
