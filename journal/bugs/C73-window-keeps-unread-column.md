# C73: a window stores unread wide columns

**Found by** the tester of the latest SQL fixes (`window_keeps_unread_wide_column.py`).

**How it showed.** `lag` over 90,000 rows with an unread column of 3.2 kB gave 53200.

**Cause.** The first fix of W36 kept unread columns to break ties.

**Fix.** That fix is replaced; see W36.

**Test.** `a_single_reader_breaks_ties_only_by_the_columns_that_it_reads` (relational).
