# W648: A streamed `ORDER BY ... LIMIT` fails on a row beyond its limit

**Found by** a test of drivers. `SELECT id + 2147433647 ... ORDER BY id LIMIT 50000` gave 22003 for row 50,001.

**Cause.** The stream removed the limit from its peeks and kept their expressions, so the worker evaluated the whole last page.

**Fix.** With a limit, the worker applies only a filter that ignores errors, and the frontend evaluates the rest. A chunk with a data error is halved until the limit ends the
result or one row remains. That covers the joins and maps after the scan too. Keeping the limit in the peek would not do: each partition would still reach rows after the common limit.

**Test.** `a_stream_raises_only_the_errors_of_rows_within_its_limit`, and the random comparison of W604.

**Cost.** Such scans transfer the inputs of their expressions, and the frontend evaluates them.

**Unchanged.** Rows that tie in the columns that the index sorts by are evaluated together. A whole execution still evaluates an expression that can only overflow on the first rows of each partition.
