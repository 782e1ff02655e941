# C651: A constraint on a column that its transaction adds conflicts with harmless writes

**Found by** a test of a freight workload. 33 of 40 migrations with `ADD COLUMN c int CHECK (c > 0)` gave 40001 beside updates of other columns.

**Cause.** A pending row without a column that a filter reads counts as a match, because an upsert keeps the old value there.

**Fix.** At the commit, the columns that the transaction has added are replaced with their defaults in its filters. No other transaction can have written them, and the commit checks the number of
columns. Padding the row in the log, as first proposed, is wrong for a column that is already committed: the kept value can differ from the default.

**Test.** `a_filter_on_a_column_that_its_transaction_has_added_reads_only_committed_columns`.

**Cost.** None. A filter of another transaction still conflicts with a write that was planned before the `ADD COLUMN`, as documented.
