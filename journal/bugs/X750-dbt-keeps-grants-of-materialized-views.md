# X750: dbt does not revoke the grants of a materialized view

**Found by** reading the manual, which admitted it.

**How it showed.** A role that was removed from a model's `grants` could still read the view.

**Cause.** dbt reads the present grants from `information_schema.role_table_grants`, which omits materialized views as in PostgreSQL. It never revokes for the stock `materialized_view`.

**Fix.** The package reads `tidemark.privileges`. A live model revokes in its own transaction, and an `on-run-end` hook revokes for the stock materialization.

**Remainder.** A project without the package behaves as on PostgreSQL.

**Cost.** One query of the catalog for each materialized view with `grants`.

**Test.** `check_model_options` in `tests/clients/dbt_client.py`.
