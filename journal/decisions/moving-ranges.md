# Moving ranges, hot keys and subscribers of serving copies

Unless a figure is given, the alternatives were rejected by argument.

## Moves

Ranges were `index` of `count`, so any change of workers renamed and rebuilt every partition of a lane, and that lane answered nothing meanwhile.

| Option | Why not |
|---|---|
| Many fixed slots that move whole | Each slot is a partition of every copy. 16 slots and 450 views are 7,200 streams per lane, each with a cost per cut. |
| New equal ranges, built beside the old | Online, but it still loads the whole lane. It remains as the remedy for fragmentation. |
| **Arbitrary bounds, and moves until the shares are within a tolerance** | Chosen |

| Workers of a lane | Hashes that are loaded |
|---|--:|
| 2 to 1, 3 to 2, 4 to 3, 8 to 7 | 50, 33, 25, 12 % |
| 4 to 5, 8 to 9, 16 to 17 | 25, 12, 6 % |

A worker that gives up a part of a range reloads the part that it keeps, because a partition's identifier names its range. Going from one worker to two, or from two to three, therefore
still loads everything, online. Shrinking a partition in place would avoid that.

## Hot keys

| Option | Why not |
|---|---|
| Copy a hot key's narrow range to every worker | It divides the load only by the number of workers, costs a scan of every collection, and follows a drifting key by seconds. |
| Reuse recent replies in the frontend | An older reply often ends before the next timestamp, which costs a second round trip. |
| **Share the requests that are in flight** | Chosen. A reply is valid for an interval, whoever asked, so it needs no new rule for safety. |

Sharing starts with the third concurrent lookup, so that chance meetings keep their own request. With the worker paused, 20 sessions send it 2 lookups. The bound is two lookups
per view, frontend and round trip. That is above the reference load, so it protects a worker and balances nothing: there, the workers of the range with the hottest key used 1.6 times the CPU time of
the others. Ranges are balanced by their width, not by their load.

## Subscribers

Treating a copy as one more replica inside the stream client fails for whole views, whose ranges change, and for partitioned tables, where one copy replaces many sources. So the
subscription reopens its stream at its upper with other sources. It always starts on the collection, which keeps scans and old history off the serving workers.

A stall is measured by the published timestamp, not by a timer: a `FETCH` with a short timeout would restart a timer forever.

Each range repeats the errors of its collection, so a subscription takes them from the first range only. Errors of its own expressions would be lost that way, so such a subscription
does not span ranges.

## A planted bug that took three faults

`skipped-plan-version-check` needs a write that starts after DDL is acknowledged and before its frontend hears of it.

| Fault | Detected in 24 s |
|---|---|
| The leader's messages 150 ms late | No. Probably the oracle's other registers reveal the new version, and the write then asks. |
| All coordinators' messages 40 ms late | No. Probably the acknowledgment takes longer than that on a busy machine. |
| Those messages held back until the write has started | Within 1 s |

Pipelined Raft appends and the shorter gap between cuts have no model and no planted bug. Every fault run uses them.
