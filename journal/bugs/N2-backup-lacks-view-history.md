# N2: a backup succeeds without the history of a view

**How it showed.** With a compute worker down, `backup` printed a warning and exited with 0. `restore --verify-only` called the result intact, and the restored view
gave 72000 for times that the source had served.

**Cause.** A stopped view was not to prevent a backup of the tables, and only the terminal recorded the omission.

**Fix.** The command fails unless it has `--allow-missing-history`. The manifest then lists each view with its first missing time, and a verification and a restore
print that list. If DDL drops a history before it is copied, the backup starts again, as it does for a dropped table.

**Not counted as missing.** A gap that the deployment itself has. It would otherwise fail every backup until it expires. [D751](D751-backup-does-not-report-gaps.md) changed that.

**Test.** `a_backup_without_the_history_of_a_stopped_view_needs_a_flag_and_says_so` (history).
