# C664: after `DROP COLUMN`, blind upserts conflict

**Found by** the tests of schema changes.

**Cause.** An upsert reads nothing only if it assigns every stored column, which included the dropped one. `COPY ... WITH (CHANGES)` likewise compared that column's default.

**Fix.** Both ignore dropped columns.

**Cost.** None.

**Test.** `an_upsert_of_all_remaining_columns_does_not_conflict`. The `COPY` has none.
