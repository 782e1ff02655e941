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
