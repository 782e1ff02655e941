# N7: a node that missed 1,024 elections vouches for any leader

**Found by** reading. The lineage keeps 1,024 epochs, so such a node has none in common with the leader. It adopted the longer list and counted as a witness.

**Fix.** It is treated like an empty disk: it follows the leader, but stores and reports no cut until that leader has published
([decision](../decisions/witness-quorum.md)).

**Tests.** Unit tests in `lineage.rs` and `lineage_file.rs`, at the boundary. No test runs that many elections on real processes.
