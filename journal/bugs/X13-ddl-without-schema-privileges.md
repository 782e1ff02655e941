# X13: an owner runs DDL without privileges on the schema

**Found by** the third tester of the clients (`privilege_fuzzer.py`).

**How it showed.** `CREATE INDEX` succeeded without `CREATE` on the schema. Without `USAGE`, so did `CREATE TABLE` with a primary key,
`ALTER`, `DROP` and `GRANT`. PostgreSQL gives 42501.

**Cause.** Statements on an existing item checked only its ownership.

**Fix.** The check of ownership requires `USAGE`, as does a new primary key, and an index requires `CREATE`. Each is a condition of the
commit too.

**Cost.** A role that relied on this needs a grant.

**Test.** `an_owner_needs_privileges_on_the_schema` (access).
