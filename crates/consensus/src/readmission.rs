//! The return of a member that has been removed from the voters, in a group with variable voters.
//!
//! While a member is removed, the others can restart without it, so it misses their announcements. As a voter it could then
//! form a quorum with a superseded process.
//!
//! # Invariant
//!
//! Every voter has recorded the current process of every other voter. A member returns as a learner, and a rejoin waits for
//! all voters and learners, so it hears every later announcement. Each earlier one has reached the leader, which passes
//! them on and promotes the learner only once all voters and learners agree.
//!
//! With two voters, one restart can bring back a superseded process of the other. That is safe while every quorum has both.
//! Its oracle register is stale, so a promotion also waits for a publication that has started after the agreement.
//!
//! A rejoin waits only for the voters of the latest membership, which may be the uncommitted end of a removal. The voter
//! that is being removed then misses the announcement, so it does not campaign: it would accept the superseded process.
//!
//! `examples/membership_model` checks that each of these rules is needed, and that they suffice.

use std::collections::BTreeSet;

use tidemark_repr::{NodeId, planted};
use tokio::time::Instant;

use crate::rejoin::{Report, Reports, has_undisputed_report};
use crate::replica::Replica;
use crate::transport::{Request, Response};
use crate::{Incarnations, Term};

/// What the user of a group with variable voters asks of the leader.
#[derive(Clone, Debug)]
pub struct VoterChoice {
    /// The choice applies only while the replica leads in this term.
    pub term: Term,
    /// It also applies only while these are the voters, with those that are being added or removed.
    pub previous_voters: BTreeSet<NodeId>,
    /// The target. The other members get no entries, and no rejoin waits for them.
    pub voters: BTreeSet<NodeId>,
    /// The user has completed a publication that started after this time.
    pub published_after: Option<Instant>,
}

/// Since when all voters and learners have confirmed these incarnations to the leader of a term.
#[derive(Default)]
pub struct Agreement(Option<((Term, Incarnations), Instant)>);

impl Agreement {
    /// Shares the leader's incarnations again, and returns whether the learners may become voters.
    pub async fn prepare_promotion(&mut self, replica: &Replica, choice: &VoterChoice) -> bool {
        if planted::is_active("unshared-incarnations") {
            return true;
        }
        let (previous, agreed) = (self.0.take(), share_incarnations(replica, choice.term).await);
        let Some(current) = agreed.map(|incarnations| (choice.term, incarnations)) else { return false };
        let agreed_at = previous.filter(|(earlier, _)| *earlier == current).map_or_else(Instant::now, |(_, time)| time);
        self.0 = Some((current, agreed_at));
        choice.published_after > Some(agreed_at)
    }
}

/// Lists the nodes that are in every voter set of the latest membership in the log.
pub fn list_stable_voters(replica: &Replica) -> BTreeSet<NodeId> {
    let (_, membership) = replica.find_membership(u64::MAX).unwrap_or_default();
    membership.voter_sets.into_iter().reduce(|left, right| &left & &right).unwrap_or_default()
}

/// Returns whether the latest membership in the log of a group with variable voters removes `replica`.
pub fn is_being_removed(replica: &Replica) -> bool {
    let (_, membership) = replica.find_membership(u64::MAX).unwrap_or_default();
    replica.options.has_variable_voters && removes_voter(&membership.voter_sets, replica.node_id)
}

fn removes_voter(voter_sets: &[BTreeSet<NodeId>], node: NodeId) -> bool {
    voter_sets.last().is_some_and(|target| !target.contains(&node))
}

/// Sends the incarnations of this leader of `term` to all voters and learners, and returns them if all then agree.
async fn share_incarnations(replica: &Replica, term: Term) -> Option<Incarnations> {
    let Report { membership, incarnations, .. } = replica.build_report();
    let nodes = &membership.get_voters() | &membership.learners;
    let calls = nodes.iter().copied().filter(|node| *node != replica.node_id).map(async |peer| {
        match replica.call_peer(peer, Request::ShareIncarnations { term, incarnations: incarnations.clone() }).await {
            Ok(Response::Report(report)) => Some((peer, report)),
            _ => None,
        }
    });
    let mut reports: Reports = futures::future::join_all(calls).await.into_iter().flatten().collect();
    reports.insert(replica.node_id, replica.build_report());
    // A node that knows no process of a peer would accept the first that it sees.
    let is_known = |node: &NodeId| incarnations.contains_key(node) && has_undisputed_report(*node, &reports);
    (nodes.iter().all(is_known) && replica.status.borrow().leading_term == Some(term)).then_some(incarnations)
}

/// Records the `incarnations` of the leader of `term`. A deposed leader may accept processes that the others have replaced.
pub fn adopt_incarnations(replica: &Replica, term: Term, incarnations: Incarnations) -> anyhow::Result<Report> {
    let own_term = replica.build_report().term;
    anyhow::ensure!(own_term <= Some(term), "the term {term:?} precedes {own_term:?}");
    for (node, incarnation) in incarnations {
        replica.transport.incarnations.record_announcement(node, incarnation);
    }
    Ok(replica.build_report())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_target_of_a_joint_membership_campaigns() {
        let [three, four] = [3, 4].map(|count| BTreeSet::from_iter((0..count).map(NodeId)));
        let (removal, addition) = ([four.clone(), three.clone()], [three, four]);
        assert_eq!([2, 3].map(|node| removes_voter(&removal, NodeId(node))), [false, true]);
        assert_eq!([2, 3].map(|node| removes_voter(&addition, NodeId(node))), [false, false]);
    }
}
