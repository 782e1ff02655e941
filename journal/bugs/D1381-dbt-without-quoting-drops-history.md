# D1381: without quoting, dbt drops the retained history below a seed with a capital letter

**Found by** a test of the fix of [D1126](D1126-dbt-stored-failures-drop-history.md), on real processes.

**How it showed.** With `quoting: {identifier: false}`, `seeds/Depots.csv` becomes the table `depots`. `dbt seed --full-refresh` dropped it with a retained view, and exited with 0.

**Cause.** The package compared the node's schema and alias with the stored names exactly.

**Fix.** It ignores case, for all kinds of node.

**Cost.** A run also fails if only another relation, whose name differs in case, has retained history.

**Test.** `check_retry_without_quoting` in `tests/clients/dbt_client.py`.
