# C7: a new log needs all ingest workers

**Found by** the testers of logs and of the operator's tools: `create_table_with_worker_down.py`, `new_partitions_need_all_ingest_workers.py`,
`new_log_with_full_disk.py`.

**How it showed.** With one of three ingest workers down, or one disk full, a table with more partitions than any before was unusable, and
every backup waited for it and failed.

**Cause.** A log was placed only on workers that were up. Only its first member created the group, and only after all members had
reported an empty log.

**Fix.** A log is placed once a majority of its members is up, and always has the full number of members. Its members do not change before
a cut names it, so every member can write the same first entry: that is Raft's ordinary bootstrap, and gives one group.

The bootstrap is unsafe only for a member that has forgotten a vote or an entry. A process that registered before the log existed cannot
have, so it is a *founder* and starts without reports. A later process rejoins as before. If it waits for one dead member, the exclusion
now also applies to a log that no cut has named.

**Rejected.**

- Refusing `CREATE TABLE`: it misses the 2 s before a dead worker counts as down, and the full disk, which has no error until it is written.
- A majority of empty reports: a worker that acknowledged the first entries and lost its disk could help elect a second leader
  without them, while a cut names them.
- Fewer replicas: the rows would have less redundancy after the worker has returned, until something grew the log.

**Cost.** While the worker is down, the new log has two live replicas, like the old ones. If the first member is dead and not yet down, the
first write waits for an election.

**Tests.** `membership::a_majority_of_founders_starts_the_group_that_the_first_member_joins` (consensus),
`log_membership::a_new_log_includes_a_worker_that_is_down_only_beside_a_live_majority` (coordinator),
`log_membership::new_tables_and_backups_work_with_one_of_three_ingest_workers_dead` (operations).
