# C3: idle subscription cursors kill a frontend

**Found by** the tester of load and memory (`stalled_subscribers_kill_frontend.py`).

**Symptom.** 400 idle cursors on a table of 12 partitions took a frontend from 65 MiB to 3 GiB in 6 s, with `--max-memory-bytes` of 1 GiB.

**Cause.** The client of update streams buffers 1 MiB per source and subscriber. A subscription reserved its input only once a `FETCH` took it.

**Fix.** A stream reserves each message before it buffers it. A message that the reader is not waiting for may fill the pool only to 7/16. Past
that the client discards it and closes that source, and opens it again at its frontier once the reader waits for it. A message that the reader
waits for may use the whole pool, and otherwise ends the subscription with 53200.

**Rejected.** Ending a subscription whenever its reservation fails lets the idle ones fill the pool first, so that the errors go to queries and
to subscribers that read. Withholding credit is too late, because every source has its window from the start.

**Still open.** The first 32 KiB of a source's backlog share the receive buffers, and can keep up to 32 times their size allocated.

**Cost.** While the pool is that full, a subscriber with a backlog reopens its sources, which adds a few tens of milliseconds each time.
A closed source has only the subscription's hold.

**Test.** `memory::sessions::idle_subscribers_leave_memory_to_others_and_lose_no_change` in `resource_limits`.
