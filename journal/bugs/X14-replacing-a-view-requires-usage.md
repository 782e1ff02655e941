# X14: CREATE OR REPLACE VIEW requires USAGE on the schema

**Found by** the reviewer of the fix of X13. It was a regression.

**How it showed.** The owner of a view with `CREATE` but no `USAGE` on its schema got 42501. PostgreSQL accepts the statement.

**Cause.** The check of ownership included `USAGE`, but PostgreSQL resolves this name as that of a new relation.

**Fix.** The statement checks `CREATE` and the owner.

**Cost.** None.

**Test.** `an_owner_needs_privileges_on_the_schema` (access).
