# X7: row counts spell out values after a `REVOKE`

**Found by** the independent tester of answers (`view_statistics_reveal_values.py`).

**How it showed.** A role had one view per byte of a value, with that many rows. After the `REVOKE` the views stayed maintained, and
`tidemark.view_statistics` showed their row counts.

**Cause.** Every role saw every statistic.

**Fix.** `row_count` needs the privilege to read the view now. The other statistics of one collection need `SELECT` on all tables below it:
`input_changes` of a view over a barrier view counts the hidden rows that pass a pushed filter. That covers `view_statistics`,
`frontiers.history_bytes`, `archives.file_bytes`, `memory.bytes` and the web page, which reads them as its user.

**Not covered.** Lag, the number of partitions and a node's total memory still follow a view's contents coarsely; see K12.

**Cost.** A monitoring role needs `pg_read_all_data` for these columns.

**Test.** `statistics_follow_the_privilege_to_read_the_rows_behind_them` (access).

## The rest matches PostgreSQL

On PostgreSQL 15, a role that gets `permission denied` for a table reads its exact count of inserted rows in `pg_stat_user_tables`, and its size from `pg_relation_size`. Lag and frontiers say less than those.
`/metrics` has no rows, and needs its token once a node has certificates. No promise covers either, so this is no open bug.
