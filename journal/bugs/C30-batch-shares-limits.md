# C30: the queries of a string or a pipeline share one timeout and memory limit

**Found by** the tester of clients.

**How it shows.** `SELECT 1` and 30 queries that each take a fifth of `statement_timeout`: the first fails with 57014. Results that fit one
at a time give 53200.

**Cause.** `run_reads` runs up to 64 queries at once under one deadline, and sends nothing until all have ended.

**Fix.** A batch still runs in one round. If it exceeds the timeout or the memory, its queries run again one at a time at the same snapshot. The
timeout restarts with each result, and for the statement after the batch, which had shared it too.

While a batch waits for a lagging view, the queries before that read run a second time by themselves. An error of theirs ends the batch at once. Their
rows are kept, so that a timeout is reported for the query that lags, without a second wait.

| Rejected | Reason |
|---|---|
| Falling back after a fixed time | Under overload, every dashboard would become 20 rounds. |
| Sending the leading results early | The batch could no longer take a new snapshot if the lagging view is rebuilt. |

**Cost.** A query of a batch that exceeds the timeout by itself, other than by waiting for a lagging view, fails after twice the timeout.

**Tests.** `each_statement_of_a_string_has_its_own_timeout`, `results_that_fit_the_memory_one_at_a_time_are_sent`,
`a_query_does_not_wait_for_a_later_read_of_a_lagging_view`.
