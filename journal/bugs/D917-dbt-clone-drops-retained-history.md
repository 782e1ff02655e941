# D917: `dbt clone --full-refresh` drops live models with their retained history

**Found by** a test of the dbt package, on real processes.

**How it shows.** The clone replaces a `live_materialized_view` with `retain_history` by a view, and drops it with `CASCADE`. dbt exits with 0.

**Cause.** The package checks in an `on-run-start` hook and in its materializations. `dbt clone` runs neither: it always calls the stock `view` materialization, which a package cannot replace.
The server sees an ordinary `DROP`.

**Partial fix.** That materialization runs the node's pre-hooks, so the package has `check_clone`, and the guide's configuration includes it. `tests/clients/dbt_client.py` tests it, and fails if the macro is empty.

**State.** Open for a project without that hook, because a package cannot configure the models of its user. No script of `tests/known_issues` shows it, since those run without dbt.
