# C865: an ordered read of a retained time gets 53200, also with `LIMIT 5` and no other read

**Found by** a random test of large cuts, which compared reads `AS OF` earlier commits with a model.

**How it shows.** A worker has a limit of 512 MiB. A retained table with an index on `dock` had 1,600 rows of 100 kB, which are now deleted.
`SELECT id FROM documents ORDER BY dock AS OF t` gives 53200: `the streamed scans of this frontend exceed their limit of 134217728 bytes on a worker`.
The result has 1,600 integers, and no other statement runs. The hint to close other cursors does not apply.

That query failed in 3 of 3 runs, once with `a node has no memory left`. With `LIMIT 5` it failed in 2 of them. Without `ORDER BY` it succeeds, and so
does the ordered query of 1,200 such rows. It also shows with 60 MB on a worker of 192 MiB. No data is lost, and no answer is wrong.

**86331099** answers all these queries, in about 0.5 s where that was timed, so this is a regression. Its worker peaked at 414 MiB, within the limit, and this build's at 406 to 420 MiB.

**Promise.** HIST-2 keeps retained times readable. `docs/reference/limits.md` has the limit of a quarter of the worker's memory in both releases. The cost in
[C602](C602-scan-copies-kill-all-replicas.md) names only concurrent reads.

**Cause** (by reading, not confirmed). Since the fix of C602, `Scan` (`crates/store/src/scan.rs`) keeps all corrections until its last pass, and `estimate_copied_bytes` counts them exactly,
with the sort window. The corrections are whole rows, also if the query needs two narrow columns. Why 86331099 stayed below the same limit was not determined.

**Workaround.** Omit `ORDER BY`, and sort in the client.

**Status.** Open. `tests/known_issues/ordered_read_of_deleted_rows_fails.py` is its expected failure.
