# C21: `NodeDown` and `HoldsRevoked` stay silent

**Found by** the tester of the operator's tools: `isolated_coordinator_hides_node_down.py`, `first_hold_revocation_is_not_alerted.py`.

**How it showed.** One coordinator without a link to its peers silenced `NodeDown` for all nodes. A worker's first revocation raised no alert.

**Cause.** The rule takes the maximum over the coordinators, and that one exported its frozen metadata. The counter did not exist before it was 1,
so it had no increase.

**Fix.** A coordinator exports the state of the deployment only while it sees the read timestamp advance, which also repairs `ViewsUnderreplicated`.
The counter starts at 0, as does that of `FrequentElections`, the only other one in the rules that did not.

**Cost.** Without a quorum of coordinators these series are absent, and `TimelineStalled` is the alert.

**Tests.** `alerts::a_coordinator_without_a_leader_reports_no_node_as_up`, `alerts::the_counter_of_revocations_starts_at_zero` (operations).
