# Indexes for more forms of queries

Common queries scanned a table of a million indexed rows. Each form needed its own decision.

| Form | Options | Choice |
|---|---|---|
| `OR`, row comparisons | A rewrite to `UNION ALL` in the optimizer would also change views, and cannot see join keys or the order. A selection of several ranges cannot span two indexes. | One fetch for each branch, chosen during lowering if every branch outranks the whole. A branch rejects the rows of earlier ones, so no deduplication follows. |
| `(a, b) IN (...)` | One fetch for each row would need a bound on the list. | The list supplies the keys, as the left input of a join does. |
| `LIKE` | Deriving bounds in the optimizer fails for a parameter. | Bounds at each execution. A pattern that starts with a wildcard becomes a scan. |
| `min`, `max` | | One ordered row for each aggregate. Types with equal but distinct values keep the scan, so that a query and a view agree. |
| An index with only the first sort column | A second round trip for the ties | The worker's top-k stops at the first row after the ties. |
| A join with `ORDER BY ... LIMIT` | A resumable cursor on the sorted input would put loops into an executor whose rounds are fixed. | Attempts with 2 and 64 times the limit, and then the old plan. The plan itself checks that its prefix sufficed. |

The table has the least latency in milliseconds, through `psql` with one client. Tidemark ran one node of each role and was reached
by TCP, and PostgreSQL 15 by its Unix socket. The machine had a load of about 100 on 32 cores, so medians varied up to tenfold between
two runs. The new build and PostgreSQL ran each query 300 times and each count 21 times, and returned the same rows. a4d2dbe ran each three times and each count once.

| Query | a4d2dbe | Now | PostgreSQL |
|---|---|---|---|
| `id = 7`, for comparison | 0.25 | 0.076 | 0.025 |
| `max(id)` | 213 | 0.083 | 0.032 |
| `ORDER BY created_at DESC, id DESC LIMIT 100` | 268 | 0.128 | 0.073 |
| A join with 10,000 rows, `ORDER BY created_at DESC LIMIT 20` | 490 | 0.116 | 0.150 |
| `(a, b) > (9999, 2)` | 113 | 0.139 | 0.065 |
| `(a, b) IN` three rows | 140 | 0.078 | 0.044 |
| `a = 7 OR code = 'TRK99999'` | 125 | 0.104 | 0.063 |
| `LIKE 'TRK7000%'` | 98 | 0.109 | 0.080 |
| The count of `LIKE 'TRK7%'`, 111,111 rows | 109 | 30 (16 in the other run) | 9.5 |
| `id BETWEEN 10 AND 50 OR id > 999950` | 133 | 0.119 | 0.078 |
| The count of two tables of 10,000 rows, joined through `LATERAL (VALUES (a.id))` | 8,207 | 4.8 | 2.0 |

A first idea for `LATERAL` was to attach every lateral item to the one table that it reads. That would evaluate functions for rows
that a join removes, and hide join keys from that table. Only a `VALUES` of one row changed: it is now a map.
