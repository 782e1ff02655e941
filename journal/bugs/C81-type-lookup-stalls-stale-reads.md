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

## The heuristic gave wrong answers

`pg_namespace LEFT JOIN pg_type`, or a listing of columns that joins `pg_range`, counted as a lookup, and so showed a later catalog than the other reads of its transaction.

**Fix.** Each entry of `pg_namespace`, `pg_class` and `pg_attribute` must be filtered by an equality that leads to `pg_type` or `pg_proc`, whose rows are constant (`binder/type_lookup.rs`). The preserved side of an outer join
and an outer query's entry are not filtered, nor is an entry below a limit or a window. Other queries read the catalog of their timestamp.

**Rejected.** Building the rows from the stale catalog. As a transaction's first statement, a lookup has no timestamp yet.

**Test.** `only_a_query_that_no_ddl_changes_is_a_lookup_of_types` (sql), with the forms of tokio-postgres, JDBC and asyncpg.
