# Catching up with thousands of filtered streams

## Problem

A cluster with 4,500 views was restarted, and the load of `host` began 24 s later. Almost no read was answered in
two runs that followed. Profiles showed two costs that grow with the number of views:

- Only up-to-date streams shared the predicate index. A stream that was behind evaluated its filter on every change by itself.
  At an estimated 40 ns per row, 4,500 streams need about 14 cores merely to keep pace, so none could catch up. The
  streams of a shared snapshot scan also evaluated their filters separately.
- Each view that waited for a snapshot of another view fetched the status of every partition five times per second. That
  was most of the compute workers' 3 cores on their network threads.

## Options

| Option | Result |
|---|---|
| A second fan-out that runs from the oldest frontier to the upper | Not built. One stream with a long history would delay all that are behind by one cut. |
| Always serve the oldest stream first, so that the streams merge | Not built, for the same reason. |
| Rounds in which every waiting stream gets one message, from passes over disjoint ranges | Built. A round reads each change at most once, and a stream far behind adds one pass of 2 MiB. |

Shared scans now use one transformer for all their streams, and the views of a worker share one fetch of the sinces.

## Measurement

From the restart until no view lagged, with 4,500 views and 4 million rows, took 8 to 16 s in six runs. It took 46 and 64 s in two
runs while other processes saturated the machine. The changes were not measured apart. `memcmp` in the search of the
predicate index was 18 % of the ingest workers' profile during the failed restart. The search now compares integer prefixes; that
gain is not measured.

## Leaving catch-up

A stream rejoins the fan-out only if it is current after a round. In one test with 10 ms ticks on a loaded machine, 1,000 streams of one partition
rejoined within 1 s, 3,000 within 2 s, and 10,000 not within 6 s. Transforming inputs below 4 KiB inline did not help at 10,000 and was worse at 3,000.

## One oversized message

A frontend's cache dropped a copy only after a timestamp of up to 900 MiB had arrived. Splitting a timestamp over several
messages would have changed the rule that makes resuming exact. A stream now states the largest message that it accepts, and the worker refuses it instead
of sending more.
