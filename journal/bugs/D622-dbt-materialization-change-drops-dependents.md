# D622: a change of a dbt model's materialization destroys the retained history of its dependents

**Found by** a test of dbt projects.

**How it showed.** A staging model went from `live_view` to `live_materialized_view`. dbt succeeded, and the unchanged mart below it had lost its history and its subscribers.

**Cause.** The package ran `DROP ... CASCADE` whenever the type of the relation differed.

**Fix.** In the same transaction, it first lists the retained relations that depend on the old one, or are that one, and fails if there is any.

**Rejected.** Refusing `CASCADE` in the server. That statement says that it drops dependents, and PostgreSQL accepts it.

**Cost.** Such a model needs another name, or the history must be reset first. Dependents without retained history are still dropped and created again.

**Test.** `check_retained_history` in `tests/clients/dbt_client.py`. The script passes.
