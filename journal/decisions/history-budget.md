# Retained history above the budget

## Problem

`RETAIN HISTORY` is never revoked, and a compute worker had no other means to bound it. With a budget of 1 MB, a view
accepted 200 writes of 40 kB of history each, and a temporal view reached 30.7 MB without any write
(`tests/history_budget.rs`).

The same test on an ingest worker failed too, which I had not expected. Its throttle started only once nothing was left to
revoke. Any table with the default 10 s of history always has 100 ms more to revoke in the next round, so with default
settings the throttle did not start. The earlier test had one table and `--default-history=0s`. That throttle also
stopped every table of the log, and ignored the memory of followers.

## Options

Only the chosen ones were built.

| Question | Chosen | Rejected |
|---|---|---|
| Bound | Throttle writes | Moving the changelog to disk needs a second read path, and a throttle anyway for a full disk. |
| Trigger | The bytes that cannot be revoked exceed the budget | "Revocation is exhausted" depends on unrelated holds, as above. |
| Whom | Partitions above an equal share of a quarter of the budget, which bounds the total at 1.25 budgets | All retained collections of the worker: that stops unrelated tables. Only the largest: the others then grow to its size, one after another. |
| Where a write waits | In the frontend, before it is submitted | In the log's sequencer. Waiting writes count against `--max-queued-write-bytes`, so a throttled feed would make unrelated tables of log 0 fail with 53000. |
| Transport | A map in the metadata, empty in normal operation | A volatile feed message releases the writes during each coordinator failover. |
| Growth without writes | Pause the view at twice the budget | Dropping its oldest history breaks the contract. Stopping it with an error makes the history unreadable too. |

Ingest and compute workers now share this one mechanism, and the sequencer's throttle is gone.

## Details that the first design missed

- A paused view resumes with one advance that covers the whole pause, and would emit all of it before the next
  measurement. Advances are now split 250 ms after the next temporal change.
- A rebuilt view replays its whole retention period, including the part that the pause had prevented, and would exhaust
  the memory on every restart. The replay keeps the newest part that fits in 1.5 budgets. This is the one case in which
  retained history is unreadable.
- Views without a temporal filter never pause. One large transaction can take them past twice the budget, but they cannot
  grow further, and a pause would block their reads for the whole retention period.
