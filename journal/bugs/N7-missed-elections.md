# N7: a node that missed 1,024 elections vouches for any leader

**Found by** reading. The lineage keeps 1,024 epochs, so such a node has none in common with the leader. It adopted the longer list and counted as a witness.

**Fix.** It is treated like an empty disk: it follows the leader, but stores and reports no cut until that leader has published
([decision](../decisions/witness-quorum.md)).

**Tests.** Unit tests in `lineage.rs` and `lineage_file.rs`, at the boundary. CI runs no such number of elections on real processes.

**Independent check, once, on real processes.** A sole coordinator restarted 1,100 times, which takes three minutes. On a copy from before an acknowledged
`REVOKE`, it published nothing, with two or with three witnesses running, and the role could not read. Without a rollback, the worker that had missed the
elections caught up, and writes then survived the loss of another witness.
