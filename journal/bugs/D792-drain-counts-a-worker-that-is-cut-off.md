# D792: `drain` counts a worker that is cut off from its peers as a copy, and leaves retained history on one disk

**Found by** a test of the operator's tools, after [C790](C790-resumed-worker-is-ready-without-history.md).

**How it showed.** One worker reached only the coordinators, and the successor of a drained one crashed. The drain succeeded with one copy of the recent history, and the loss of that disk lost it.

**Cause.** A comparison that no peer answers leaves the earlier result in place. The leader counted that stale report toward the majority.

**Fix.** The leader also compares the uppers of the archives. A former member stays until a majority of running copies is within `--resume-history` of the highest one, which is
how long the holds wait for a copy. The comparison ends at the last change of the metadata, so copies that advance in turn reach it.

**Rejected.** A lease on the result of a comparison. Workers would become unready during every long copy.

**Cost.** None with the defaults. With a `--resume-history` below 30 s, a drain can wait for the next copy of a table's archive.

**Test.** `a_retiring_replica_stays_while_a_complete_copy_is_far_behind` (coordinator).
It fails without the fix. The script and its control pass.
