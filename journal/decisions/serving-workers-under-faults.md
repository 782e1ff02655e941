# Serving workers under faults

## Which runs have them

With serving workers, most lookups avoid the compute workers and their gateways. Four more processes in every run would
therefore have left the default deployment unchecked. A run has them only if its schedule targets one: odd seeds and
`--complete`. One frontend then has no cache, and the pipelined readers switch frontends at random, because a kill
otherwise leaves all of them on one.

`tidemark_immediate_lookups_total` also counts refused lookups, so it cannot show that a client got a serving worker's
answer. The planted bug `stale-copy-range` does: it is active only in a worker that has taken over another's range.

## The clock writer

It counted a transaction as a success before its commit, because on a slow machine most rightly miss their deadline. A
server that aborted all of them after the first fault would have passed. Now only a commit counts, and a quarter of the
transactions read an alarm that starts in 70 s. The session that reads its own writes still counts a success before its commit.

## A planted bug that was detected by chance

One run missed `skipped-reply-upper-check`. It needs a timestamp later than a prefetched reply's upper, a change of that key
between the two, and no DDL meanwhile. Violations per run, on an overloaded machine:

| Fault | Violations |
|---|---|
| Inputs of views 200 ms late, 12 s. A lagging view gets no prefetch | 0, 0, 1 |
| Oracle requests of both frontends 100 ms late, one without a cache, 8 s | 4, 2, 3, 4 |
| The same without DDL, 30 ms or 200 ms late | 3 and 3 |
| Only the frontend without a cache, 100 ms late, without DDL, 24 s | 87, 63 |

The guess that DDL was the limit was wrong. Delaying both frontends also slows all writers, so few keys change.
