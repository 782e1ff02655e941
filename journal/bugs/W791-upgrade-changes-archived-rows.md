# W791: After an upgrade, archived times of a retained view give the new build's rows, and later the old ones again

## How it was found

By reading `AS OF` each of 40 commits before and after an upgrade from a32ec70, with a view whose result differs between the builds (`'pg_class'::regclass::oid`, 1201 and 1259).

## How it shows

`TABLE report AS OF t`, for a time that the archives had before the upgrade, gives three answers in turn:

| When | Rows |
|---|---|
| Under a32ec70 | `(1, 1201)` |
| After the upgrade, still 12 s later | `(1, 1259)` |
| After a later restart of the compute worker | `(1, 1201)` |

This affected 7 of the 39 archived commits, those of the last 4 s. With a subscriber, a time 15 s older changed too. A restored backup has the old rows.
The last archived time of each copy changes for good, because the new build writes its snapshot at that time (4 of 4 runs).
A restart of all nodes without an upgrade changes nothing. The OID is the only differing result that was found for this upgrade; any later change of results, such as new time zone rules, has the same path.

## The cause

From reading the code. `select_as_of` (compute/src/view.rs:142) starts `--rebuild-lookback` before the present, and the replica replays the held times before that, whatever the archive has and whichever build wrote it.
`plan_local_scan` (dataplane/src/history/reader.rs:234) answers from memory first. Only subscriptions check for two builds (frontend/src/subscribe/archive_check.rs).
`copy_span` (dataplane/src/history/copier.rs) continues from the archive's last time, and stores the new snapshot at that time instead of the next.

## The fix

The archive decides the times before the last upgrade. The replica still computes them, because its dependents replay from rows and changes of one build.

- A peek at such a time asks the archive first, and the replica only if no copy has the time. Serving copies and prefetches do not answer it.
- A scan of an archive ignores a snapshot at its very timestamp if the earlier files reach that time. The new build's snapshot is then only the base of later times.
- The copies end at different times. For times before the upgrade, each asks the other copies before the replica, so all pass to the new build at the latest end.
- Streams still read the replica. A subscription that ends before the upgrade compares its first and last time with the archive while a replica can have them, and gives 72000 if the rows differ.

**Rejected.** Starting the view at the upgrade loses the unarchived seconds before it. A file with the difference between the builds would make the archive continuous, but needs one end
for all copies, and a timestamp with two whole copies of the view.

**Cost.** Such reads come from disk. If a view's result has changed, a subscription to its archived times gives 72000 until the replica has compacted them, after about `--resume-history`.

**Limit.** A time counts as archived once a majority of the copies has it. One that only a worker which is down during the upgrade has archived is computed again, like the later ones.

**Test.** `archived_times_keep_the_rows_of_the_earlier_build` (disk_format), on the fixture of 86331099 with an edited query.
An upgrade of three copies with different ends, from a running 86331099 with an edited query, then gave the right rows at all 124 reads in each of four phases. Before the fix, 32 to 52 of them were wrong.
