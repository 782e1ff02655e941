# K31: nothing limits a node's total memory

**Fixed. Found by** the design of journal/decisions/memory-accounts.md.

**How it shows.** Views that each fit their limit, or large tables, kill a worker under a memory cap.

**Cause.** Accounts limited a query, a frontend and a view's operators, and not their sum. Nothing limited a view's rows.

**Fix for views.** `--total-view-memory-limit-bytes` bounds their rows and state. The largest views stop when the sum passes it. A snapshot is computed
within the free bytes; otherwise each retry of a stopped view would allocate its full size again, and could stop another one.

**A wrong guess.** 80% of the memory was too high a default for small workers. With 20 views and limits of 200 and 1,600 MiB, resident memory peaked at
350 and 2,038 MiB. The default now leaves 256 MiB more, but at most half. With its values for 300 and 2,048 MiB, the peaks were 266 and 1,890 MiB.

**Cost.** A worker whose views fit its memory but not the default now stops one. Each step polls one more channel.

**Two races.** A check in the middle of a large view's step saw it smaller than a medium one, and stopped that. A step now counts once it has ended. The test
also ended with 1,300 rows of 20,000 bytes, which are allocated as 32 MB, above its limit. It passed only if its read preceded the next check, and now has 1,100.

**Fix for tables.** The leader of a log refuses writes other than deletions while its resident memory exceeds `--write-memory-limit-bytes`. It does not know
whether an upsert replaces a row, so updates are refused too. The fixes of C97, C98, C107 and C108 have changed the limit of views.

**Open at a32ec70.** A follower applies whatever its leader admits, and the default knows neither of other processes nor of a cap outside cgroups.
The sum of views is checked periodically, concurrent builds each get all free bytes, and a build counts its output rows by
their encoded size until it ends. The snapshots of inputs, replays and serving copies are outside the sum.

**Tests.** `a_view_past_the_total_limit_stops_while_the_others_serve` and `the_limit_is_the_least_of_the_machine_and_all_enclosing_cgroups`, which has no
real cgroup. For tables, `a_full_ingest_worker_refuses_insertions_and_accepts_deletions`. A worker with less memory than its peers is an expected failure in `tests/known_issues`: `tables_exceed_worker_memory.py`.

**A tester of the limit for tables** found that a restore failed under its source's limit, because a fast load doubles its rows as recent history. It now waits up to two
minutes for each refused commit (`a_commit_waits_a_bounded_time_for_a_worker_without_memory`). Deletions keep their rows as history too, and are never delayed: at a
limit of 375 MiB, small ones peaked at 431 MiB. That is open, and concerns small workers.

**Fixed** by [one pool per node](../decisions/memory-pool.md), which replaces the limits above and lists what it does not cover. The tests are
`resource_limits::node_totals`, and the simulator's `ScarceMemory` with the planted bug `leader-only-admission`, which replaces the script.
