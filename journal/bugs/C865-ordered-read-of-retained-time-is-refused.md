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

**Cause.** Since the fix of C602, `Scan` (`crates/store/src/scan.rs`) keeps all corrections until its last pass, and counts them exactly. They are whole rows, also if the query
needs two narrow columns, and a scan that pauses between pages must fit them into the limit. It also asked the pool for another half of them, for the growth of a table
whose size depends only on their number. Why 86331099 stayed below the same limit was not determined.

**Fix.** A scan whose copies do not fit a pause computes the rest of its result instead, if that is at most a quarter of them, and pauses with only that. The growth is estimated from the number of rows.

**Cost.** Such a scan reads all its rows, also below a `LIMIT`. An old read still needs the memory of the changes that it undoes.

**Test.** `an_ordered_read_of_deleted_rows_needs_no_pause_with_its_copies` in `crates/tidemark/tests/resource_limits/scan_copies.rs` fails without the fix. Two smaller variants with 20 idle cursors did not.
