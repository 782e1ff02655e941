# X1127: a role that is removed from the `grants` of a `live_view` keeps its access

**Found by** a test of the dbt package, on real processes.

**How it showed.** On a view of a group role, the removed role could still read. Removing `public` failed the model with `role "PUBLIC" does not exist`.

**Cause.** Only materialized views used the package's own query of the grants. That of dbt lists only what `current_role` has granted, and quotes `PUBLIC`.

**Fix.** Both live materializations revoke through `revoke_unlisted_grants`, and leave only the granting to dbt.

**Cost.** A `live_view` repeats its `GRANT` at each run. **Test.** `check_model_options` in `tests/clients/dbt_client.py`, which now has a `live_view`.
