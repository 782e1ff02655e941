# C63: a `D` row with only the key gets the NULL options of other columns

**Found by** the second tester of clients.

**How it shows.** With `FORCE_NULL` or `FORCE_NOT_NULL`, the delete of an empty text key gives 23502.

**Cause.** The options were looked up by the index of the field, not of its column.

**Fix.** A row with only the key maps its fields to the key columns.

**Cost.** None.

**Test.** `the_null_options_of_a_key_column_apply_to_a_delete_that_lists_only_the_key`.
