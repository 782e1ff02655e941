# C480: the join of a query is quadratic in its rows with a NULL key

**Open. Found by** a differential fuzzer, as a statement timeout in the self-join of a view with 204,192 NULL keys.

**How it shows.** With 10,000 rows whose `k` is NULL, `SELECT count(*) FROM n a LEFT JOIN n b ON a.k = b.k` takes 5 s, and 3 ms in PostgreSQL.
The answer is right. The inner and full joins of views were checked, and are linear.

**Cause.** `Pipeline::build_tables` inserts rows whose key is NULL. They share one hash, so each left row with a NULL key visits them all.

**Fix, not merged.** Omit such a row from the table unless the key has `nulls_equal`. Until then, `AND b.k IS NOT NULL` in the join condition should avoid it.
