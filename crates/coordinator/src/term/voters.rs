//! The task of a term that applies the decisions of [`crate::membership`].

use tidemark_consensus::VoterChoice;
use tidemark_repr::NodeId;
use tidemark_runtime::timing::{MAINTENANCE_INTERVAL, STATUS_TIMEOUT};
use tokio::time::Instant;

use super::LeaderTerm;
use crate::membership::Observations;
use crate::placement::is_up;

impl LeaderTerm {
    pub(super) async fn maintain_membership(&self) -> anyhow::Result<()> {
        let (coordinator, group) = (&self.coordinator, self.coordinator.machine.get_group());
        // The number of members, and a metadata version that has it.
        let mut counted_at = (0, 0);
        // A cut after the sampled one is published only after the time of the sample.
        let take_sample = || {
            let now = Instant::now();
            (coordinator.state.read().get_oracle_value(), now)
        };
        let (mut sample, mut published_after, mut is_adding) = (take_sample(), None, false);
        loop {
            tokio::time::sleep(MAINTENANCE_INTERVAL).await;
            let metadata = coordinator.state.read().metadata.clone();
            let member_count = metadata.coordinator_count;
            if member_count == 0 || !group.is_leading_quorum() {
                continue;
            }
            if counted_at.0 != member_count {
                counted_at = (member_count, metadata.version);
            }
            let mut answers = coordinator.peers.list_recent_answers(STATUS_TIMEOUT);
            answers.insert(self.term.leader, coordinator.peers.build_status());
            let earlier_answers = coordinator.peers.list_recent_answers(coordinator.config.node_timeout);
            let is_dead = |node: &NodeId| {
                !is_up(&metadata, *node) && !answers.contains_key(node) && !earlier_answers.contains_key(node)
            };
            let dead_members = (0..member_count as u32).map(NodeId).filter(is_dead).collect();
            let observations = Observations {
                member_count,
                voters: group.get_status().voters.into_iter().collect(),
                answers,
                dead_members,
            };
            let published = self.progress.borrow().unwrap_or_default();
            // A sole voter has no peer whose register could be stale.
            if published > sample.0 || observations.voters.len() == 1 {
                published_after = Some(std::mem::replace(&mut sample, take_sample()).1);
            }
            let (mut voters, candidate) = (observations.choose_voters(), observations.get_candidate());
            let was_adding = is_adding;
            is_adding = published.metadata_version >= counted_at.1 && observations.should_add_member();
            voters.extend(is_adding.then_some(candidate));
            if is_adding && !was_adding {
                tracing::info!(index = member_count, "adding a coordinator");
            }
            group.set_voters(VoterChoice {
                term: self.term,
                previous_voters: observations.voters,
                voters,
                published_after,
            });
            if group.list_stable_voters().contains(&candidate) {
                self.leader.lock().coordinator_count = member_count + 1;
            }
        }
    }
}
