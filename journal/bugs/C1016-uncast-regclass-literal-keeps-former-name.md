# C1016: a `regclass` literal without `::regclass` is printed with the former name of its relation

**Open. Found by** a test of the fix of C643, of which it is a remainder.

**How it shows.** A `regclass` column has `DEFAULT 'scans'` or `DEFAULT regclass 'scans'`. After a rename, writes use the renamed table, but `SHOW CREATE` and `pg_get_expr` print the former name.

**Cause.** `list_name_literals` (`parser/references.rs`) finds only strings that a cast follows. Binding would have to decide the type of the others. That was not built.

**Test.** `tests/known_issues/uncast_regclass_keeps_former_name.py` is expected to fail.
