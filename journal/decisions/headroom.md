# Headroom on one machine

## Problem

Find where the dashboards' p99 breaks on each axis, and what overload does. `docs/benchmarks.md` has the tables.

## Method

`benchmarks/sweep.py` installs the workload once and runs its cases on the same cluster, so a case costs its own duration
only. The price is that a later case inherits the history of the earlier ones: the ingest workers held 6.2 GiB in the first of
four cases and 8.6 GiB in the last. Every case ran once.

The first case on a fresh VM tends to be slow. In two sweeps the VM's cores waited for their host for 91 s and 159 s during
the first cluster's runs, against 3 to 45 s for later ones. The undisturbed p99 was 8.5 and 17.9 ms there, and 6.5 to 7.7 ms later.

## Options

| Option | Dashboard p99 at 8,000, 16,000 and 24,000 reads/s | Frontend cores | Decision |
|---|---|---|---|
| 4 session threads per frontend | 6.8, 10.7, 15.6 ms | 5.9, 7.7, 8.5 | Kept |
| 8 session threads per frontend | 6.5, 10.6, 19.7 ms | 6.4, 8.6, 9.6 | No gain |

Wrong guess: queueing on the session threads was expected to set the tail. The worst second of nearly every run is the one with
twice the write rate, which points at the machine's CPU instead.

Batching makes reads cheaper as load rises: the frontends use 5.9 cores at 8,000 reads/s and 8.7 at 48,000.

## Views

With 4,500 views and only 5,000 changes/s, the compute workers used 7.1 cores. A profile of one worker while the views were being
created, without any changes, showed the delivery of progress on top (`StreamRoute::dispatch_response`, 21 %), followed by task
wakeups. Advancing all idle views of a worker in one step would remove that cost. `cost-per-view.md` has what was built.

The same profile showed the ingest workers hashing every stream's `Mfp` whenever one stream was added, which is quadratic. The
fan-out now limits how often it recompiles.

## Reconnect storms

A profile of a frontend during a storm of 2,000 sessions was flat, with no function of ours above 3 %. The sessions
were back after 129 ms on one frontend. Nothing was changed: requests have no session to use for part of that time.
That conclusion was wrong: see [reconnect-storms.md](reconnect-storms.md).
