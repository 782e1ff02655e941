# C1016: a `regclass` literal without `::regclass` is printed with the former name of its relation

**Found by** a test of the fix of C643, of which it is a remainder.

**How it shows.** A `regclass` column has `DEFAULT 'scans'` or `DEFAULT regclass 'scans'`. After a rename, writes use the renamed table, but `SHOW CREATE` and `pg_get_expr` print the former name.

**Cause.** `list_name_literals` (`parser/references.rs`) finds only strings that a cast follows. Only binding decides the type of the others.

**Fix.** The printers first add that cast (`definition/name_literals.rs`). A string is a name if an unknown name in its place fails to bind, and `pg_catalog.pg_class` does not.
Views had the same bug, also for `regnamespace` ([C1147](C1147-dump-loses-view-with-typed-regclass-literal.md)).

**Cost.** Up to three bindings for each of at most 256 strings. A default or a check needs them only if one of its constants is the OID of a relation.

**Test.** `printed_names.rs` (sql). The former expected failure passes.
