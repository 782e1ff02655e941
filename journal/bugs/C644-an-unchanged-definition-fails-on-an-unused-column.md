# C644: an unchanged definition fails on an unused column

**Found by** a test derived from public bug reports of similar systems, on real processes.

**How it showed.** Once an input had lost a column and gained one, each unchanged `CREATE OR REPLACE` gave 42703.

**Cause.** The comparison bound the text as a new view with the old `INPUT` list, which must name existing columns.

**Fix.** It binds it as the stored view that it is.

**Cost and limits.** None.

**Tests.** `an_unchanged_definition_hydrates_nothing_after_changes_to_unused_columns` in `crates/sql/tests/statements/dependents.rs`. It was not run on the code
of 86331099, whose API its harness lacks. The reproduction and its control pass on the fixed build.
