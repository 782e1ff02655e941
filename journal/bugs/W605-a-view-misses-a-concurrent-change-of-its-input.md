# W605: a view misses a concurrent change of its input

**Found by** a test of the catalog, on real processes.

**How it showed.** While one statement hydrated a dependent, another made a view above it read the changed relation directly. That view kept the input's former
query, a dropped `NOT NULL` or a dropped column.

**Cause.** The first statement guarded only the dependents that it had planned again.

**Fix.** It guards the revision and the owner of every transitive dependent. The upgrade plans such views again over the present columns, and widens their
columns. One that uses a dropped column fails its reads, as does a plain view.

**Cost and limits.** DDL on a relation conflicts with each concurrent replacement above it. An autocommit statement runs again by itself.

**Tests.** `a_change_conflicts_with_the_replacement_of_any_view_above_it` in `crates/sql/tests/statements/guards.rs`. It was not run on the code of 86331099,
whose API its harness lacks. `crates/sql/tests/statements/repairs.rs` covers the upgrade. The reproduction and its control pass on the fixed build.
