# D14: replays of stacked views deadlock

## How it showed

The tester of streams found it. After a plain drain, the subscribers of 12 views over one view got 72000, and the new worker had finished no replay.
With `RETAIN HISTORY` the deadlock never ended, and the archives stopped.

## Cause

A replay took one of two slots after its first advance, on the assumption that its inputs then keep their history. But the input's replica can leave.
Its successor on the same worker then queued for a slot behind the replays that waited for it.

## Fix

An attempt whose inputs are silent for 1 s stores what it has, drops its dataflow and its slot, and starts again from there. It asks for a slot only after
a first advance, so the holder of a slot never waits for long. The timeout is at least the duration of the snapshot, and doubles while attempts compute nothing.

## What else was considered

Slots by depth in the graph of views need no timeout. But replays that wait for a worker that is down would still block unrelated ones.
Taking the slot before opening the streams makes each consumer occupy it for one timeout before its input gets a turn.

## Cost

One more snapshot for each stall.

## Test

`replays_whose_input_has_stopped_do_not_block_another_one` in `tidemark/tests/history/replays.rs`.
Its first version started the unrelated replay with `SET (RETAIN HISTORY ...)`, and sometimes hung under load. Times before that statement are not promised,
and an archive that starts before the view has seen its hold probably ends the need for them. The test now uses a `subscription` hold, which stays.
That version passed without the stall timeout too: a read of the unrelated view took a hold, which replayed it early. Without that read, the test hangs if the timeout is disabled.
