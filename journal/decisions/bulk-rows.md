# Large COPY input and large subscription snapshots

## Problem

`COPY FROM` of 5 million rows took 5.6 s, and a `SUBSCRIBE` snapshot of as many 2.0 s. The same binary needed 8.9 s and
2.6 to 3.4 s on the day of this work; [parallel-snapshots.md](parallel-snapshots.md) has the likely cause.

One `COPY` of 500,000 rows has 29 MB of text. Its stages depend on each other: receive, decode, look up the keys, check
and route the rows, and commit. Only applying the commit overlaps with the next statement. In a profile the frontend's
thread was busy nearly all the time. Each row was copied to an allocation of its own, and its key was encoded twice and
put in a SipHash set. The key lookup (about 50 ms) and the commit (about 120 ms) wait for other nodes, which bounds ten
statements at 1.7 s.

For the subscription, a quarter of the frontend's time went to a hash table that consolidated 5 million distinct rows.
`psql` itself needs 0.45 s of processor time for them.

## Changes

Each row adds to the row above, and its two changes are on separate paths. The binaries ran alternately at a machine
load of 28 to 74, so the first run of each is the noisiest.

| `COPY FROM` | Seconds | `SUBSCRIBE` snapshot | Seconds |
|---|---|---|---|
| Before | 16.34, 7.51, 8.67 | Before | 3.70, 3.37, 4.60 |
| Rows stay in their batch; no key set if the sorted lookup finds no conflict | 11.88, 4.49, 6.38 | Sorted hashes prove that all rows differ | 1.89, 2.56, 2.99 |
| Decoding on four threads | 3.96, 4.17, 5.06 | Numbers are written without a copy, and the row queue is reserved | 2.02, 1.90, 2.10 |

The decoder guesses that a line feed ends a record, and verifies the guess. Finding record boundaries first would need a
serial pass over the quotes of CSV. Input in which a guess fails is decoded again by one thread.

## What failed

Profiles show stalls on unaligned copies of `Datum`, whose payload starts at byte 1. An aligned layout of 32 bytes gained
nothing that exceeded the noise: decoding four columns took 18 to 31 ns with either, and parsing them 130 to 180 ns.

## What remains

Receiving the input causes 400 of the frontend's 450 samples of new pages. Decoding while it arrives would avoid that
buffer, but a retry decodes the input again, against a catalog that may have changed. A subscription still builds all rows of
a snapshot before it sends the first, and formats them on one thread.
