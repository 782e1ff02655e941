# K12: every role reads all system relations and the web page

**Found by** a review of the access rules.

**Symptom.** A role without any grant saw the holds of all relations and sessions, the memory of each node, which follows the size of its tables, the
memory of dropped relations, and the partitions and archives of each view, whose number follows its state and work. The web page also had the
nodes' latency histograms, which count commits and reads.

**Cause.** Only a view's error, row count and sizes were checked against privileges.

**Fix.** What describes one relation needs the privilege to read it and, apart from its holds, all tables below it. A session's hold follows the rule of
`pg_stat_activity`. The totals of a node need `pg_read_all_data`, which also shows all holds. The page uses the same predicates of the catalog.

**Kept on purpose.** Names, definitions, nodes and frontiers are no rows, and drivers and lag alerts need them. `/metrics` knows no roles: with
certificates it needs the token, and without them it is on loopback, where the node port gives any local process all rows anyway. I read the
messages of 53200 on the read path: they quote limits, not sizes.

**Rejected.** A 403 for the whole page would lock out roles that only watch their own views. A role like `pg_monitor` would be a new feature.

**Cost.** A monitoring role needs `pg_read_all_data`.

**Test.** `statistics::statistics_of_hidden_rows_need_the_privilege_to_read_them` in `access`.
