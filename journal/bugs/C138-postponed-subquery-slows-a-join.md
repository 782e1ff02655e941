# C138: a postponed subquery makes a join 55 times slower

**Found by** the reviewer of the fix of C118 (`postponed_subquery_slows_join.py`). It was a regression.

**How it showed.** A subquery read one field of 100 documents of 2.4 kB. Joined with 50,000 rows, it took 10.9 s instead of 0.2 s.

**Cause.** The subquery had moved above the join. Each joined row carried its document, and the text of that, into the subquery's domain.

**Fix.** The `->` and `->>` of a `jsonb` column with a literal key cannot fail, so they stay below the join.

**Cost.** A subquery that reads a large value in any other way, such as `#>>` or a `json` column, still makes each joined row carry it. That
is the cost of the guard. A `WITH` query keeps the subquery below the join.

**Test.** `the_fields_of_a_document_are_read_below_the_join` (statements).

**Expected failure.** `tests/known_issues/joined_rows_carry_subquery_input.py`. The joined copies of ten documents of 50 kB exceed a `--max-result-bytes` of 20 MB.
