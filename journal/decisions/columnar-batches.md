# Columnar batches

## The problem

Views cost 18 µs per change against a roofline of 1.2 µs. Their profile is flat, because every operator decodes its input rows and encodes its output rows. A prototype with typed
columns gave the same outputs for 450 views in 5.0 µs. It had only `i64` values, a sentinel for NULL, a fixed dictionary for text, fixed plans, and no errors or work quotas.

The crate `columnar` has the general form of its batches. The last section has the order of the move, and [the operators' entry](columnar-operators.md) has what steps 1b, 1c, 1e, 2b to 2e and 4 gained.

## Measurements

`cargo run --release -p tidemark-columnar --example batch_costs`, on one core of a busy 32-core AMD EPYC VM. Runs differ by up to a factor of two, and the ratios within a run
by much less. The unit is nanoseconds per row, and parentheses hold the same job on rows. Rows have 3 columns, and wide rows 41. This is the last run.

| Shape | Rows | Copy | To columns | Two columns | To rows | Encode chunk | Decode chunk | Chunk / row bytes | Key hash | Range hash | Filter | Key filter | Map |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| integer keys | 1 | 7.4 | 52.8 (21.2) | 36.2 | 26.8 | 96.5 | 121.5 | 1.65 | 14.4 (21.5) | 17.5 (26.5) | 83.7 (41.4) | 80.5 (41.2) | 145.6 (71.8) |
| integer keys | 20 | 0.4 | 29.7 (18.6) | 16.8 | 23.3 | 14.8 | 9.6 | 0.78 | 2.2 (15.5) | 8.3 (21.5) | 8.2 (34.1) | 6.0 (33.6) | 35.0 (63.9) |
| integer keys | 2000 | 0.1 | 29.0 (16.9) | 15.8 | 19.9 | 5.0 | 2.2 | 0.69 | 1.5 (14.2) | 6.8 (20.8) | 2.7 (32.2) | 1.7 (32.3) | 30.3 (62.9) |
| integer keys | 30000 | 0.1 | 29.0 (17.7) | 15.6 | 21.6 | 4.5 | 2.1 | 0.69 | 1.6 (14.5) | 7.3 (20.4) | 2.3 (32.9) | 1.7 (32.9) | 28.8 (62.7) |
| text keys | 1 | 7.5 | 63.9 (23.3) | 47.4 | 28.1 | 91.3 | 120.5 | 1.36 | 20.3 (38.0) | 117.4 (105.5) | 82.1 (41.2) | 94.8 (44.6) | 156.1 (77.9) |
| text keys | 20 | 0.7 | 30.6 (21.3) | 16.8 | 21.9 | 14.3 | 15.4 | 0.93 | 9.4 (32.8) | 107.4 (104.1) | 9.8 (34.7) | 18.5 (37.3) | 38.0 (70.0) |
| text keys | 2000 | 0.4 | 27.1 (20.0) | 14.0 | 19.7 | 4.3 | 7.1 | 0.89 | 7.8 (31.9) | 105.2 (102.2) | 3.0 (33.1) | 14.0 (35.8) | 29.5 (69.0) |
| text keys | 30000 | 0.4 | 27.3 (19.3) | 13.8 | 19.1 | 4.0 | 7.2 | 0.89 | 7.6 (31.7) | 104.8 (100.7) | 2.9 (33.8) | 13.4 (35.1) | 30.6 (68.2) |
| wide rows | 1 | 12.4 | 726.3 (301.9) | 66.3 | 288.2 | 822.5 | 1140.5 | 0.93 | 15.5 (23.4) | 20.8 (31.1) | 87.0 (46.3) | 84.3 (44.8) | 161.4 (76.5) |
| wide rows | 20 | 6.0 | 481.9 (298.4) | 25.4 | 522.0 | 312.9 | 166.5 | 0.70 | 2.7 (21.8) | 8.7 (27.4) | 9.4 (40.0) | 6.2 (39.6) | 38.1 (73.0) |
| wide rows | 2000 | 6.2 | 455.0 (289.7) | 32.3 | 323.4 | 65.6 | 89.9 | 0.66 | 1.6 (24.9) | 7.9 (30.1) | 2.2 (41.2) | 1.8 (40.2) | 29.5 (97.7) |
| wide rows | 30000 | 10.0 | 609.0 (294.5) | 25.9 | 413.0 | 46.1 | 104.0 | 0.66 | 1.6 (31.2) | 7.1 (29.8) | 2.1 (43.3) | 1.7 (41.5) | 29.4 (97.6) |
| JSON | 1 | 10.2 | 116.6 (62.8) | 40.0 | 49.9 | 134.8 | 186.2 | 1.03 | 14.4 (24.6) | 17.7 (30.8) | 88.0 (48.9) | 82.5 (45.5) | 168.4 (96.7) |
| JSON | 20 | 5.9 | 44.3 (68.8) | 26.8 | 42.4 | 25.9 | 74.8 | 0.99 | 2.4 (32.2) | 7.8 (34.3) | 13.8 (43.0) | 6.0 (43.6) | 44.5 (92.4) |
| JSON | 2000 | 5.4 | 40.6 (67.2) | 22.6 | 45.8 | 14.6 | 68.3 | 0.99 | 1.5 (35.2) | 7.4 (32.7) | 12.4 (42.5) | 1.8 (45.6) | 36.9 (92.7) |
| JSON | 30000 | 8.1 | 53.2 (67.5) | 21.3 | 59.4 | 18.7 | 77.2 | 0.99 | 1.5 (20.1) | 7.9 (25.1) | 6.4 (41.9) | 1.7 (41.5) | 48.4 (106.1) |
| unscaled numeric | 1 | 7.4 | 55.9 (25.8) | 40.7 | 26.3 | 93.2 | 126.7 | 1.63 | 16.0 (53.2) | 95.7 (94.5) | 81.0 (41.2) | 103.4 (62.6) | 155.7 (72.1) |
| unscaled numeric | 20 | 0.4 | 35.7 (22.6) | 23.5 | 22.9 | 11.7 | 22.7 | 0.98 | 25.8 (49.5) | 97.4 (89.4) | 11.8 (34.5) | 29.1 (52.5) | 40.0 (63.8) |
| unscaled numeric | 2000 | 0.2 | 22.5 (21.3) | 16.0 | 20.4 | 2.7 | 14.7 | 0.92 | 23.7 (47.7) | 91.6 (86.4) | 4.5 (32.6) | 23.5 (53.0) | 31.6 (63.0) |
| unscaled numeric | 30000 | 0.2 | 22.9 (20.7) | 15.6 | 20.0 | 2.2 | 14.4 | 0.92 | 23.5 (47.7) | 91.4 (86.2) | 4.6 (32.3) | 23.5 (52.1) | 30.8 (62.6) |

The roofline of a conversion is the copy: 0.1 to 10 ns per row. Conversions from and to rows take 7 to 15 ns per value in this run, far above it, because the offset of each
value depends on the tag before it. They must therefore happen once per source and once per store, not once per view. A hash of one integer needs one multiplication, about 0.5 ns,
and takes 1.5. A filter reads 8 bytes per row, about 0.3 ns, and takes 1.7. One conversion (29 ns) is repaid by the first filter that reads it (2.7 ns instead of 32).

**Remaining gaps, worst first:**

1. A batch of one row costs about twice the row path in an `Mfp`. Its chunk takes 220 ns to encode and decode, or 2 µs with 41 columns, where a row is only copied. Twenty rows are enough for columns to win.
2. A function call takes 30 ns, of which the multiplication is one. Predicates with calls, `CASE` and functions that build text use the row evaluator, at about 1.6 times the row path.
3. The range hash of a key that is not all integers takes 90 to 105 ns on both paths. The stored function mixes each byte, so only a new generation of a plan can replace it.
4. Decoding a chunk of JSON takes 12 times its copy, because it validates UTF-8.

## Each change alone

Integer keys, 2,000 rows. The row path's time in the same run is in parentheses.

| Change | Before | After |
|---|--:|--:|
| Map: one call at a time for all rows, instead of the row evaluator (three alternating runs) | 131 (96), 110 (80), 200 (107) | 31 (67), 29 (62), 30 (63) |
| Range hash of integers, without encoding the key and parsing it again (one run) | 30.1 (17.9) | 4.7 (15.9) |
| To rows: a numeric goes to the packer without passing through `get_datum` (one run) | 30.2 | 13.6 |

## Options

Only the chosen side of each was built, except where the table above has both.

| Question | Choice | Rejected, and why |
|---|---|---|
| Who picks a column's type | Its values. A value that does not fit widens the column, at most three times | The schema. Plans carry no types, and `numeric(12, 2)` can hold NaN, so the fallback is needed in any case. Now an unscaled `numeric` with one scale is an array too |
| Widths | 64 or 128 bits | An array type per SQL type. It would save 4 to 7 bytes per small value, and multiply the kernels |
| NULL | A bitmap that is empty without NULLs | A sentinel. `i64::MIN` is a `bigint`, and `-infinity` |
| Rows from before `ADD COLUMN` | A second bitmap. The evaluator applies its own `Mfp`'s padding | Padding during conversion, which changes the bytes, and ties a shared batch to one catalog version |
| Sharing | One immutable batch, and a selection per consumer | A reference count per column, which costs an allocation per column and cut |
| Unneeded columns | They keep their index, with the type `Null` | Renumbering, which changes every consumer's plan when one consumer is added |
| Arrays in chunks | The minimum, and differences in 0 to 8 bytes: 0.66 to 0.99 of the rows' size | Raw words: 32 bytes for a row with three numbers, which has about 13 as a row |
| Single-row chunks | The same layout without the width: 0.93 to 1.65 of the row's size, of which 7 bytes are header and checksum | A second layout with rows, which needs both conversions (80 ns) and a second decoder |
| Hash of a numeric | The coefficient and scale without trailing zeros | The array's word. `1.0` and `1.00` can arrive in different batches, and in different types |
| Errors in kernels | None. Predicates that cannot fail run first, and a step whose call fails is repeated by the row evaluator | An error mask per expression, which is a second implementation of the first-error rule and of the limit on a row's computed values |

## Wrong guesses

- `x = ALL (ARRAY[])` was compiled to an empty `AND`. The row evaluator still evaluates `x`, which can fail. The property test found it after 56 cases.
- The row evaluator was expected to be faster on decoded columns than on rows. It was 1.6 times slower, because each result is encoded and decoded again.
- The range hash was expected to gain from columns without a typed path. It took 30 ns against 18 on rows.

## Do the tests find bugs?

Eight single-line mutations were applied one at a time, and the property tests failed for each at their default number of cases: floats ordered as integers, numerics of two scales in one
array, a trailing zero kept in a hash, a comparison that is not commuted, `NOT NULL` as TRUE, a position used as a row index in calls and after padding, and a split that ignores encoded values.

## The order of the move

Steps with the same number can be taken in parallel. Each keeps the server's results, because `decode_rows` and `write_rows` convert exactly at the boundary of the moved code.
Steps 1a, 2a and 3a were not taken, and 1d only for ordered indexes; [a later profile](batched-ordered-indexes.md#why-streams-and-the-store-still-take-rows) has the reason.

| Step | Files | Change | Needs |
|---|---|---|---|
| 1a. Source fan-out | `dataplane/src/stream/`: `fanout.rs`, `transformer.rs`, `transformation.rs`, the two indexes | Decode the union of the streams' input columns once per advance. The indexes produce a selection per distinct `Mfp`, which `BatchEvaluator` evaluates. Still send rows | |
| 1b. Operator interface | `dataflow/src/`: `graph.rs`, `dataflow.rs`, `operator/mod.rs` | Edges carry a batch and a selection. One adapter runs each row operator unchanged | |
| 1c. Hash table | A new file in `dataflow/src/state/` | A flat table with inline keys, probed with `compute_hashes` and prefetching, with export and import by hash range. It must accept a key column whose type changes between batches | |
| 1d. Store | `store/src/`: `partition.rs`, `ordered_index.rs`, `hash_index.rs` | Accept a batch, build keys from its columns, and update ordered indexes in sorted order. Versions stay rows | |
| 1e. Kernels | `columnar/src/`: `calls.rs`, `predicate.rs`, `evaluator.rs` | Gaps 1 and 2, and kernels for `IsInRange` and `HasHash` | |
| 2a. Streams | `protocol/src/stream.rs`, `client/src/stream/`, `catch_up.rs`, `snapshot.rs`, `compute/src/pipeline.rs` | Send chunks, and count credit in decoded bytes. Measure single-row cuts before and after. Logs and checkpoints stay rows | 1a, 1b |
| 2b. Aggregation | `reduce.rs`, `threshold.rs` | Accumulators inline in the hash table | 1b, 1c |
| 2c. Joins | `join.rs` | Probe a batch, and gather both sides by index | 1b, 1c |
| 2d. Ordered operators | `top_k.rs`, `window.rs`, `temporal_filter.rs` | Group by batch, and keep the ordered state | 1b, 1c |
| 2e. Stateless operators | `stateless.rs`, `sharded.rs`, `consolidation.rs` | `BatchEvaluator`, and selections by hash. Consolidation needs byte identity, not `is_key_equal` | 1b |
| 3a. Results | `compute/src/view.rs`, `store` | The store takes the dataflow's batch. Then a keyed view's last operator becomes its store | 1d, 2b |
| 3b. One-shot queries | `query` | Scans produce batches | 1b, 2e |
| 4. Removal | `dataflow` | Delete the adapter, and name the row engine's last commit here | All |
