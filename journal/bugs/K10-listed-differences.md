# K10: listed differences from PostgreSQL give other results without an error

**Found by** the comparison with PostgreSQL. I went through the lists of docs/reference/sql.md and docs/reference/functions.md, and asked of each row whether PostgreSQL has one answer.

**What was wrong.** Float aggregates were exact and rounded once, also where the query fixes the row order: with `ORDER BY` in the call, or over an ordered window.
The running sum of 0.1, 0.2 and 0.3 was 0.6, and in PostgreSQL always is 0.6000000000000001. The rows on errors in subqueries, prepared literals, `set_config`
and recursion are K9, W31, W21 and W23.

**Fix.** The binder gives such a call `AggregateKind::Sequential`, which rounds after each row and computes variances by PostgreSQL's method.

**Cost.** With `ORDER BY` in the call, the aggregate stores its inputs, up to 64 MiB for a group. As in PostgreSQL, a frame whose start moves is summed again for
each row. A stored materialized view keeps its plan and its digits. The plan has a new variant, which older builds refuse.

**What stays,** checked on PostgreSQL 15 where an example is given:

| Difference | Why PostgreSQL has no single answer |
|---|---|
| The order of a table, and of collecting aggregates without `ORDER BY` | The manual (7.5, 4.2.7) leaves both unspecified. Two `UPDATE`s that change no value turned `array_agg(id)` from `{1,2,3}` into `{3,2,1}`. |
| Float aggregates without `ORDER BY` | The same updates turned `sum` from 0.6000000000000001 into 0.6. For `VALUES` or `unnest` PostgreSQL is stable in practice, but 4.2.7 promises no order there either, and matching it would store every input. |
| Which of `1.0` and `1.00` is returned | The same updates swapped the results of `DISTINCT` and `max`. I had taken `VALUES` for an exception, and so had the expected failure of this bug. But `SELECT DISTINCT v FROM (VALUES (1.0), (3), (2), (1.00), (5), (4), (6)) t (v)` gives 1.0 with a hash table and 1.00 with a sort. |
| Errors that `AND` and `OR` suppress | The manual (4.2.14) leaves the order of evaluation undefined. |
| The last digit of transcendental functions, and the Unicode version | They depend on the C library of the server. |
| Text sorts by bytes | It is PostgreSQL's answer with the locale `C.UTF-8`, which `initdb` chooses. |
| A materialized view keeps its `TimeZone` | PostgreSQL uses that of the session that refreshes it, and here none does. |

The other rows give an error, accept what PostgreSQL refuses, or differ where PostgreSQL overflows. The type of a NULL field in a binary record changes no value. The
tables and views of format 1 keep their results because their stored rows and keys depend on them.

**Test.** `ordered_float_aggregates_round_after_each_row` in `relational`.
