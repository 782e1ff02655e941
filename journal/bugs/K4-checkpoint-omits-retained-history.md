# K4: a checkpoint on a nearly full disk omits retained history

## How it showed

It was a known limit, which a tester reproduced. With 40 MiB free on each ingest worker, a retained table received 60 updates of 1 MB. All 60 times were
readable. After a restart of the three workers, 52 gave 72000.

## Cause

No history file may use the logs' reserve, so the changes stayed in memory and in the log. A checkpoint kept only as many as fit half of the spare space, and the
log was then truncated. That rule had been chosen to keep writes running.

## Fix

A checkpoint never omits changes under an `archive` hold, nor any before the holds are known. The disk then fills up and the log refuses writes, as for any
other data that does not fit.

## What else was considered

Failing `/readyz` after an omission would protect a rolling restart, but not a loss of power. No fix can accept all 60 updates: their 120 MB of changes do not
fit 40 MiB. The original reproduction therefore now stops at a refused update. A variant that accepts the refusal loses no time.

## Changes that wait for a file

A worker also dropped retained changes from memory once more than 512 MiB waited for a file. At that size, a log's leader now refuses with 53100 the writes to tables
that retained history depends on, and changes under an `archive` hold are dropped only at twice the size. That second bound protects the memory of a follower, whose
leader has the changes, and of a compute worker, which cannot refuse writes. A view whose own changes fit neither its archive nor its worker's disk can therefore still get a gap.

Test: `writes_are_refused_before_retained_changes_that_fit_no_file_are_dropped` (history).

## Cost

On disks that are nearly full, retained history now stops writes until space is freed.

## Test

`a_checkpoint_without_space_keeps_the_changes_that_an_archive_lacks` in `ingest/src/checkpoint/tests.rs`.

## A view's changes

A compute worker cannot refuse writes, but its views can wait. At the first bound, a view under an `archive` hold with more than 4 MiB of changes now takes no further
step, also within an advance. Its inputs keep their changes, and refuse writes in turn. It continues once a disk has space or the retention is reset.

Replaying the dropped changes later was rejected: a replay needs the worker's own disk, which is the one that is full.

Cost: such a view lags, so its strict reads wait. Still open: a view that is rebuilt meanwhile gives up the times that it cannot write for 10 minutes, and one timestamp with
more than 512 MiB of output can pass the second bound.

Test: `a_view_waits_before_retained_changes_that_fit_no_file_are_dropped` (history).

## The last bounds

The second bound and the timeout of a replay are gone: see [the decision](../decisions/retained-history-waits.md). Writes are now refused before the checkpoints
fill the disk, so other tables stay writable.

Test: `changes_under_an_archive_hold_are_never_revoked` in `dataplane/src/host/eviction.rs`, and `a_replay_waits_for_a_disk_that_refuses_its_files` (history).

**Expected failure.** `tests/known_issues/stopped_view_withholds_archive.py`. A backup fails while a retained view is stopped at its memory limit.
