# A profile of a reduced main job

## Problem

`host --mix operations` takes 15.5 server cores and 14.4 GiB, against targets of 10 and 10. **This entry only attributes them. No change was built.**

## Method

The release build of `6a0c79b2`, on 5 cores of a busy VM, so that a frontend had `--threads=1`:

```sh
tidemark demo --profile host --mix operations --rows 1000000 --changes-per-second 30000 --reads-per-second 800 \
    --sessions 200 --subscribers 40 --analysts 0 --warmup-seconds 5 --seconds 75
```

One run. `perf record -e cpu-clock -F 2000 -C CORES` covers 8 s from about the 15th second, and `tidemark.memory` was read right after it.
Recording by core avoids the failures to attach of [the earlier profile](cores-of-the-main-job.md). The cores were 91 % busy, and the load has all 450 views
at 15 % of the changes, so fixed costs per cut have a larger share than at full load.

## Memory

Accounts are in MB. The history had reached about a third of its 60 s.

| Role | `collection` | `history` | `buffer` | Other | MiB at the end of the run |
|---|--:|--:|--:|---|--:|
| 12 compute workers | 227 | 133 | 158 | `view_state` 774 | 2,279 |
| 4 ingest workers | 401 | 181 | 136 | `log` 110 | 1,493 |
| 2 frontends | 359 | 25 | 56 | `plan` 94 | 758 |

Table rows take 134 bytes per replica, which extrapolates to 1.5 GiB for three replicas of 4 million rows. A second run had 408 MB of history on the ingest workers after 75 s, which
extrapolates to 2.5 GiB at 200,000 changes/s. So the largest part of the ingest workers' 6.3 GiB is probably `--resume-history`, even with [the compressed changelog](compressed-changelog.md).

The coordinators' `buffer` was 45 MB in the first sample and 170 MB in that of the second run. They ended the runs with 182 and 323 MiB. The cause is not isolated.

## CPU time

The demo reported 2.15 cores for compute, 0.97 for frontends, 0.82 for ingest and 0.40 for coordinators.

| Thread, in all roles | % of samples | Of all samples, % in its kernel code |
|---|--:|--:|
| `pool` | 32.8 | 5.3 |
| `compute` | 16.1 | 5.8 |
| `cache` | 7.5 | 1.0 |
| `session` | 7.1 | 1.8 |
| `raft` | 5.6 | 1.4 |
| `coordinator` | 4.7 | 2.1 |
| `ingest` | 3.1 | 1.6 |
| `huge-pages` | 2.6 | 2.6 |

The profile is flat. The largest symbols in user space are `PartitionCopy::append` (2.6 %), the pool's `__rust_alloc` (1.1 %) and `BatchTransformer::push_rows` (1.0 %).

## Next steps

| Change | Affected cost |
|---|---|
| Store each row of a table's changelog once, or spill old blocks | An estimated 2.5 GiB at full load |
| Find out why the eight `*_scanned_*` views each have 25 MB of state, and whether a shared stage could hold it | 201 of 774 MB of `view_state` |
| Back off the scans of `HugePagePromoter` after a cycle that promotes nothing | `pagemap_scan_pmd_entry`, 1.4 % of the samples |
