# C647: after a rename, two primary keys have one name, and PostgreSQL loads one table without its key

**Found by** a test of drivers and tools.

**How it showed.** `shipments` was renamed and created again. The load gave `relation "shipments_pkey" already exists`.

**Cause.** The name of a key was generated without a check. In PostgreSQL its index shares the names of the schema with all relations.

**Fix.** A new key gets a number after `_pkey` if that name is taken, also from `ADD PRIMARY KEY` and for a source's table. Collisions can still come from explicit names,
`SET SCHEMA`, later relations and earlier releases, so the system relations show the later key with a number too.

**Rejected.** Choosing the name in the binder. Every `CREATE TABLE` would then depend on the whole catalog.

**Remainder.** In such a collision, error messages and `RENAME CONSTRAINT` use the stored name.

**Cost.** A scan of the catalog for each new key.

**Test.** `primary_keys_have_names_that_are_unique_in_their_schema` (live_changes).
The end-to-end test fails on 86331099. The script and its control pass.
