# Keeping plans across DDL

## Problem

Beside a loop of `CREATE` and `DROP` of one large view, the dashboards' p99 on `host` was 5 to 11 ms instead of 2.7, also in the seconds
without a burst of writes. The session threads used 0.65 cores more, part of it in the binder and the optimizer. A plan was valid for one
catalog, compared by address, so each DDL statement made them compile every statement again in front of other sessions' reads.

Reading the code showed a second cost. A prepared statement kept its first plan, so after any DDL each of its executions took the lock of
the shared statement to find the current one, for the rest of the session.

## Options

| Option | Verdict |
|---|---|
| Compile on another thread | Not built. The read that needs the plan still waits, and the CPU time stays. |
| Compare the old and the new catalog once, and invalidate by the difference | Not built. Each plan must keep its catalog alive, and 20,000 cached plans could each pin another one. |
| Invalidate by the identifiers of a plan's relations | Wrong: it misses a new relation that shadows a name, and a lost role membership. |
| Record the names that the binder looks up, with what they resolved to, and resolve them again | Chosen. The binder has no other way to the catalog, except one that gives up the record. |

Items are compared by address. A catalog that is decoded from a snapshot therefore invalidates everything, which costs only time.

## Result

`host`, 10 s per case, `9d0eb8f` and `a4417aa` alternating, with a host wait of at most 2 s.

| | Before | After |
|---|---|---|
| Dashboard p99 beside the loop, ms | 9.5, 7.0, 5.2 | 3.1, 3.5, 3.2 |
| Undisturbed | 3.8, 2.7, 2.8 | 2.5, 2.7, 2.7 |
| Frontend cores added by the loop | 0.7, 0.9, 0.7 | 0.2, 0.2, 0.3 |
| Frontend MiB added | 264 to 280 | 3 to 11 |

`a4417aa` also has the first half of `cost-per-view.md` and `oracle-rounds.md`. They move the undisturbed row, but cannot explain the last two.

Wrong guess: that the builds' four cores saturated the machine, and nothing could be done about it. They still use those cores.

The checker did not detect a mutant that kept a plan for as long as its relations existed. It does now (`fault-checker.md`).

## Huge pages

The fault checker traced 70 ms stalls behind 3 MiB transactions to the first write to fresh huge pages, which is slow on these VMs. With
`MIMALLOC_ALLOW_THP=0` its longest read gap was 25 and 16 ms instead of 79 and 51. In the runs above, the same setting cost compute
10 % more CPU time and raised the p99 to 2.8, 3.0, 2.8 ms undisturbed and 4.2, 3.9, 5.3 ms beside the loop. Huge pages stay on.
