# X605: added key undoes revocation

**Found by** a test of schema changes, on real processes.

**How it showed.** `ADD PRIMARY KEY` undid an acknowledged concurrent `REVOKE`, and lost a concurrent index.

**Cause.** It printed the table, its grants, comments, indexes and views as statements and ran those, as the session's role. Nothing guarded what it had
printed.

**Fix.** The operation `SupersedeTable` gives the new table the name, OID, owner, grants and comments that the old one has at the commit. Columns keep their
indexes, so views only get the new identifier, and are bound as their owners. The indexes, the views and the retention are guarded. The old table is dropped in
the same commit.

**Cost and limits.** A new catalog operation. A hidden key that precedes added columns stays as a dropped column.

**Tests.** `a_new_primary_key_keeps_or_conflicts_with_concurrent_ddl_on_its_table` in `crates/sql/tests/statements/guards.rs`. It was not run on the code of
86331099, whose API its harness lacks. The reproduction and its control pass on the fixed build.
