# W24: a query that is folded from the catalog misses acknowledged DDL

**Found by** the tester of the clients (`constant_query_old_catalog.py`).

**Symptom.** On a frontend with a late feed, `current_schema()` and a cast to `regnamespace` answered from the old catalog.

**Cause.** The binder folds both to constants, and a query without relations counted as constant and skipped the oracle.

**Fix.** A query or the arguments of `EXECUTE` count as constant only if the binder read nothing of the catalog. That includes the lookup of
a relation name that found nothing.

**Cost.** One oracle round for such queries. `SELECT 1` still needs none.

**Test.** `changed_plans::a_query_that_is_folded_from_the_catalog_waits_for_acknowledged_ddl` in `view_consistency`.
