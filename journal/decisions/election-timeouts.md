# Election timeouts from measured delays

## Problem

A pause of 320 ms always cost a leader its term, although followers wait 450 ms. The cause was not the timeout: `openraft` silences a leader
whose lease of 300 ms has expired, for 750 ms in our configuration. That rule exists for a leader that can send but not receive.

## Options

| Option | Verdict |
|---|---|
| Longer constants | Every failover pays for the worst machine. |
| A slower clock for `openraft` | Its clock is a static of the process, and would also stretch heartbeats. |
| A timeout from the cut interval | The coordinators' own group needs it before any cut, and a round trip says nothing about pauses. |
| **Hold back pre-votes and appends in the network adapter** | Chosen. Dropping a message is always safe. |

A follower's timeout is twice the longest silence of a live leader in the last minute, from 450 to 900 ms. A deposed leader's late
heartbeat counts too, so one needless election raises it. A leader falls silent only when requests that it has sent stay unanswered, so its own pause no longer counts.

The bound of 900 ms keeps a failover near one second.

## Measurement

The coordinator leader of an idle local cluster was stopped eight times, 2.5 s apart, in three clusters per cell. The table counts elections.

| Pause | a4d2dbe | 5c78ac4 |
|---|---|---|
| 320 ms | 8, 8, 8 | 0, 0, 0 |
| 600 ms | 8, 8, 8 | 2, 2, 3 |

I expected one election at 600 ms. The first two pauses always caused one, probably because a paused leader does not see its own silence and becomes a follower with the shortest timeout.

`openraft` still refuses proposals while the last acknowledged request is older than 300 ms, so round trips above about 150 ms between replicas remained unusable.
The slower clock was later added for that; see journal/bugs/K21-*.md.
