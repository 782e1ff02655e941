# D917: `dbt clone --full-refresh` drops live models with their retained history

**Found by** a test of the dbt package, on real processes.

**How it shows.** The clone replaces a `live_materialized_view` with `retain_history` by a view, and drops it with `CASCADE`. dbt exits with 0.

**Cause.** The package checks in an `on-run-start` hook and in its materializations. `dbt clone` runs neither: it always calls the stock `view` materialization, which a package cannot replace.
The server sees an ordinary `DROP`.

**Fix.** Every stock materialization of a model renames the old relation to `*__dbt_backup`, commits, and then drops it. The server refuses that rename with 55000 if the relation
or a dependent has retained history (`binder/alter.rs`). dbt's transaction rolls back, so nothing changes. That also protects projects without the package.

**Rejected.** A pre-hook `check_clone` was the first fix, but a package cannot configure the models of its user. dbt's source (1.10) has no other entry: `clone` looks up its
materialization and every dispatched macro only in the root project and in dbt itself. Refusing the `DROP` would leave the view under its backup name, and the clone under its own.

**Cost.** The server knows one naming convention of a client. A stock model whose post-hook sets `RETAIN HISTORY` needs a pre-hook that resets it.

**Test.** `check_retained_history` in `tests/clients/dbt_client.py`, whose project no longer has the hook, and `a_rename_by_dbt_does_not_discard_retained_history` (sql).
