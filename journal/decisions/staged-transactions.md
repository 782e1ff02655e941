# Transactions of any size

## Problem

A transaction could write 200 MiB, and `COPY` kept up to 256 MiB of input and the same again of rows in memory. A source's snapshot and an upstream
transaction have no such limit, and must still appear at one timestamp.

## Options

| Question | Chosen | Rejected, and why |
|---|---|---|
| When do chunks go to the logs? | At the commit, from temporary files | During the statement saves one pass over the files. But savepoints, reads of own writes and the retry after a conflict would each need a protocol, and a slow client would hold a snapshot and the workers' memory. |
| How does the buffer leave memory? | Explicit extents | Mapping the file would have changed no reader of the buffer, but mapped pages count as resident and the simulator has no `mmap`. |
| Where does a replica keep chunks? | In memory and in checkpoints | The proposal was a disk quota. Tables are in memory, so the rows need that memory a moment later anyway, and on disk the admission would not see them: the commit would kill all three replicas. Change it when tables move to disk. |
| Repeated keys within one `COPY` | 256 hash buckets in a file | In the leader, a collision of 64-bit hashes would be a wrong 23505. |
| Concurrent inserts of the same keys | The leader validates each chunk, and then watches the hashes of its keys | Validating at the commit stalls the log for O(n). Counting the partition as read never commits beside a feed, or beside a second `COPY`. Locking the table times its writers out. |
| A change of leader | The stage survives, and is sent again only if a partition that it read has changed | Binding it to a term is simpler, but a long load would restart with every takeover. |
| A dead frontend | A lease on the timeline | A release record could overtake a prepared commit, which would then fail on every replica. |

A log applied one bulk write at a time, so a 10 GB load would have stopped the large writes of every other table. They now overlap. Unlimited overlap could
prevent checkpoints forever, so new ones start only while the first of a period is still running.

## Wrong guesses

- "The leader may forget a stage's keys after any answer but `Aborted`." `CatalogChanged` is retried too. The retry then looked like a change of leader, was
  staged again with the same old catalog version, and failed after 8 rounds. The random seeds missed it; the control run of a planted bug, with a buffer of 32 bytes, found it.
- "A block of `COPY` input may end after any complete record." `\.` means something else at the end of the input, also after a bare carriage return. Every
  decoder test now also runs in blocks of 1, 3 and 7 bytes.
