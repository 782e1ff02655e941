# W22: sums of multiplicities wrap

**Found by** the independent testers of SQL and guards (`multiplicity_overflow.py`, in both directories).

**How it showed.** 3,000 rows of 2^52 copies gave a negative `count(*)`, an empty `DISTINCT` and a view without its group.

**Cause.** A join checked each product, and nothing checked the sums.

**Fix.** Each operator and the result of a dataflow keep the sum of the diffs that they have received, which is the size of their input.
So do an aggregation in a peek, and a union that is consolidated. Above 2^56 the evaluation ends with 54000, as it does for a product.
A view is then rebuilt, and recovers when its inputs are smaller. The size of an input bounds the multiplicity of each row and group in
it, so the many places that add diffs need no check.

**Rejected.** Saturating or failing per row: the retraction would not undo it. A limit of 2^62: the results of shards and partitions
are added without a check, and 2^56 leaves room for 127 of them at the limit.

**Cost.** One addition and comparison per row and operator. Not measured. Queries with 2^56 to 2^63 rows, which were right, now fail.

**Test.** `no_sum_of_multiplicities_wraps` (resource_limits).
