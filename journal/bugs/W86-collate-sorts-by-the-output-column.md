# W86: a sort key with COLLATE refers to the output column

**Found by** the third tester of the clients (`collate_sorts_by_output_alias.py`).

**How it showed.** `SELECT upper(name) AS name ... ORDER BY name COLLATE "C" LIMIT 1` returned another row than PostgreSQL, and `DISTINCT
ON` lost a row.

**Cause.** The parser dropped the clause, so the binder saw a bare name.

**Fix.** A name with `COLLATE` in `ORDER BY` or `DISTINCT ON` is a node of its own, which is bound as an expression.

**Cost.** As in PostgreSQL, an alias with `COLLATE` gives 42703.

**Stored views.** The first fix took the output column if the input column was missing or not sortable. That missed a `DISTINCT ON` and
an `ORDER BY` of which only one has the clause. A stored query that is invalid is now parsed again with the earlier rule, as for W88.

**Test.** `a_collated_sort_key_is_an_input_column` (relational), `a_stored_view_sorts_by_a_collated_output_column` (statements).
