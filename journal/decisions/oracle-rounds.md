# When an oracle round starts

## Problem

One `SELECT` reached 1.1 to 1.3 times PostgreSQL's transactions per CPU-second, against a target of 1.5. With 64 clients on 2 CPUs, the
coordinators' network threads had 16 % of all samples, and `sendto` on the session thread 38 %.

The first caller closed a round, but the connection's task wrote it only after every other ready session had run. Those sessions arrived
before the request was sent and could have shared it. Instead they waited for the next round.

## Options

`benchmarks/compare_postgres.py --server-cpus 2 --clients 64 --seconds 2 --scripts select`, all builds alternating, on a loaded machine.

| Option | Transactions per CPU-second | Median against PostgreSQL's |
|---|---|--:|
| The first caller starts the round | 11,662, 23,965, 20,693 | 0.96 |
| A task starts and writes it, behind the ready sessions | 16,874, 28,837, 29,459 | 1.34 |
| **The same after one more poll of the sockets** | 29,769, 35,320, 36,369 | 1.64 |
| The same after two more polls | 26,674, 30,213, 34,549 | 1.40 |

A poll costs an idle thread one `epoll_wait` that does not block. A timer would gather more callers, but delay a lone one. Leases would remove
the round, and make a promise depend on clocks.

With the first half of `cost-per-view.md`, it took the dashboards' p99 on `host` at 32,000 reads/s from 8.6, 19.7 and 8.6 ms to 6.6, 5.5 and 6.7 ms,
alternating on a quiet host. The two were not measured apart there.
