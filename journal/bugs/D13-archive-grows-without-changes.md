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

## The remainder: a snapshot for each change of the source

A tester of the fix found it. Each restart of an ingest worker added a snapshot to every view's archive, because the last source is only in memory. Since D11,
so did the switch from a peer's archive to the view's replica. The quota then deleted retained history.

Before it continues from another source, the copier now compares a checksum of that source's contents with one of its own files, and writes a snapshot only
if they differ. The checksum is the sum of each update's 64-bit hash times its diff, so neither side must consolidate. Storing the last source would have
left the other switches, and the restarts of compute workers.

Cost: a change of the source still reads one snapshot over the network, and now the local files too. Different contents are fetched twice.

Test: `another_source_adds_a_snapshot_only_if_its_contents_differ` in `dataplane/tests/protocols/archives.rs`.
