# The HTTP port, readiness and the web page

## Authentication

The problem: one port serves probes, Prometheus and people, and is needed most when the coordinators are down.

| Option | Result |
|---|---|
| SQL roles for everything | Rejected. A node that has not registered has no catalog, so `/metrics` would be closed during a restart without a quorum. |
| The page logs in to its own SQL port | Rejected. A new session needs the oracle, and each poll would cost a TLS and a SCRAM handshake. |
| A token for `/metrics`, the frontend's verifiers for the page, nothing for `/readyz` | Chosen. |

## Readiness

The first version called an ingest worker ready when the coordinator listed none of its partitions as hydrating or
lagging. The quorum override test disproved that: a restarted worker whose replicas all waited for a dead peer answered
200. A rolling restart that trusted it would have stopped the next replica too. Readiness now asks the worker's own log
replicas. For the same reason a coordinator probes its own oracle service.

A lagging view does not make a worker unready. Otherwise a view that waits for another worker would block every rolling
restart.

## 450 views on one screen

One row per view, as in a table or a Gantt chart, needs several screens. The page gives each collection a bar about 3
pixels wide and a 12-pixel square, and draws edges only for a lag or a selection. In the first screenshot, a paused
worker gave 68 lagging collections, which the table of causes reduced to one row. That screenshot also showed two mistakes:

- In creation order the paused worker's views alternated with those of its neighbour. Both charts now sort by worker.
- The list of oldest holds began with subscriptions, which hold 60 s by design, and the open transaction was out of
  sight. It now lists the oldest of each kind.

## Found by running the documented deployment

The steps of docs/operations/deploying.md were run in network namespaces with a real Prometheus, with one machine replaced under
its DNS name while the history checker ran: no violation, and a longest write gap of 1.6 s.

- The default cluster was named `default`, a reserved word, so `IN CLUSTER default` was a syntax error. It is now `main`.
- Found by reading, before that run: a tool listens on loopback and also dialed from it, so it could reach no other machine.

## Ports of a local cluster

`tidemark up` used to probe a random port and release it before the node bound it. An HTTP port per node would have raised
that from 5 to 17 ports per cluster, with many clusters starting at once in the tests. It now binds port 0 with
`SO_REUSEADDR` and keeps the socket without listening, so the kernel gives the port to no one else and the node can still
listen on it.

## The cost of TLS

Three alternating runs each (450 views, 2,000 reads/s) on the shared development machine were inconclusive. The load
average moved from 30 to 120 meanwhile. The median dashboard latency was 7.2, 3.0 and 46.6 ms without TLS, and 1.0, 565
and 1,786 ms with it. No answer was wrong. `benchmarks/tls_cost.sh` repeats the comparison and needs a quiet machine.
