# C116: a worker's returned memory becomes resident again

**Found by** `workers_return_the_memory_of_deleted_rows`, in CI: "compute-0 keeps 219 MiB for 1,000 rows", against a bound of 100 MiB. It had
passed every earlier run since T9 restored its 1,000 remaining rows.

**Cause.** Transparent huge pages. The allocator returned free pages of 64 KiB, and `khugepaged` joins each range of 2 MiB that still has one
resident page, at 16 MiB per 10 s by default. A worker that missed the bound at first therefore only grew. The test had no margin, which nobody had
measured when it was restored. I did not observe the growth to 219 MiB again; the rate fits it.

Anonymous resident MiB, 32 s after the deletion, on a busy machine:

| | Runs | Ingest (46 accounted) | Compute (2 accounted) |
|---|--:|--:|--:|
| Huge pages | 3 | 90 to 101 | 95 to 102 |
| None | 8 | 64 to 83 | 79 to 81 |

The test beside it had no margin either: the accounts explained 85 to 86 % of a loaded ingest worker, against a bound of 85 %. They now explain 89 to 93 %.

**Fix.** Every process disables transparent huge pages (mimalloc's `no_thp`). The test's bound and workload are unchanged. It also asserts that the
kernel reports them as disabled, which fails at once without the fix.

**The remaining rows.** Up to 60 MiB of the compute worker were one page for each remaining row of the join, and the test still failed in one of four CI runs.
A join's table now moves its buffers of up to 1 KiB when it shrinks. Larger ones stay, because that cost would not be amortized in bytes.

| Shrinking table | Compute worker, MiB, 5 s after the test's check |
|---|--:|
| Copies each row and frees its source | 75 to 85 in 6 runs: no gain, probably because each copy fills the block that was freed last |
| Copies all rows first | 45 to 84 in 6 runs: the copies still fill the gaps of deleted rows |
| Moves each buffer to the next size class (chosen) | 42 to 56 in 8 runs |

Those buffers are a quarter larger afterwards.

**Cost.** The main job needs 8 % more CPU time on the servers and 11 % less memory, measured together with other fixes (docs/benchmarks.md).
Earlier runs of this setting alone ([plan-invalidation](../decisions/plan-invalidation.md)) had 10 % more on compute workers.

**Later.** Compute workers promote their almost fully resident ranges themselves ([columnar-operators](../decisions/columnar-operators.md#options)).
