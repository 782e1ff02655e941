# C371: a write limit far from the capacity, and a starved view

**Found by** a tester, who saw four views with a capacity of 8 rows/s limited to 1 row/s for 20 s, and by a trace of `benchmarks/overload.py`.

| Observation | Cause | Change |
|---|---|---|
| The limit fell from 2,926 to 342 rows/s within 100 ms, and took 2.3 s to return | Views that share a core finish their steps together, so the measured window had almost no progress | A measurement lowers the capacity by at most 63 % per second |
| The dashboard's p99 was 842 ms, while the controlling delay was mostly below 100 ms at a utilization of 100 % | Inferred, because the trace has only the second slowest view: the slowest had dropped to a lower priority, and the limit let the others fill the core | The slowest cause controls the limit if a similar one shares its worker |
| Delays of 200 to 350 ms followed each fast rise | The limit rose by 65 % per second after 2 s, also on a full core | Saturated views must keep up for 8 s first |
| In the model, a hundredfold overload of views with a capacity of 8 commits/s admitted 35 times the capacity | The provisional limit was five times the capacity, and rose after 3 s without a step | It decays until the capacity is measured. The model then admits 1.0 times the capacity, and at a thirtyfold overload the greatest delay falls from 20 to 8 s |

With the last change, the limit is an eighth of the capacity for 20 s in that model, as the tester saw. That is right: the views have 24 s of work, and are idle for 0.1 s in all.
The tester's run was not repeated.

## Measurements

`benchmarks/overload.py` in the dev profile on four cores of a busy machine (load average 40 to 70), in the order of the rows. The first run had 30 s of overload, the others 60 s.

| Build | Dashboard p99 in ms, before and during the overload | Its maximum | Admitted commits/s of the capacity |
|---|---|---|---|
| Before | 18, 842 | 1,221 | 100 of 98 |
| After | 39, 35 | 198 | 88 of 87 |
| Before | 15, 21 | 280 | 94 of 94 |
| After | 11, 86 | 581 | 98 of 93 |

Each build met the target of twice the earlier p99 in one of two runs, so these runs show no gain. The changes were not measured apart.

Pacing stays. A limit leaves a delay of 10 to 110 ms, which every read would wait for without it; see [pacing](../decisions/pacing.md).
