# D605: ADD PRIMARY KEY leaves a gap in a view's retained history

**Found by** a test of schema changes, with the view's only compute worker down during the statement.

**How it showed.** The statement succeeded, and 17 of 46 recorded times then gave 72000 for good.

**Cause.** The statement dropped the old table once the view served the present, or its wait had failed. The replay of the former definition needed that table.
It is C270, with a drop that the user cannot delay.

**Fix.** A dropped collection that a former definition reads becomes a dropped input (`catalog/src/dropped_inputs.rs`): it has no name, and workers keep its rows until
that definition is compacted. A dropped view gets an ended definition, so the code for replaced generations runs it. A dropped cluster's generations are placed on any worker.

**Test.** `history/former_inputs.rs`. Its cases with a drop fail on 86331099, which refuses a drop in the transaction of the replacement.

**Cost.** The memory of a former input is freed 10 to 60 s after the replacement, and later while the view's archive is behind. Commands have the new change `MetadataChange::Ddl`.

**Rejected.** Making `DropItems` itself keep the input. Replaying a command of an earlier release would then have revived a table whose rows the ingest workers had
already deleted, and the replay would have archived the view of an empty table. Making `DROP` wait would block it for as long as a cluster has no worker.
