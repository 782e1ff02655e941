# C59: the upgrade changes the meaning of a stored CHECK

**Found by** the second tester of the operator's tools: `upgrade_changes_check_constraint.py`.

**How it showed.** 0efc66b accepted the `real` 0.3 under `CHECK (fee NOT IN (0.3, 0.7, old_fee))`. After the upgrade, an update of another column of that row gave 23514.

**Cause.** A constraint is bound from its text, and this release gives the constants of an `IN` list PostgreSQL's common type (`relational/in_list_types.sql`).
PostgreSQL would have refused the row. The changelog named only materialized views.

**Fix.** An upgrade step in the changelog, with the query that finds such rows. Keeping the old meaning would go on admitting rows that the constraint
excludes. The script expects the old meaning, so it still reports the error.

**A related find.** The changelog says that 0efc66b refuses this release's fields, but its `restore` accepted a new backup: the catalog's reader ignores unknown
fields, such as the times of added columns and of earlier restores. Backups now have format version 3, which 0efc66b refuses.

0efc66b also started on this release's data directories. It checks no version there, so `identity.json` now renames a field that it requires, and has a version for
later releases. The file changes only when the node joins a deployment of this release, so one node that is upgraded by mistake can go back.

**Cost.** Going back needs a backup by the old binary, as the changelog already said. The first start after the upgrade waits for space on a full disk.

**Tests.** `format_2::a_directory_is_refused_by_releases_before_its_last_one` and `format_2::a_new_backup_has_a_version_that_the_release_of_format_2_refuses` (disk_format).

**Expected failure.** `a_stored_row_can_violate_a_check_after_an_upgrade` (disk_format). No fixture has a constraint whose meaning has changed, so it edits the text of one.
