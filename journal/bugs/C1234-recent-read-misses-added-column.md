# C1234: with `real_time_recency`, a statement that counts the columns of `*` fails after an upstream `ADD COLUMN`

**Found by** a test of the fix of C1121. It is a remainder of C828, and 86331099 has it too.

**How it shows.** Right after the upstream's `ADD COLUMN`, `SELECT * FROM t ORDER BY 2` gives 42P10. `INSERT INTO copies (id, weight) SELECT * FROM t` and `TABLE t UNION SELECT 1, 2` give 42601.

**Cause.** A statement that failed to bind waited for the upstream only after one of a list of errors, which lacked both.

**Fix.** It waits after every error of the classes 22 and 42, except a missing table or privilege. **Cost:** with `real_time_recency`, more errors take one wait for the upstream.

**Test.** `recency_covers_the_number_of_columns` in `crates/tidemark/tests/sources/read_waits.rs`. With the former list of errors, it fails with 42P10.
