# W70: JDBC reads the value of another column from `SELECT * ... AS OF ?`

**Found by** a tester of the fixes of W4 and C36 (`named_as_of_changes_columns_silently.py`). It is a regression of those.

**How it shows.** A prepared join runs five times before an `ADD COLUMN`, and then after it. `getString("cost")` returns the new column.

**Cause.** An execution may replace its portal's description. JDBC keeps that for the statement, whereas the server compared later executions with the first plan.

**Fix.** A statement records that it was described with other columns. Its executions without `Describe` then give 0A000, after which JDBC prepares
it again, outside a transaction without an error. So does a `Bind` with another number of formats.

**Rejected.** Fixing the columns of every named statement would also refuse the drivers that describe each portal.

**Cost.** An error where the last release showed the later column's default. A statement whose kept description has that column gives 72000 before it, as in W4.

**Test.** `an_execution_without_a_description_never_has_other_columns_than_the_last_one`.
