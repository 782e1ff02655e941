# D38: a drain ends, and a replica is ready, before that replica can recover from its disk

**Found by** the tester of the core.

**How it showed.** With `--log-replicas=1`, the successor of a drained worker was killed just after the drain. No checkpoint existed
anywhere, and the log's tables never answered again.

**Cause.** The coordinators had discarded the cuts below the old replica's checkpoint, while its log still had all entries. So Raft sent
no snapshot, and the successor loaded a temporary copy of the checkpoint. Neither the retirement nor `/readyz` waited for its own.
In a group of three, members that were emptied in turn could be in that state together.

**Fix.** A replica is recoverable if its checkpoint and log have every cut that the coordinators have discarded.

- A retirement ends only when a majority of the new members, and the successor if it runs, is recoverable. At first it waited
  for each member that runs, which caused C144.
- `/readyz` requires that too, and the entries that the peers had at the replica's start.
- The coordinators keep no cuts for a replica that is down or 10,000 cuts behind. One that had them in memory never noticed, and on an idle
  log stayed unrecoverable. Each replica now asks which cuts are discarded, and takes a checkpoint if it lacks them. This part was found by
  reading, and has no test of its own.

The rule for discarding needed no change: it counts only reported disks, of a majority before and after a replacement.

**Cost.** A drain and the readiness of an emptied worker take up to one checkpoint longer. Each replica sends one request to the coordinator
leader every 11 s, or every second while the metadata changes. One new field in a message.

**Tests.** `fencing/recoverable_replicas.rs`, which fails checkpoints through a preloaded library, and
`a_member_retires_only_after_its_successor_has_stored_the_discarded_cuts`.
