# W29: indexes make an `OR` raise a suppressed error

**Found by** the independent tester of views (`index_exposes_error_in_or.py`).

**How it showed.** `(dock = 7 AND weight / pallets > 10) OR pallets = 0` gave 22012 only with indexes on both columns.

**Cause.** Each branch became a read of its own, guarded only by the earlier branches.

**Fix.** An `OR` is not split if a branch can fail for a row. Ordering the infallible branches first would keep more plans, but not
those with two fallible ones, and is one more rewrite to prove.

**Cost.** Such an `OR` scans, unless all branches compare one indexed column with constants.

**Test.** `a_true_operand_of_or_suppresses_the_error_of_an_indexed_one` (query).
