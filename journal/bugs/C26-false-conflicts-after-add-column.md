# C26: false conflicts for 2 s after `ADD COLUMN`

**Found by** the tester of reports (`false_conflicts_after_add_column`).

**How it showed.** After an `ADD COLUMN` under load, every transaction that read the table by a filter got 40001 for 2 s, and a `COMMIT` hung as long.

**Cause.** The coordinator refused a transaction of several logs only by letting it expire, so its prepares stayed. Their rows lacked the new
column, and validation took such a row as a match of every filter.

**Fix.**

- The cut records the refusal, and the client aborts its prepares at once. That covers refusals after a drop or conflicting DDL too. The refusal is in
  the replicated state because an answer alone is not final: a resent decision could pass once its dependencies hold again.
- A short row matches unconditionally only if a filter reads a column that it lacks. The first change alone leaves the milliseconds until the abort arrives.

**Cost.** An optional field in the coordinators' commands and snapshot, and another outcome in the protocol.

**Tests.** `a_refused_transaction_is_decided_at_once_and_never_commits` in `crates/coordinator/src/tests/requests.rs`, and
`a_row_from_before_an_added_column_conflicts_only_with_filters_that_it_may_pass` in `crates/ingest/src/protocol/tests.rs`.
