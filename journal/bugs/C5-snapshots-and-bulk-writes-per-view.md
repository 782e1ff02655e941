# C5: a restart or one bulk write needs a copy of the input for every view

**Found by** the tester of load and memory (`rebuild_buffers_all_snapshots.py`, `bulk_write_is_copied_per_view.py`).

**Symptom.** A compute worker with 60 small views went from 51 MiB to 3.4 GiB at a restart, and under a cap died at each start. One `INSERT`
of 60 MB under 60 views did the same to all ingest workers.

**Cause.** A view asked for admission only after it had received its whole snapshot, and a shared scan sends all snapshots together. A message
of a stream has whole timestamps, and a catch-up pass built that of every waiting stream before it sent one.

**Fix of snapshots.** The snapshots of a worker share 256 MiB, from their first chunk until they are computed. One that does not fit is discarded,
and starts again with one of two slots without a limit. It asks for a slot only once its inputs are readable, and gives it up if they stop being so.
Replays of history have a second budget of the same kind.

**Fix of bulk writes.** A timestamp above 1 MiB gets a pass of its own, and its copies for one connection share 128 MiB until they are sent. The
fan-out leaves an advance to those passes if its copies could exceed that.

**Wrong guess.** That passed the script, but only because the source was slower than the views. With 12 partitions, each view kept its first
messages until its last arrived, and the compute worker took 6 GiB. A source now announces a large timestamp, and a view admits it from all its
sources at once, within 256 MiB per worker. The same run takes 590 MiB.

**Rejected.** Withholding credit from a snapshot stops the others of its scan, including the admitted ones. Admitting every snapshot before it opens loses
the shared scans of hundreds of small views, because no size is known then. A slot that expires bounds no memory.

**Still open.** Each source of each view still has its window of 1 MiB and one message of up to 1 MiB, or of the fan-out. A view's share of a large
timestamp expires after 10 s, so slower steps add up by 256 MiB per 10 s.

**Cost.** A restart with more than 256 MiB of snapshots scans once per view for the rest, three views at a time. A bulk write reaches many filtered views
later, because the bound counts its size before the filter. A large timestamp takes one more round trip. The stream protocol has two new messages.

**Tests.** `memory::views::a_restart_holds_the_snapshots_of_a_few_views_at_a_time` and
`a_bulk_write_is_copied_for_a_few_views_at_a_time` in `resource_limits`.

## Regressions that a tester of the fix found

The "Cost" above had no figures, and both parts were outages for the main workload of hundreds of filtered views.

| Case | 0efc66b | First fix | Now |
|---|---|---|---|
| A read after one `INSERT` of 100 MB under 450 filtered views | 1.15 s | 56 s, or 72000 after 60 s | 0.44 s |
| A start with 450 views of 4 MB each of a table of 1.8 GB | 6 s | over 130 s | 15 s |

These are single runs of debug builds on a shared machine.

- A large timestamp was charged before the filter, so the views took turns, each with its own pass over all rows. A first shared pass now
  sends the copies of up to 1 MiB and only measures the others, which are then admitted by that size. It takes the input in parts of 256 KiB,
  because one step builds the outputs of all streams. Changes on disk are still charged before the filter.
  Test: `a_large_timestamp_is_admitted_by_its_size_after_the_filter` (dataplane).
- Discarded snapshots retried one at a time, so none shared a scan. They now retry 64, then 16, 4 and 1 at a time. Only the tester's script
  shows this: whether retries share a scan depends on timing, and the table must be large.
- With 16 lagging views in the budget, a cheap view of another table waited 5.9 s for a bulk write. The tester's script passes since the first
  change. I expected it to remain for views without a selective filter, but two such variants of the script did not show it.

## Large timestamps in chunks

The announcement, the admission and the measuring pass are gone: journal/decisions/work-classes.md. The consumer's budget remains, and so do the tests in
`resource_limits`, with their limits. `a_large_timestamp_is_sent_in_chunks_within_the_credit` replaces the test of the announcement.

## Endless snapshots

Two views whose snapshots never ended kept both slots, and blocked every rebuild above the budget.

**Fix.** The slot of a snapshot that has been computed for 10 s expires while the node uses at most half of its limit. The pool now bounds the memory that an expiring slot did not.

**Cost.** A snapshot above half of the limit can get 53200 and a retry, where it would have waited for two slow ones.

**Test.** `endless_snapshots_in_all_slots_do_not_block_another_one` (`resource_limits/memory/views.rs`).

**What remains.** Two slow scans keep the slots of their size class in the same way, until their statements end. An expiry was not added: the scans behind them are bounded only by the pool, which fails
them after 5 s instead of queuing them.

**Expected failure.** `tests/known_issues/slow_scans_block_other_scans.py`.
