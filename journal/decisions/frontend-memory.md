# A limit on the memory of a whole frontend

## Problem

Each query could use 1 GiB, and nothing limited their sum. 48 sessions that each kept a cursor or a subscription on a table
of 400,000 rows of 200 bytes took a frontend to a peak resident size of 5.4 GB.

## Options

| Option | Verdict |
|---|---|
| Refuse statements above a resident size | The allocator returns memory late, so refusals would outlast their cause. Not built. |
| Count in the global allocator | Exact, but costs every allocation, and still needs a check at each point of growth. Not built. |
| Admit a fixed number of large queries | Their size is unknown in advance, and an idle cursor would keep its slot. Not built. |
| Wait for memory instead of failing | Two statements that each hold half would wait for each other. Not built. |
| Reservations in one pool, owned by whatever holds the rows | Chosen |

The pool is a static, because the limit is a property of the process and the holders are in five crates. Sizes up to
16 KiB are not counted, so a lookup performs no operation on shared memory.

The executor's own account was not enough. Rows also wait in a peek's mailbox, in a stream's snapshot, in a cursor, in a
`COPY`, in a transaction's buffer and in a throttled commit, and each of those can last as long as a client or a worker is slow.

## Measurements

The same 48 sessions, started 250 ms apart, in the dev profile:

| Limit | Accepted | Refused with 53200 | Peak resident size |
|---|--:|--:|--:|
| None | 48 | 0 | 5.41 GB |
| 1 GiB, two runs | 10, 10 | 38, 38 | 1.34, 1.46 GB |

The excess over the limit is why `docs/reference/limits.md` asks for twice as much memory. The cost per lookup was not measured.
