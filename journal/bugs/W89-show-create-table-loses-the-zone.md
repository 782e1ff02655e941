# W89: SHOW CREATE TABLE loses the zone of a default's literal

**Found by** the third tester of the clients (`show_create_table_loses_time_zone.py`).

**How it showed.** `DEFAULT '2030-01-01 08:00'`, created in `America/Chicago`, was printed as written. In a UTC session that text gave a
default six hours earlier. Checks had the same defect.

**Cause.** The zone is stored beside each expression, and the text omitted it.

**Fix.** Each `timestamptz` literal is printed with its offset. A string is one if the offset changes the bound expression in another zone
but not in its own, so a `text` or `timestamp` literal stays. A `TIME ZONE` option like that of views would not do, because added columns
can have other zones.

**Cost.** Such a table is printed in its normalized form. `tidemark.objects` binds its expression three times for each such literal.
`pg_get_expr` and `pg_get_constraintdef` still show the text as written.

**Test.** `show_create_table_keeps_the_instants_of_literals` (access).
