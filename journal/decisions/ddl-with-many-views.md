# DDL with 10,000 views

## Problem

The targets are 50 DDL statements/s with 10,000 views, a restart within 30 s, and 0.1 cores for an idle default cluster. `benchmarks/many_views.py`, one run under `perf`
on four cores of a machine with a load average of 90, without LTO:

| Views | Idle cores | DDL statements/s | Restart |
|--:|--:|--:|--:|
| 0 | 0.35 | 83 | |
| 10,000 | 0.57 | 6 | 14 s |

**Only the restart meets its target.**

## Causes

| Where | Work per statement for every view |
|---|---|
| Every node | A deep copy of `Metadata::layouts`, and later its release: over a quarter of an ingest worker's main threads |
| The leader | `review_layouts` and `place_views`, with the costs of all ranges |
| Compute workers | `resolve_inputs` of each stream, `may_sleep` of each idle view, `update_indexes` of each replica, and `apply_metadata` |

The idle cluster spends 43 % in the kernel, and half of its samples are on the coordinators' and Raft's threads. It cuts every 40 ms.

## Change

The layouts are a persistent map, as the catalog's items are. Its gain was not measured, and it removes only the first row.

## Next steps

- Both maps can now list their differences cheaply. Workers should review only the collections in that difference.
- The leader needs the workers' loads as running sums, so that placing one view visits no other.
- A longer `--idle-tick` is the likely way to 0.1 cores. It delays temporal filters and progress rows, so it should apply only while neither exists.
