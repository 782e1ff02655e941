# C75: ordered float aggregates fail or are slow

**Found by** the tester of the latest SQL fixes (`ordered_float_aggregate_cost.py`). Both parts came with K10.

**How it showed.** (1) `sum(x ORDER BY id)` of 6,000,000 floats gave 54000. (2) A view with a frame from the current row to the end of 20,000 rows
took 2 to 4 s for one update, instead of 0.05 s.

**Cause.** (1) The inputs counted toward the 64 MiB of a value, as those of `array_agg` do. (2) Rounding after each row makes the sum restart
whenever the frame's start moves.

**Fix.** (1) The aggregate adds its inputs without listing their copies, up to 2^30 of them.

**Still open.** (2), as `shrinking_float_frame_is_quadratic.py` shows. PostgreSQL's digits need that work, and it does the same for each query.
Returning to exact sums would bring K10's different answers back.

**Test.** The ordered sum in `derived_columns.sql` (relational).
