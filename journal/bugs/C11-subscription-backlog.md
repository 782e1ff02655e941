# C11: a subscriber with a backlog gets 53200

**Found by** the independent tester of streams (`subscription_backlog_memory.py`, `fetch_all_exceeds_row_limit.py`).

**How it showed.** After a pause of 600 small updates, each with 2 MB of output, `FETCH` failed with 53200, and so did every resume.
With 50 updates, `FETCH ALL` returned 500,000 rows instead of about 100,000.

**Cause.** An advance is bounded by the size of its input. One step computed all its timestamps, and one call turned all events into rows.

**Fix.** A step starts no further timestamp once it has 4 MiB of output. It reports the next timestamp as its upper, and keeps the rest of
the advance, which is reserved and is stepped before the stream is read again. The rest stays with the dataflow, so a cancelled `FETCH`
loses nothing. Events become rows only until there are 100,000.

**Cost.** One job on the pool per 4 MiB of output. `FETCH ALL` of a larger backlog can need several calls.

**Tests.** `a_backlog_of_a_subscription_is_computed_in_parts` and `fetch_all_adds_no_timestamp_above_its_row_limit` (resource_limits).
