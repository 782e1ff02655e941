# W647: a dump loads without an error, but its whole-row views lack the columns that were added later

**Found by** a test of drivers and tools.

**How it showed.** A view had `to_jsonb(shipments)`, and the table gained `weight`. The loaded view lacked that field, in PostgreSQL and in Tidemark.

**Cause.** A dump hid the columns that are newer than a view in a subquery. That is right for `*`, but a whole row follows its table.

**Fix.** If a view needs the whole row or the primary key of an input that has gained columns, the dump reads the table itself. The binder supplies the columns of each `*`,
and the added columns get aliases that no name or `NATURAL` join matches. Other views keep the subquery.

**Remainder.** The subquery also stays if a `*` has a column without an unambiguous name, or no column. A whole row of an aliased join shows the generated aliases.

**Cost.** `pg_get_viewdef` binds each view that has an input with added columns and mentions JSON or grouping.

**Test.** `a_printed_query_has_the_plan_of_its_view` (sql) no longer exempts this case. `dumps_of_random_schemas_load_with_the_same_rows` loads dumps into both systems.
The script and its control pass.
