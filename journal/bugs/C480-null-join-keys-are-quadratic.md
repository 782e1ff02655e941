# C480: the join of a query is quadratic in its rows with a NULL key

**Found by** a differential fuzzer, as a statement timeout in the self-join of a view with 204,192 NULL keys.

**How it showed.** With 10,000 rows whose `k` is NULL, `SELECT count(*) FROM n a LEFT JOIN n b ON a.k = b.k` took 5 s, and 3 ms in PostgreSQL.
The answer was right. The inner and full joins of views were checked, and are linear.

**Cause.** `Pipeline::build_tables` inserted rows whose key is NULL. They share one hash, so each left row with a NULL key visited them all.

**Fix.** Such a row is left out of the table, unless that part of the key has `nulls_equal`.

**Test.** `rows_with_a_null_key_are_not_compared_with_each_other`.
It was not run without the fix.
