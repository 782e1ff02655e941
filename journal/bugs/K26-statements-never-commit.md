# K26: some statements never commit beside other writers

**Partly open. Found by** the designs of journal/decisions/clock-reads.md and journal/decisions/large-transactions.md; a tester's script confirmed it.

**How it shows.** `DELETE ... WHERE mz_now() > expires_at`, and a large `UPDATE` in a block, get 40001 at every attempt.

**Cause.** Validation is optimistic. A row that expires between the read and the commit is a conflict, and a block has no
reservation.

**Fix for blocks.** A session remembers a block that got 40001. If its next transaction starts on the same relations, that is a retry, and reserves
as an autocommit statement does. Matching the text would miss drivers that interpolate values. The reservation's lifetime bounds a client that stalls.

**Fix for the clock.** Dropping the validation would be wrong: a reader could see a later clock before the commit, and the undeleted rows after it.
Running with a clock ahead is not enough either, because no cut falls between two expiries that are 2 ms apart. So the statement chooses its commit
timestamp, and runs with the one before as `mz_now()`. It is prepared, and the coordinator moves its next cut back to exactly that time. No other cut
commits it. A cut moves by at most the stall timeout plus an interval. An attempt that fails or writes nothing is discarded, because nothing validated its clock.

**Cost.** `CommitDecision` has a new field. Writes to the rows of a retried block wait while its client thinks, for at most 8 s. Those to the rows of a
scheduled statement wait for its commit, normally 0.1 to 0.2 s.

**Open.** Two forms still get 40001 while rows expire faster than a commit takes.

| Form | Reason |
|---|---|
| A block that compares with `mz_now()` | Its client sees the result before the commit time is known. A clock ahead would be a read of the future. |
| A write that reads a temporal materialized view | The view has the clock of the snapshot. It would have to be recomputed from its tables. |

**Tests.** `a_block_that_its_client_retries_commits_beside_updates_of_single_rows`,
`a_delete_by_the_clock_removes_exactly_the_rows_that_expire_before_its_commit`, `a_scheduled_decision_commits_only_at_its_deadline`.
The second open form is an expected failure in `tests/known_issues`: `k26_statements_never_commit.py`.
