# W86: a sort key with COLLATE refers to the output column

**Found by** the third tester of the clients (`collate_sorts_by_output_alias.py`).

**How it showed.** `SELECT upper(name) AS name ... ORDER BY name COLLATE "C" LIMIT 1` returned another row than PostgreSQL, and `DISTINCT
ON` lost a row.

**Cause.** The parser dropped the clause, so the binder saw a bare name.

**Fix.** A name with `COLLATE` in `ORDER BY` or `DISTINCT ON` is a node of its own, which is bound as an expression.

**Cost.** As in PostgreSQL, an alias with `COLLATE` gives 42703. A stored view falls back to the output column if the input column is
missing or not sortable, so that it stays valid.

**Test.** `a_collated_sort_key_is_an_input_column` (relational).
