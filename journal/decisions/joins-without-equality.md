# Joins without an equality, ranks and running totals

## Problem

At a32ec70 these views compared all pairs of rows, or visited a whole key for each change. The new figures are from a test build on a
saturated machine, and also include the columnar operators.

| View | a32ec70 | Now | The equivalent query, now |
|---|--:|--:|--:|
| `OR` of equalities, `= ANY`, row-valued `NOT IN`, `>= ALL`, `IS NOT DISTINCT FROM` | 2 to 8 s | 0.03 s or less | 0.03 s or less |
| Band join of 25,000 rows on each side | 4.9 s | 0.24 s | 0.10 s |
| As-of join of 10,000 rows on each side | 483 MiB | 8.9 MiB | 4.6 MiB |
| A write below a `rank` filter | 150 ms on 300,000 rows | 0.24 s for the build of 100,000 rows and 100 writes | 0.21 s |

`crates/query/tests/query/maintenance_work.rs` counts the work of 29 such views at two sizes.

## Decisions

The rejected options were not built.

| Question | Chosen | Rejected |
|---|---|---|
| `OR` in a semi, anti or left join | A chain of anti joins, each of which passes on the rows without a match | An inner join with the distinct left values. A branch such as `r.flag` would make `EXISTS` materialize a product. Only `= ANY` of a left array still needs it. |
| Band joins | A treap with the greatest end of each subtree, as a prefilter for the whole condition | Buckets of the band's width, which need a constant width and arithmetic for each type. They do not cover validity periods. |
| A bound that fails, such as `at - 10` | The row gets an unbounded interval, so its pairs raise the same errors as in a hash join | Raising the error once per row, which would fail views that work |
| Comparisons with an aggregate | Sorted rows, and a sweep over the updates of a batch in which equal pairs cancel | The interval tree, which would retract and insert every match |
| As-of joins | A rewrite: `lead` over the distinct times bounds each version, and the top-k stays | An operator. It would take less state, but repeat the rules for ties, offsets, select lists, sharding and export. |
| `rank` filters | A top-k of the sort keys and a semi join | `WITH TIES` in the top-k operator, which has no form for `dense_rank` |
| Running totals | A movable summary of the prefix inside the window operator | A new operator. A window with both `sum` and `lag` could not use it. |
| How does the plan choose the operator? | An identity function around the condition | Letting the dataflow decide, which knows no keys. A join by a unique key with a time bound is cheaper as a hash join. |

## Wrong guesses

- `IS NOT DISTINCT FROM` was thought to lack a rule. The parser produced it with two negations, and nothing removed them.
- `EXISTS` with `<>` seemed to be always cheaper through `min` and `max`. With a key, the groups are small, and TPC-H query 21 took 52 MiB
  at scale factor 0.05, as much as its inputs. That form is now used only without a key.

## Next steps

1. A left join by one inequality, and a scalar subquery inside an `OR`, still visit all rows of the key.
2. An update that leaves a running total unchanged, or a running `max`, still evaluates all later rows.
3. `RANGE` and `GROUPS` frames with offsets evaluate the whole partition.
4. An `OR` with an operand that can overflow, such as `a = x + 1 OR b = y`, gets no keys.
5. The two ordered joins work a row at a time, and an interval node takes about 150 bytes.
