# D13: an archive gains a snapshot every 30 s

## How it showed

The tester of streams found it. After `SET (RETAIN HISTORY ...)` or a restore, each copy of an unchanged view grew by the view's size every 30 s, until the
quota deleted retained history.

## Cause

Each comparison asks for the times before the archive's start. It accepted a span that starts exactly at that start, copied its snapshot again, and recorded
that source as the last one. The next copy from the view then looked like one from another process, which needs a new snapshot.

## Fix

A span must start before the interval that follows the gap. Copies into a gap have their own position, so a real one costs the end of the archive no snapshot.

## What else was considered

The end of a gap cannot simply be lowered by one: the changes at the next interval's first time are what joins two intervals.

## Cost

None.

## Test

`comparisons_of_an_archive_that_starts_after_its_since_add_no_snapshot` in `dataplane/tests/protocols/archives.rs`.
