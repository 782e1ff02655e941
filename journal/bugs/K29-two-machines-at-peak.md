# K29: losing two machines at peak load stalls writes for 25 s

**Open. Found by** the benchmark on 39 machines.

**How it shows.** Killing an ingest machine and then a compute machine stalled dashboards for 4.7 s and writes for 25 s.

**Cause.** Not isolated, and not measured again since c697fab.

**Tried.** Nothing yet. The case needs many machines.

**Test.** None: no script shows it on one machine.

**No expected failure.** It was seen only at the peak load of 39 machines, and its verdict is a duration.
