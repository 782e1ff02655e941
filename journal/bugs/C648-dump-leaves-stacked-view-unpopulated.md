# C648: a dump leaves a stacked materialized view unpopulated in PostgreSQL

**Found by** a test of drivers and tools.

**How it showed.** The outer view's name sorted before its input's, and its `REFRESH` failed.

**Cause.** `pg_dump` orders refreshes by a query that starts at the `pg_depend` rows of the view itself. Only its rule had any.

**Fix.** Each relation depends on its schema, as in PostgreSQL.

**Cost.** One row per relation in `pg_depend`.

**Test.** `a_view_depends_on_its_schema_and_on_the_keys_that_its_grouping_needs` (live_changes), and `dumps_of_random_schemas_load_with_the_same_rows`.
The end-to-end test fails on 86331099. The script and its control pass.
