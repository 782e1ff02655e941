# X5: three kinds of errors quote hidden values

**Found by** the independent tester of guards (`view_statistics_error_leak.py`, `errors_quote_hidden_values.py`).

| Where | Cause | Fix |
|---|---|---|
| `view_statistics.error` | It needed only `SELECT` on the view | The text needs `SELECT` on all tables below. Other readers of the view see that it fails |
| Class 54, as from `chr(salary)` | It counted as free of inputs | It is redacted like a data error |
| A `CHECK` that fails on a kept column | Only violations were redacted | So is any error of an update of a table that the role may not read |

The third also showed with a plain `UPDATE`, not only with `COPY ... WITH (CHANGES)`.

**Cost.** A role that may update a table but not read it also gets no detail about its own bad values, except those that `COPY` cannot parse.

**Test.** `no_limit_constraint_or_statistic_quotes_a_hidden_value` (access).
