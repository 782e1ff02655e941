# C122: information_schema.columns lists a table on which the role has only DELETE

**Found by** the third tester of the clients (`privilege_fuzzer.py`).

**How it showed.** The view listed more rows than PostgreSQL's. Nothing leaked, because every role can read `pg_attribute`.

**Cause.** Any privilege sufficed, but `DELETE` is not a privilege on columns.

**Fix.** It no longer counts for that view. The same fuzzer's difference in `current_schemas` is PostgreSQL's: version 15 keeps a session's
cached search path after a role is granted to its user.

**Cost.** None.

**Test.** `the_delete_privilege_lists_a_table_without_its_columns` (access).
