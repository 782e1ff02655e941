# W2: the plan cache changes the rows of `ROLLUP`, `CUBE` and `GROUPING SETS`

**Found by** the testers of SQL and of the clients (`grouping_sets_literals.py`, `literal_template_rollup.py`).

**Symptom.** `GROUP BY ROLLUP (CASE WHEN weight > 100 ..., weight)` labelled its subtotals wrongly, and `HAVING` lost rows.

**Cause.** The literal template gives each literal its own parameter, so the select item `weight > $1` was not the key `weight > $2`. Usually
that is an error, and the original text runs. If `weight` is a key too, the item was computed from it, and it is NULL in a subtotal.

**Fix.** A string with `rollup`, `cube` or `grouping` has no template. Two more ways for a template to change a result are closed: a string
that calls a volatile function has none, because `random() * 2 < 1` as a key and as an item became two calls; and a literal before `BETWEEN`,
`IN` or another operator that binds tighter than a comparison stays, because it is converted once for each use and a parameter is not.

**Rejected.** One parameter for equal literals would give `'2024-03-04 10:30'` one type for a date and a timestamp, which is W3.

**Cost.** Such strings are compiled once for each value of their literals.

**Tests.** `literal_templates_keep_equal_expressions_equal` and the seeded `a_literal_template_changes_no_result`, in `relational`.
