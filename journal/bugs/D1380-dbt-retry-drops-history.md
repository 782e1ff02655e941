# D1380: `dbt retry` drops retained history

**Found by** a test of the fix of [D1126](D1126-dbt-stored-failures-drop-history.md), on real processes.

**How it showed.** `dbt test --store-failures` failed, a retained view was created on the stored failures, and `dbt retry` dropped that view and exited with 0.

**Cause.** The package's check loops over `selected_resources`. dbt 1.10 fills that in the method that builds the queue of nodes, which a retry overrides, so it is empty there. The check also listed
`retry` as a command, although `flags.WHICH` is then the repeated command.

**Fix.** Without a selection, the check covers all nodes that the command can run.

**Wrong guess.** The first fix left models to the server's refusal of a rename to `__dbt_backup`. A test of it showed that dbt drops a stock materialized view without that rename.

**Cost.** A retry also fails for a node that it would not have run.

**Test.** `check_retry_without_quoting` and `check_retry_of_model` in `tests/clients/dbt_client.py`. The first version of the former retried a run that the check had refused. Such a run stores no results, so that retry ran nothing.
