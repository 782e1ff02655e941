# C81: a driver's lookup of types fails or delays stale reads

**Found by** a tester of the fix of W4 (`catalog_lookup_stalls_stale_reads.py`). It is a regression of that fix.

**How it shows.** A view lags, and another session creates a role. The first query with an array parameter in asyncpg gives 72000 in a `serializable`
transaction, and waits for the view outside one.

**Cause.** The driver's lookup reads `pg_class` and `pg_attribute` for composite types, which counts as an observation of all DDL. Other drivers' lookups
read `pg_namespace`, and so depended on `CREATE SCHEMA`.

**Fix.** No DDL creates a type. The binder recognizes a lookup of types by its system relations, and gives it no definition time.

**Cost.** That is a heuristic. A query that joins those relations to list schemas or tables shows the current catalog in a stale read, as in the last release.
One that reads any table or view is not exempt, nor is the usual listing of columns, which lacks `pg_range`.

**Test.** `a_type_lookup_in_a_stale_transaction_observes_no_ddl`.
