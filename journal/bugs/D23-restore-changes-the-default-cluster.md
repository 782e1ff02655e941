# D23: a restore changes the default cluster

**Found by** the independent tester of the operator's tools (`restore_changes_default_cluster.py`).

**How it showed.** After a restore, an unchanged `CREATE OR REPLACE MATERIALIZED VIEW` moved the view to another cluster, and so deleted its
history and grants.

**Cause.** The default is the cluster with the lowest identifier. The target numbers its clusters as its workers register.

**Fix.** The first step of a restore names the source's default, and the catalog keeps it. Renumbering the clusters would have changed how
the committed steps of an earlier restore replay.

**Cost.** One optional stored field.

**Test.** `a_restore_keeps_the_default_cluster` (operations).
