# Limits that failed only over time

Four clusters ran for 40 minutes with leaks, churn and kills. Each fault below was a limit on the wrong quantity. The tests are
`cargo test --test resource_limits` and `cargo test -p tidemark-store --test errors`. Options without numbers were rejected by
reasoning and not built.

## Descriptors of segments

Every restart begins a segment, and the index kept each segment open. With 64 partitions and 1,024 descriptors the 16th restart failed.

- Appending to the last segment after a restart would end the rule that recovered segments never change, on which the hard-linked
  copies of discarded logs rely. It would also leave one descriptor per 32 MiB of log.
- Chosen: a read opens its segment. That created a race with deletion, which the open descriptor had hidden, so a segment is now deleted
  only when no reader shares it. It also made reads depend on a free descriptor, so they wait for one.

## Full disks

A log shrinks only after a checkpoint, which was due after 64 MiB whatever the disk's size. Four things blocked recovery:

1. Nothing left space for the checkpoint. Logs now stop at a reserve, and request a checkpoint once they have half of the rest.
2. Checkpoints started only when a cut was applied, and a stalled replica applies none. A timer starts them too.
3. The entries below a checkpoint were purged by Raft, which waits for its vote to be written. They are now purged without it.
4. The open segment cannot be deleted. Segments shrink with the free space, and the writer closes a full one before it stalls.

Two mistakes in the first draft: a checkpoint in progress counted against the logs as well as against the reserve, which would have
stalled writes at the documented disk size; and a checkpoint that is large only through ten seconds of history was never rewritten.

A preallocated file would protect the reserve from other programs too, but doubles the space of every checkpoint permanently. Deleting
the log before the checkpoint exists is unsafe, because equal disks of three replicas fill at the same time.

## The log index

290 upserts/s grew a worker by 244 MiB/h: 245 bytes per entry, under a cache limit of 32 MiB for each log. Slots now take 56 bytes,
bodies are in a queue of their own, and the limits on old bodies and on entry counts are per node. An equal share of one cache for all
entries was rejected: with 17 logs it is below `--max-uncut-bytes`, so a bulk load would read its own entries back from disk.

## Checkpoints for cuts

The coordinators keep a log's cuts until its checkpoint, so 20,000 cuts forced one: 200 MB for 2.5 MB of log. Scaling that number by the
checkpoint's size alone would let 16 logs of 100 MB keep five times as many cuts, which every coordinator snapshot encodes. The logs
now share a budget of 250,000, which is less than 16 busy logs kept before. One busy log of 200 MB is rewritten a tenth as often. Many
busy logs gain nothing; that needs replicas that store their cuts themselves, or incremental checkpoints.

## Plans

Plans were weighed by their text. A walk over the plan types would have to follow every new operator and constant, and the serialized
relation omits the lowered program. A per-thread counter in the allocator measures what compiling retains, for one thread-local
addition per call. On a busy machine, a loop of allocations took 3.8 to 6.5 ns each without it and 4.1 to 6.6 ns with it.
1,500 distinct queries of a view with 500 columns now grow a frontend by 150 MiB under a limit of 128 MiB. Programs
that are lowered on first use, for a transaction's own writes or for clock bounds, are not counted.

## Errors under a held snapshot

The history of a view's errors was compacted only to the oldest snapshot, and each read summed the rest. It is now compacted to the
index's since, and each snapshot keeps one net difference, which only reads at or before that snapshot sum.
