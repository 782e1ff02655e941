# W39: a resume across an upgrade retracts rows that were never sent

**Found by** the second tester of the operator's tools: `resume_across_upgrade_retracts_unsent_rows.py`.

**How it showed.** A subscriber of a plain view with `row_to_json` or an `IN` list resumed after the upgrade from 0efc66b, and had a row with the count -1.

**Cause.** Queries are bound again from their text, and this release changes their results. Only the upgrade from format 1 had a recorded time.

**Fix.** The first command of each epoch names the leader's results version: its earliest protocol version and its time zone rules, whose update had the same
defect. Nodes that differ in results cannot connect, so the leader speaks for all. The lineage lists the first cut after each change. A resume from before
one gives 72000, unless it reads only columns of a table. A test fails if the changelog lists changed results for a release that keeps a protocol version.

A subscription with a snapshot has the same defect on a materialized view that retains history: the snapshot comes from the earlier build's archive, and
later changes from this build. It gives 72000 if it spans an upgrade, with the time in the hint.

**Rejected.** A list of the forms that a release changes: one omission is a wrong answer. A hash of the sources: it would end all resumes at a rolling
upgrade, which has no single time.

**Cost.** After such an upgrade, every subscriber of a computed result needs one snapshot. Two fields in the lineage, and one in a command per election.

**Later cases.** The journal of W73 has the restored deployment, and the subscription whose `UP TO` is just before the recorded time.

A filter that the new build folds to true left a plan of table columns, whose resume was accepted although the earlier build can have evaluated it
differently. That test now uses the plan before the optimizer.

**Tests.** `format_2::only_stored_values_are_followed_across_the_upgrade` (disk_format) and `lineage::tests::only_a_change_of_the_results_version_is_an_upgrade`.
