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
timestamp expires after 10 s, so slower steps add up by 256 MiB per 10 s. Two views whose snapshots never end keep both slots, and then block
rebuilds with more than 128 MiB of input that miss the budget.

**Cost.** A restart with more than 256 MiB of snapshots scans once per view for the rest, three views at a time. A bulk write reaches many filtered views
later, because the bound counts its size before the filter. A large timestamp takes one more round trip. The stream protocol has two new messages.

**Tests.** `memory::views::a_restart_holds_the_snapshots_of_a_few_views_at_a_time` and
`a_bulk_write_is_copied_for_a_few_views_at_a_time` in `resource_limits`.
