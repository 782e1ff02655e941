# A review of changed tests

A model that wrote none of these changes read each for lost strictness.

| Test | Finding |
|---|---|
| `a_full_ingest_worker_truncates_its_table_beside_a_view_and_an_open_transaction` | Weaker. It stops at 140 MB instead of at a refusal, so the worker need not be full. Larger tables meet [C300](../bugs/C300-truncate-loads-cold-rows.md). |
| `an_index_of_a_view_that_does_not_fit_is_built_once_it_does` | Tolerates a stop of the view. 12 runs beside a build on 4 cores passed, and no stop was seen. Their peaks were 273 to 293 MiB, with 320 allowed. A guess: a view stops after 6 checks with a shortage, before a resumed build frees its items after 1.5 s. |
| `idle_cursors_share_a_limit_on_the_rows_that_a_worker_copies` | As strict. Its limit is lower, and it also checks the message. |
| `a_limit_ends_the_scan_of_a_join` | Does not check which of its two queries is paged. |
| The dataflow oracle | Still exact. It has no `RANGE` or `GROUPS` frames and no `nth_value`. |
| `ScarceMemory` | 4bc8fdb1 reduced each deletion from a tenth to a thirtieth of a larger table. |
| `CorruptCheckpoint` | The variant for table files in 4bc8fdb1 does not assert that the damage is detected. |
| `start-before-snapshot` | As strict. |
| `export-drops-input` | Removed. Only the operators' harness is known to cover a step inside a copy. |

The hot-key test of `partitioned_views`, which failed once under load, passed 6 runs without added load. That failure is unexplained.
