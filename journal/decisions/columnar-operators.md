# Operators on batches of columns

## The problem

Views cost 18 µs per change against a roofline of 1.2 µs, and a prototype with hand-written plans over `i64` columns took 5. Those figures include the sources' filters and the
views' stores. [Columnar batches](columnar-batches.md) built the general batch format. This entry moves the operators to it.

**The row engine's last commit is `c3248770`.** It has the same benchmark.

**The operators now take 0.56 of their time and 0.57 of their memory. The target of a third is missed**, and so is that for TPC-H.

## Method

`view_costs` plans views from SQL and times only their dataflows, in CPU time of one thread. All runs below printed the checksums of the row engine.

```sh
cargo run --release -p tidemark-bench --example view_costs -- --row-inputs driver --profile host --mix operations --rows 2000000
```

The 32-core AMD EPYC VM had a load of 30 to 200, and one binary gave 9.3 to 16.3 µs depending on that. Builds therefore ran at the same time, and only ratios within a
line mean anything. A ratio is good to about 0.1. No whole server was timed.

## Results

µs per change for the 450 views, with 31 input and 17 output updates per change in cuts of 2,000. Three runs:

| Engine | Snapshot | Cuts of 2,000 | Cuts of 30,000 | State in MB |
|---|---|---|---|--:|
| Rows | 5.0, 4.9, 4.9 | 15.6, 15.6, 16.3 | 11.5, 12.0, 9.9 | 2,575 |
| Columns, small pages | 3.7, 3.4, 3.5 | 10.5, 10.0, 9.1 | 6.9, 6.5, 6.0 | 1,455 |
| Columns, huge pages | 3.7, 3.6, 3.7 | 8.7, 9.0, 8.4 | 5.4, 5.8, 5.9 | 1,455 |

In a fourth run, the row engine on huge pages took 12.5 and the new one 8.2. With columns as input instead of rows it also took 8.2, and 5.0 against 5.6 in large cuts.

Time relative to the row engine for `view_costs shapes`, on small pages, in one run:

| View | Cuts of 2,000 | Cuts of 1 | Memory |
|---|--:|--:|--:|
| Groups by an integer | 0.71 | 1.43 | 0.43 |
| Groups by text | 0.30 | 0.89 | 0.36 |
| A join on text | 0.36 | 1.28 | 0.23 |
| A join of 36 columns | 0.84 | 1.83 | 0.95 |
| Top-1 of 36 columns | 0.86 (1.17 in the run before) | 1.15 | 1.00 |
| Groups by JSON | 0.93 | 1.13 | 0.94 |
| An outer join with JSON | 0.63 | 1.43 | 0.69 |
| Groups by an unscaled `numeric` | 0.88 | 1.18 | 0.83 |
| Sums of it | 0.94 | 1.14 | 0.96 |
| `lag` | 0.79 | 0.86 | 1.00 |

A cut of one change costs about 1.5 µs more per view, for some twenty buffers and the code of as many loops. That is a loss, and it stays open.

`view_costs script` replayed TPC-H at scale factor 0.05 and 300,000 Nexmark events, on small pages, in one run. Their generators are not in the repository.

| Workload | Total time | Median view | Worst view | Memory |
|---|--:|--:|--:|--:|
| TPC-H snapshot | 0.73 | 0.65 | 1.19 (q22) | 0.54 |
| TPC-H, facts in cuts of 50 to 200 | 0.87 | 0.97 | 1.41 (q6, q19) | 0.54 |
| TPC-H, dimensions in cuts of 1 to 4 | 1.09 | | | 0.54 |
| 23 Nexmark queries, cuts of 10,000 | 0.71 | 0.88 | 1.50 (q20) | 0.81 |

No view has more state, except q1 and q6, whose compiled expressions add 6 and 2 KB. Nexmark was not compared with `dbsp`.

## Each change

The ratio to the row engine for cuts of 2,000, as the changes were added. Where a line has several, they were not measured apart.

| Change | Ratio | Notes |
|---|--:|---|
| Batches on all edges, kernels, packed lists, no stored output rows, unread columns dropped | 0.90 | State 0.60. With columns as input |
| A thread's cache of freed blocks | No measurable change | The allocator's share of the profile fell from 12.7 to 8.4 % |
| Encoding a column at a time, buckets of packed lists, and prefetching the compiled expressions | 0.74 | Encoding fell from 7.5 to 5.4 %, and the state of dimension joins to 0.38 |
| One match change per run of a key, a schedule by timestamp | 0.80 | Within the noise, on a less busy machine |
| One pass over an aggregate's slots, and huge pages | 0.58 | Huge pages alone gave 8 to 17 %, and 20 % to the first version |
| Prefetching between a join's updates, lower load for long rows, and fused columns | 0.53 to 0.59 | The join of 36 columns went from 1.71 to 0.93. State rose by 5 % |

## Options

| Question | Choice | Rejected, and why |
|---|---|---|
| The table | Buckets of 8 bytes, and dense slots with the key inline | One flat array, which was not built. It saves one of two or three misses, but a half-empty array of 72-byte slots is larger than the row engine's state, growing moves all state in one pause, and the list of changed groups needs stable indexes |
| A key's form | Its first encoding as a row, with a hash of its value | An order-preserving key beside the row, as before. It is encoded for each update and cannot be decoded. Other encodings, such as `1.00` for `1.0`, now cost something only once they occur |
| A group's old row | Finished when a step first touches it | Storing it, 24 bytes and often a heap block. Averages, float sums and collections are slow to finish, and do store their value |
| Many rows of one key | A hash table of packed lists | `hashbrown`: three misses, for the header, the control bytes and the bucket, and 47 to 94 bytes per row |
| Buffers | Allocated per batch | Kept per operator, which was not built: 450 views would keep hundreds of MB that are cold at each cut |
| Huge pages | `MADV_COLLAPSE` on ranges that are 94 % resident | An arena per view. It needs an allocator parameter in every container, and wastes up to 2 MiB for each small view. Promotion also covers the stores, and keeps [C116](../bugs/C116-huge-pages-keep-freed-memory.md) fixed |
| One-shot joins and aggregates | Still a pipeline of rows | Batches. The pipeline stops at a `LIMIT` before a later row can fail, and most statements have fewer than the 20 rows from which columns win |

A huge page costs 5 ms here, of which 3.9 are the host's faults while the kernel clears it, and 1.4 the rest. That is 2.6 CPU-seconds per GB, which an idle view never regains.
So promotion gets 5 % of the process's CPU time. The benchmark promotes everything between its phases. A real worker had promoted only 7 % of 150 MB after 24 s of TPC-H on a
saturated machine, so a short run has the figures of small pages. The effect on the tail latency of reads was not measured. C116's test asserted that the process has huge pages disabled, and now
asserts that none of its mappings is eligible for automatic ones.

## Wrong guesses

- The row format was expected to be most of the cost. The first complete columnar version gained 10 %. The row engine already prefetched in groups of 32, and state still holds rows, so each
  operator still encodes keys and payloads. The prototype stored words and had unique join keys.
- mimalloc was expected to return the block that was freed last. It first uses all other free blocks of the page.
- Prefetching a whole batch in one loop was expected to hide the misses. The prefetch instruction itself stalled, for 28 % of the join's own time, most likely on page walks.
- Early comparisons ran only the new engine under `perf record`. In this VM, sampling at 20 kHz made it more than 1.5 times slower.

## What remains

The profile is flat again: lookups 15 %, decoding and encoding 18 %, join lists 16 %, the allocator 8 %. In order of expected gain:

1. **Shared subplans.** Not started. Eight views of one join take 16 % of the time and 28 % of the state. A stage belongs to one view's generation, so a shared one needs an owner of its own in the catalog.
2. **Words in state.** A table whose keys and payloads all have 64 bits could store them as words, and convert itself at the first other value. That removes most encoding and list parsing.
3. **Keys from the planner.** A join on a unique key needs no list, and a result with a key no consolidation.
4. **The store as the last operator's state**, step 3a of the move.
5. **Small cuts**: columns with inline room for a few values.
6. **Windows, large top-k groups, and `min` and `max` of text** still update trees a row at a time. `to_char` parses its template for each row, which is a tenth of Nexmark.
7. **Export and import by hash range.** Not started. Slots now have decodable keys, from which the range hash follows. The store, the errors and the schedule must be copied at the same timestamp.
