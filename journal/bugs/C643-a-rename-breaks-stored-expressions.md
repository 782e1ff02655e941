# C643: a rename breaks stored expressions

**Found by** a test derived from public bug reports of similar systems, on real processes.

**How it showed.** After a rename, a whole-row `CHECK` refused every write. A default with `AND` made `SHOW CREATE TABLE` invalid, and a `regclass` default was
printed with a former name.

**Cause.** A rename rewrote only the columns in a check, and defaults were printed as written.

**Fix.** A whole-row reference becomes `name.*` at a rename, and before a column takes the name of its table. The upgrade repairs checks that no longer bind.
Defaults get parentheses, and `SHOW CREATE` prints the present name of a `regclass` literal.

**Cost and limits.** If two relations of one default or check were renamed, or exchanged their names, `SHOW CREATE` keeps the written names. So do `pg_get_expr`
and `pg_get_constraintdef` after any rename. Writes use the right relations.

**Tests.** `checks_and_defaults_keep_their_meaning_under_new_names` in `crates/tidemark/tests/live_changes/definitions.rs`, which fails on the binary of
86331099. The reproduction and its control pass on the fixed build.

## The remainder

**Fix.** `SHOW CREATE` and the system relations share one printer (`binder/literal_names.rs`). With several literals, it binds assignments of relations to them until the constants equal the stored ones, which also resolves
an exchange of names. The names are always qualified, because a dump is loaded without a search path.

**Cost and limits.** PostgreSQL omits a schema of the search path. The written names stay if a named relation was dropped, if its OID was folded into another value, or if none of 256 assignments fits.

**Test.** `defaults_and_checks_are_printed_with_the_present_names_of_their_relations` (sql).
