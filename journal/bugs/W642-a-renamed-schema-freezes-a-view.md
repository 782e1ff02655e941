# W642: a renamed schema freezes a view

**Found by** a test of the catalog, on real processes.

**How it showed.** After the schema of a `regnamespace` constant was renamed, a plain view gave 3F000, and a materialized view ignored the replacement of its
input.

**Cause.** Definitions recorded no schemas, and DDL skipped a dependent that did not bind.

**Fix.** The environment records the OIDs, which the upgrade recovers from the stored plans. `SHOW CREATE` prints the present name. A materialized view that
does not bind fails the statement, unless its plan fails already.

**Cost and limits.** A new stored field. If a plain view's stored plan leaves the OID open, it keeps resolving the name.

**Tests.** `a_view_gets_the_identifier_of_its_renamed_schema_and_the_present_query_of_its_input` in `crates/sql/tests/statements/repairs.rs`. It was not run on
the code of 86331099, whose API its harness lacks. The reproduction and its control pass on the fixed build.
