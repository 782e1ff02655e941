# C119: a column probe runs its query

**Found by** the third tester of the clients (`literal_template_evaluates_false_filter.py`).

**How it showed.** `SELECT * FROM (query) s WHERE 1 = 0` gave the error or the timeout of an ungrouped aggregate inside. So did `LIMIT 0`.

**Cause.** The literal template made the condition `1 = $1`, which the optimizer cannot fold. Nothing looked at a limit of zero.

**Fix.** A literal that is compared with a literal stays in the template, and `LIMIT 0` adds a false filter.

**Cost.** Queries that differ in such a comparison no longer share a plan.

**Second fix.** A condition that was false only for the value of a parameter still evaluated an ungrouped aggregate below it. Pushdown now copies a condition
on parameters that cannot fail below the aggregate, and keeps it above too. Stored views have no parameters, so their plans do not change.

**Test.** `a_column_probe_does_not_run_its_query` (relational).
