# C21: `LogWithoutLeader` is silent for a leader without a quorum

**Found by** the tester of the operator's tools: `log_without_quorum_reports_leader.py`.

**How it showed.** With both followers dead no write committed, and `tidemark_log_has_leader` stayed 1.

**Cause.** The report came from Raft's role, and Raft keeps a leader until it learns of a later term.

**Fix.** A replica reports itself as the leader only while a majority has answered it within the election timeout. A retiring member that
leads counts too; before, the gauge was 0 while it did.

**Cost.** `LogStatus` changes in protocol 3.

**Test.** `log_membership::a_log_without_a_majority_reports_no_leader_and_refuses_the_override` (operations).
