# One encoding of a batch for all its subscribers

## Problem

Under `host` with 800 subscribers, the frontends' background threads used 2.5 cores. In a profile, about 40 % of that was work
per row: building the envelope's rows, passing each through the session's loop, and formatting it for `COPY`. About seven
subscribers on one frontend follow each view, and each repeated that work.

## Options

| Option | Result |
|---|---|
| One subscription per view and frontend, which fans its bytes out | Not built. It would also save the per-subscriber dataflow, but subscribers differ in start time, credit and privileges, so each would need a way to join and leave the group. |
| A cache of encodings, keyed by the changes and their format | Built. Subscribers stay independent, and a hit is correct by construction. |

The cache has 512 direct-mapped slots, takes changes of at most 16 KiB, and holds a slot's lock while it encodes, because the
subscribers of a view wake together. `FETCH` and plain `SUBSCRIBE` do not use it.

## Gain

Cores of the background threads of both frontends over 4 s, `host` with 100,000 rows, one build with the cache switched off and on, alternating:

| Subscribers | Off | On |
|---|---|---|
| 800 | 2.52, 2.40, 2.57 | 2.01, 2.14, 1.92 |
| 400 | 1.40, 1.43 | 1.28, 1.29 |

About half of the original profile was the kernel: one `sendto` per subscriber and publication, which on loopback includes delivery and
waking the driver. That falls only with fewer, later messages. The cost of the cache for a view with one subscriber, a hash and a
copy per batch, was not measured.
