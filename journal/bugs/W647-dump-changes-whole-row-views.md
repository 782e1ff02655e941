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

## The remainder

**Cause.** One form was chosen for all entries of a view. And `pg_get_viewdef` under an ordinary search path printed the text of `SHOW CREATE` without its option `INPUT`, so even `SELECT *` meant the added columns too.

**Fix.** The parser numbers the entries of `FROM`, and only those whose whole row or key is needed read the table itself. `pg_get_viewdef` and `pg_views` use the form of a dump if the text can see an added column.
Two cases have no equivalent text: such an entry inside a join whose own row or column aliases are used too, and a `*` with a column that cannot be named. They print a query that fails with 42P01 and refers to `SHOW CREATE`.

**Cost.** After `ADD COLUMN`, the printed query of a view with `*`, JSON or a join and parentheses has a subquery for that input.

**Tests.** `a_printed_query_has_the_plan_of_its_view`, which has five more queries and now also binds the text of `pg_get_viewdef`, and `a_query_that_cannot_be_printed_fails_when_it_is_loaded`.
