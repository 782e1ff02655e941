# D16: an archive above the history budget is never copied

## How it showed

The tester of streams found it. A worker with an empty disk failed with 53200 at every attempt to copy a view of 1.15 GB, and archived nothing more of it.

## Cause

The source summed the snapshot and its changes in a hash table, under the memory limit of queries. The failed comparison was also repeated before any new time
was copied.

## Fix

`OpenSnapshot` streams the files as one unconsolidated snapshot when they exceed 32 MiB. Every read sums a snapshot's rows anyway, so the format is unchanged.
The same holds for a replica's rows with its spilled changes undone. Backups use the same request. After a failed comparison, a copy that has an upper still
follows the new times.

## What else was considered

Copying the peer's own snapshot file with the changes after it would overlap local changes from another process, which a view's archive must not mix.
Several passes over hash ranges would consolidate within a bound, but read the files a quadratic number of times. An empty copy does not skip to the present
after a failure, because its upper would release the `archive` hold on times that it lacks.

## Cost

Such a snapshot has up to three times the size of the rows, until it expires. One new request in protocol version 3.

## Test

`a_large_snapshot_is_served_without_the_memory_of_reads` in `dataplane/src/history/tests.rs`.

## A regression: the unconsolidated snapshot exceeded half of the quota

A tester of the fix found it. A view of 30 MB with one expired bulk update was sent as a file of 85 MB, which a quota of 150 MB refused: a drain never ended,
and a backup could not be restored.

The threshold of 32 MiB is gone. The source consolidates within the memory limit of reads, and streams only a plain snapshot file or after 53200. A copied
file with retractions may take the whole quota, as the files of its source did.

Cost: the attempt can fill the memory of reads, so other reads of history on that worker can get 53200 meanwhile, as in the released version.

Tests: `a_copied_snapshot_omits_the_expired_changes` and `an_unconsolidated_snapshot_may_take_the_whole_quota` in `dataplane/tests/protocols/archives.rs`.
