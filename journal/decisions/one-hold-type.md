# One hold type

## Problem

[layout.md](layout.md) counted 13 rules that extend or limit the history of a partition. Frontends reported four lists, the leader merged them
into five other fields, and each worker applied stream holds, old reads, a revocation floor and the exception for serving copies by hand.

## Decision

Every rule now produces a `Hold { collection, kind, timestamp }`, and `Retention::from_holds` is the only code that turns holds into readable times.
The owner and the expiry are not fields: they are those of the lease or the stream that carries the hold, and workers need neither.

| Count | Before | Now |
|---|--:|--:|
| Rules, by the method of layout.md | 13 | 14 |
| Representations of a held time | 12 | 2 |
| Functions that decide what a partition keeps | 6 | 3 |
| Reactions to too much history | 4 | 3 |

The counts are model-labelled. **The number of rules did not fall.** Old reads are gone, because a read hold now keeps the index too. The `archive`
hold and the disk quota are new.

- **Representations.** Before: the four fields of `HoldSummary`, the five of `Compaction`, stream holds, old reads and the cache's duration. Now: `Hold`, and the cache's duration.
- **Functions.** Before: `LeaseTable::build_compaction`, `RangeHolds`, `get_partition_since`, `build_retention`, `apply_revocations` and the cache's writer.
  Now: `from_holds`, the eviction floor in `build_retention`, and the cache's writer.
- **Reactions.** Before: revoke the oldest, throttle, pause, shorten a replay. Now: spill, revoke, truncate files.

## Revocation

It needs no state, because a store never revives a time: compacting once without a hold revokes it. The floor and its steps of a sixteenth are gone.

"The hold that frees the most" is not defined when snapshots share versions. Ranking by exclusive bytes never chooses any of 4,000 transactions
that see the same rows. Ranking by the bytes attributed to the latest snapshot frees them one per round of 100 ms. The worker therefore compares the
best single snapshot with the best prefix of the oldest ones, by bytes per revoked hold. A group in the middle still takes older ones with it.
