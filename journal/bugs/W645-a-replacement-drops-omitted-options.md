# W645: a replacement drops omitted options

**Found by** a test of the catalog, on real processes.

**How it showed.** `CREATE OR REPLACE` gave a materialized view the session's zone and cluster, and removed `security_barrier`.

**Cause.** An omitted option took its default.

**Fix.** It takes the value of the replaced view. The literals of a plain view still use the session's zone, as in PostgreSQL. The reference said that another
session zone replaces a materialized view, and the guide that omitted options stay; the guide now holds.

**Cost and limits.** Unlike in PostgreSQL, removing a barrier needs `security_barrier = false`. Two tests in `access/replaced_views.rs` changed the zone through
the session, and now use the option.

**Tests.** `a_replacement_keeps_the_options_that_it_omits` in `crates/sql/tests/statements/dependents.rs`. It was not run on the code of 86331099, whose API its
harness lacks. The reproduction and its control pass on the fixed build.
