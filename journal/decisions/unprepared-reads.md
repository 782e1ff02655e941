# Unprepared reads

## Problem

`--mix operations` had five times the dashboard p99 of `rollups` on one machine. A fifth of its transactions use the unnamed statement with literal keys.
The known cause was a second round trip: `Parse` asked the oracle before any lookup was sent. A profile showed a larger one. Only simple queries
replaced their literals with parameters, so each unnamed 30-way join was parsed, bound and optimized on its session thread, in front of other sessions.

## Options for the round trip

| Option | Result |
|---|---|
| Answer `Parse` from the local catalog, and fail later if it was outdated | Rejected. `SELECT *` after an acknowledged `ADD COLUMN` would get "cached plan must not change result type". |
| The same, but keep the messages and replay them | Not built. Every message with an effect would first have to confirm the catalog, and a mistake there is a wrong answer. |
| **Read the buffered messages ahead, only to prefetch** | Built. They are decoded twice, and then handled exactly as before. |

## Measurements

1,500 reads/s of the operations mix on one frontend, on a machine with other load. Samples at 2 kHz over 6 s:

| | b22c3a9 | f23aef8 |
|---|--:|--:|
| Session threads | 14,324 | 5,607 |
| Of those, in the allocator | 2,122 | 278 |
| In the `sql` crate | 750 | 0 |

The machine's load differed between the two, and other roles also used half the CPU time in the second run, so only the shares are comparable. The shared plans
and the saved round trip were not timed apart. `copy-selection.md` has the latencies of all changes together.

## Lists

A worker stopped adding versions to a prefetch at 1 KiB. A list of 50 rows exceeds that, and for a secondary index a version ended at the next change
of any key. So a list's reply covered only the timestamp that the frontend knew already. Equal versions are now stored once, and the limit is 8 KiB. This was found by reading,
and its gain was not measured.

## Keyed subscriptions

The worker derives the keys of a snapshot from the stream's filter, so the protocol is unchanged and filtered views gain too. Without `PROGRESS`, the snapshot also no longer
waits for the next publication, which takes up to 40 ms on an idle cluster. 800 subscribers cost 0.6 s of CPU time; `docs/benchmarks.md` has the latencies.

A join on another column than the filter's still reads its other input whole. Following only the joined keys would need a filter that changes with every new key, and an
index of such filters on the worker. It was not built.
