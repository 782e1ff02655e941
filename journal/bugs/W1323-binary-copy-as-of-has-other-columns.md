# W1323: ADBC gets one column's values under another name from `AS OF`

**Found by** a test of drivers. 86331099 has it too.

**How it showed.** As in [W1322](W1322-undescribed-as-of-has-other-columns.md), `SELECT * FROM loads AS OF time` returned a dropped column's values as another column.

**Cause.** ADBC describes the query, which gives the current columns, and then reads `COPY (query) TO STDOUT (FORMAT binary)`. Every `COPY` could run with the columns of its timestamp.

**Fix.** A binary `COPY TO` as the unnamed statement of the extended protocol keeps the columns of its first plan. Other columns give 72000, also in a stale mode, and 0A000 if DDL follows its `Parse`.

**Considered.** Describing the query in the catalog of a literal `AS OF` would answer it, but changes the first plan of every such statement, and misses stale modes.
Refusing every binary `COPY` would also refuse that of psql and psycopg, which describe nothing first.

**Cost.** Such a query must name its columns.

**Test.** `a_binary_copy_has_the_columns_of_a_separate_description_of_its_query` (protocol).
