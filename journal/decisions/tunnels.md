# Tunnels around a broken link

## Problem

Nodes that all reach the coordinators count as up, so nothing moved when a view was cut off from all replicas of an input, or when no replica of a log was
reachable from all frontends. Clients waited for as long as that lasted (K20).

## Options

The alternatives were rejected by argument.

| Question | Chosen | Rejected |
|---|---|---|
| Where is it fixed? | In the transport, for all services between frontends and workers | Moving the view, which needs reports of unreachable inputs, a worker in the same cluster that reaches them, and a hydration. Followers that forward writes, which adds a path to the commit protocol and leaves reads stalled |
| What does the third node do? | It passes on the hello and copies bytes | Forwarding typed messages. The target would then check the epoch and the identity of the third node, and not those of the dialer |
| Which third node? | Three random workers or frontends per dial, 250 ms apart | Coordinators, whose one thread makes the cuts. A map of all links, which needs a probe per pair |
| When? | After 2 s without an answered dial, if the target is up | At the first failure. Every dead node would get four dials for each one until it is marked as down |
| How does it end? | The dialer closes it once a direct dial is answered | Keeping it, which would leave the load on the third node for good |
| Do the probes of a log's leader use it? | No, so leadership still moves to a replica that all frontends reach | |

## What failed

With refused connections the first version passed, but with dropped packets a write still failed after 30 s. The probes for a log's leader queued for the connection, and each
got its turn just before its timeout of 2 s. No dial lived for the 250 ms until its first tunnel. A probe now skips a worker that is being dialed.

## Measurements

One run of a development build on a busy machine, with proxies that stall the links. Later statements of each case took under 0.2 s.

| Blocked links | Stall of the first statement |
|---|--:|
| Both compute workers to all ingest workers | 6.7 s until the view had the write |
| One frontend to two replicas, and the other frontend to the third | 7.4 s for a write |
| One frontend to all workers, so that only the other frontend is left | 11.1 s for a write, and 2.9 s more for a subscription |

## Limits

Two handshakes must fit in the 2 s of a dial, and the third node must reach both ends. One node serves 256 tunnels. Raft, the oracle and the operator's tools use none.
The throughput of a tunnel was not measured.
