# C645: a dump loses every view that groups by a primary key and selects another column

**Found by** a test of drivers and tools.

**How it showed.** The load gave `column "c.name" must appear in the GROUP BY clause`, and the view and its dependents were missing.

**Cause.** `pg_depend` had no dependency of the view on the constraint, so `pg_dump` created the view before the key. After an `ADD COLUMN`, the dump's subquery hid the key too.

**Fix.** The binder reports the keys that a grouping relies on, and `pg_depend` lists them. [W647](W647-dump-changes-whole-row-views.md) removes the subquery.

**Cost.** A read of `pg_depend` binds each view that mentions grouping.

**Test.** `a_view_depends_on_its_schema_and_on_the_keys_that_its_grouping_needs` (live_changes), and `dumps_of_random_schemas_load_with_the_same_rows`.
The latter found that PostgreSQL needs the key for a whole row even if all of its columns are grouped, which the first fix missed.
The end-to-end test fails on 86331099. The script and its control pass.
