# W51: a transaction commits to a table that DDL has hidden in its search path

**Found by** the second tester of the core.

**How it shows.** With `search_path = tenant, public`, a migration creates `tenant.parcels` and copies `public.parcels` into it. An older
transaction then inserts into `parcels` and commits. The row is in the old table, which no serial order gives.

**Cause.** A commit checked only that its relations still exist.

**Fix.** A transaction collects the names that the search path skipped for its reads and writes. Its dependencies require that each is still
unused, or its schema still without `USAGE`. Otherwise it gets 40001.

**Cost.** `CatalogDependencies` has a new field. Each statement of a writable transaction copies its skipped names.

**Test.** `a_write_does_not_commit_once_a_name_that_its_transaction_used_means_another_relation`.
