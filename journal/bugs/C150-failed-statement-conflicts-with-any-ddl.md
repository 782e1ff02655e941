# C150: a large transaction with a failed statement does not commit beside frequent DDL

**Found by** the tester of W91's fix, of which it is a regression.

**How it shows.** An import of 500,000 rows skipped one malformed literal in a savepoint. With unrelated DDL every 0.2 s, all 8 attempts gave 40001.

**Cause,** by reading. `validate_failed_statements` compiles the statement again and then requires that version of the whole catalog, from before the rows are sent
until the cut.

**Not tried.** The commit could validate again when only that condition has failed, or require only the relations and names that the failed compilation consulted.
W91's fix stays, because without it such a transaction can commit in no serial order.

**What each fix must handle,** by reading only.

- Validating again is not enough by itself. After a refusal, `commit_across_logs` aborts the prepares, so the next attempt sends all rows again and conflicts for as long.
  The validation would have to run between the prepares and the decision.
- The binder's `CatalogCondition`s describe a statement that succeeded. `ItemPrivilege` can only require that a privilege is held, so it cannot guard a 42501.
  `bind` also returns no lookups with an error.
- A narrower fix could apply to a binder error whose `CatalogReader` never called `read_all`, found only tables and passed its privilege checks. It would require
  the recorded conditions, `RequireRole`, and `RequireColumnCount` for each table. Other failures, and those after the transaction's own DDL, would keep `RequireVersion`.

**Test.** An expected failure in `tests/known_issues`: `import_with_bad_row_never_commits.py`.

## Fix

The binder's read set survives an error, and can hold the negation of a privilege. The commit carries `RequireOutcome`, which applies the transaction's earlier DDL, those conditions
and the failed or discarded operations to a copy of the catalog, and requires the same outcome. Persistent maps make that copy free.

The whole catalog version is still required above 1 MiB of guards, and for a statement that failed in the binder after it had read the whole catalog, such as `DROP CLUSTER` of a missing cluster.

**Test.** `a_transaction_with_rolled_back_statements_commits_beside_unrelated_ddl` (view_consistency) replaces the script.

**Expected failure.** `tests/known_issues/failed_ddl_conflicts_with_any_ddl.py`. Its failed statement is the `DROP CLUSTER` of a missing cluster.
