# D1380: `dbt retry` drops retained history

**Found by** a test of the fix of [D1126](D1126-dbt-stored-failures-drop-history.md), on real processes.

**How it showed.** `dbt test --store-failures` failed, a retained view was created on the stored failures, and `dbt retry` dropped that view and exited with 0.

**Cause.** The package's check loops over `selected_resources`. dbt 1.10 fills that in the method that builds the queue of nodes, which a retry overrides, so it is empty there. The check also listed
`retry` as a command, although `flags.WHICH` is then the repeated command.

**Fix.** Without a selection, the check covers all seeds and tests that the command can run, and the leftover backups of all models. The server already refuses the replacement of a model.

**Cost.** A retry also fails for a seed or a test that it would not have run.

**Test.** `check_retry_without_quoting` in `tests/clients/dbt_client.py`. Its first version retried a run that the check had refused. Such a run stores no results, so that retry ran nothing.
