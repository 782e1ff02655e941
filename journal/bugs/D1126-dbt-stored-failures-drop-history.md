# D1126: `dbt test --store-failures` drops retained history

**Found by** a test of the dbt package, on real processes.

**How it showed.** A retained view read the table of a test's failures. The next run dropped that table with `CASCADE`, and exited with 0.

**Cause.** The package's `on-run-start` check did nothing for the command `test`, and ignored the tests of `build`.

**Fix.** It checks the relation of each selected test that stores its failures.

**Cost.** One query of the catalog per `dbt test`. **Test.** `check_retained_history` in `tests/clients/dbt_client.py`.
