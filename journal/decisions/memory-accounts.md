# Memory accounts

## Problem

Each structure estimated its size beside its allocations. The store counted 144 of the 201 bytes of a row, and nothing for freed pages.
Transactions that stayed alive took 13.8 GiB under a budget of 2 GiB. Nothing could say who owned a node's memory.

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| Correct the estimates | Each new container needs one, and aggregates paid for theirs on every update. |
| Containers with an allocator parameter | Unstable in Rust 1.95, and `Bytes`, `Arc` and Tokio have none. |
| Add a thread's net allocations to an account when a scope ends | A batch that one scope allocates and another frees makes both drift for ever, and a drifting account fails a healthy view. |
| One mimalloc heap per account | Each heap has its own pages per thread and size class. That is too much for 10,000 views. |
| Four bytes after each allocation that name its account | Exact wherever the block is freed. |

The tag pushes a request of exactly a size class into the next one, up to 25 % more. The store's pages are therefore four bytes short of a
power of two. An account is charged the rounded size, since rounding alone is about a tenth of the memory.

A log's cached entries are slices of received messages, so no scope of the log allocates them. Their length is moved from the buffers
to the log's account, which keeps the total exact. The changelog copies its batches instead, because a slice can keep 16 times its size.

## Memory that did not return

One million rows of 208 bytes in a table and a join, of which all but 1,000 were then deleted. Anonymous resident MiB 15 s later, one run each:

| Allocator setting | Ingest, loaded (289 accounted) | Compute, loaded (541 accounted) | Ingest, deleted | Compute, deleted |
|---|--:|--:|--:|--:|
| Default: huge pages, returned whole | 344 | 595 | 216 | 371 |
| **Huge pages, returned in parts** | 321 | 577 | 145 | 97 |
| No huge pages | 294 | 554 | 112 | 83 |
| No huge pages, and threads keep no full pages | 294 | 555 | 110 | 81 |

Without huge pages a change of a large table cost 348 ns instead of 260 and a lookup 858 instead of 732, run side by side on a busy machine.
They stay on.

Wrong guess: that idle threads keep the freed pages. The last row shows that they do not. The compute worker's remainder is consistent
with one page of 64 KiB for each surviving row of the join.

The accounts showed 97 MiB of `buffer` on the idle ingest worker. Send buffers shrank only on a connection without traffic, and a stream
reports progress with every cut. They now shrink when they are four times the largest write since the last heartbeat.

## Not built

A limit on a node's total. The accounts can name the largest consumer, but each role needs its own way to shed or refuse it.
