# D20: `CASCADE` drops relations that were committed after the statement

**Found by** the tester of the clients (`cascade_drops_later_table.py`).

**Symptom.** `BEGIN; DROP SCHEMA staging CASCADE` on an empty schema, and a later `COMMIT`, dropped a table with acknowledged rows that
another session had created in between.

**Cause.** The operation names only its root, so it looked unchanged when the statement was bound again.

**Fix.** Each cascading drop of items, a schema or a cluster has guards with the relations that it would drop when the statement runs.
The cut refuses it with 40001 if it would drop another one. A relation that has vanished and a new index do not count, because neither
loses data. A string of only DDL runs again, as before.

**Cost.** The guards hold one identifier per dropped relation, and each takes a pass over the catalog.

**Test.** `concurrent_ddl::cascade_drops_no_relation_that_was_created_after_the_statement` in `access`.
