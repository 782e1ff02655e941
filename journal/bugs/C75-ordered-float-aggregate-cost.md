# C75: ordered float aggregates fail or are slow

**Found by** the tester of the latest SQL fixes (`ordered_float_aggregate_cost.py`). Both parts came with K10.

**How it showed.** (1) `sum(x ORDER BY id)` of 6,000,000 floats gave 54000. (2) A view with a frame from the current row to the end of 20,000 rows
took 2 to 4 s for one update, instead of 0.05 s.

**Cause.** (1) The inputs counted toward the 64 MiB of a value, as those of `array_agg` do. (2) Rounding after each row makes the sum restart
whenever the frame's start moves.

**Fix.** (1) The aggregate adds its inputs without listing their copies, up to 2^30 of them.

(2) `FloatColumn` holds the partition's floats in one array, and adds each to the totals of 16 frames at once. Every total gets the same additions in the same
order, so the digits stay. An update of the 20,000 rows, in a debug build, three times each:

| Aggregate | Before | After |
|---|---|---|
| `sum` of `double precision` | 2.15 to 2.27 s | 0.10 to 0.11 s |
| `avg` | 2.32 to 2.54 s | 0.10 to 0.12 s |
| `sum` of `real` | 2.43 to 3.01 s | 0.20 to 0.24 s |
| `stddev` | 1.99 to 2.51 s | 1.12 to 1.84 s |
| `sum` of `numeric`, for comparison | 0.03 to 0.04 s | 0.03 s |

**Still open.** The work stays quadratic: a rounded sum says nothing about the sum with the next start. PostgreSQL does that work for each query, and exact sums
would bring K10's different answers back. Variances gain little, and so does a partition with a NaN or a value above 1e25, for which each step
checks for an overflow. `shrinking_float_frame_is_quadratic.py` now uses `stddev`.

**Tests.** The ordered sum in `derived_columns.sql`, and for the digits of wide frames `ordered_floats.sql` (relational).
