# D623: `dbt build --full-refresh` destroys the retained history of the models below a seed

**Found by** a test of dbt projects.

**How it showed.** The run succeeded without a changed file, and a retained time of a live model that joins a seed gave 72000.

**Cause.** dbt drops a seed with `CASCADE`. So do the stock `view` and `table` at every run, and the stock `materialized_view` at a full refresh.

**Fix.** The package has an `on-run-start` hook. It fails the run before its first node if a selected seed or stock model would drop retained history.

**Rejected.** A `seed` materialization or a `drop_table` macro in the package. dbt uses neither unless each project opts in.

**Cost.** One query of the catalog per run. A project without the package is not protected, and neither is one against custom materializations.

**Test.** `check_retained_history` in `tests/clients/dbt_client.py`. The script passes.
