# W650: the live dbt materializations ignore `sql_header` and enforced contracts

**Found by** a test of dbt projects.

**How it showed.** A model whose header sets the time zone counted 2 rows instead of 1, and a model without its contract's column was built.

**Cause.** The macro neither emitted the header nor compared the columns.

**Fix.** It does both, for views and materialized views.

**Cost.** Two empty queries for a model with a contract.

**Test.** `check_model_options` in `tests/clients/dbt_client.py`. The script passes.
