# W33: some comparisons with `mz_now()` are not validated

**Found by** the independent tester of the core (`on_conflict_clock_parameter.py`, `returning_clock_comparison.py`).

**How it showed.** A lease was renewed, or a bid accepted, after another session had seen it expire.

| Form | Cause | Fix |
|---|---|---|
| `ON CONFLICT ... WHERE mz_now() < x + $1` | The bound was evaluated before its parameters were bound, and the error counted as NULL | It is bound first |
| `RETURNING` | Never inspected | Each returned row lowers the deadline |
| A query that fails, under a savepoint | Only successes were recorded | A data error is recorded too |
| `LIMIT`, `OFFSET` | Never inspected | 0A000 in a transaction that writes, like other conditions without known breakpoints |
| An argument of `EXECUTE` | Evaluated outside the transaction | 0A000. A retry runs the statement at another timestamp with the same arguments |

Recording a failed query has a trap: if the bound itself fails, the pending read would fail every later write, and `ROLLBACK TO` could not
recover. Such an error is ignored for a query that had failed.

**Cost.** Two forms are refused that no application should need.

**Tests.** `crates/tidemark/tests/time/clock_reads.rs`: two more entries of `READS`, and
`a_query_that_fails_only_while_an_auction_is_open_is_a_read_of_the_clock`.
