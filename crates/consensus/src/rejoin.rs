//! The rule by which a starting replica decides that it may run Raft. No I/O.
//!
//! A replica cannot tell whether its disk is current: it may have granted votes and acknowledged
//! entries that it no longer remembers. Every such vote is still held by its candidate, and every
//! such entry by its leader. So before Raft runs, the replica asks all other voters, and
//!
//! 1. persists the highest term, so that it acknowledges no entry of a leader that it once helped
//!    to depose, and
//! 2. takes the highest last position as its **floor**: it neither votes for nor campaigns with a
//!    log below it, so that it elects no leader that lacks an entry which it once helped to commit.
//!
//! The voters are those of the most advanced log among the reports, because the local membership
//! may be stale too. Every membership change is committed by a majority of the old voters, so
//! following the reports leads to the current membership.
//!
//! During a change of the membership, all target members may be empty. So a group counts as uninitialized only if
//! its former members are empty too.
//!
//! A report may come from a superseded process, which does not know what its successor has done since.
//! That successor has announced itself to the other voters, so the reports must agree on who sent them.
//!
//! An [`Exclusion`] stands in for the report of a dead voter. Its position replaces that voter's last one, because no
//! later entry has been acknowledged, and its term exceeds that voter's. The voter may be only cut off, so every
//! reporter must already refuse its process.
//!
//! A replica that an error keeps closed answers with its last report; see [`crate::closed_reports`].

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use tidemark_repr::{Exclusion, LogPosition, NodeId};

use crate::wal::Membership;
use crate::{Incarnations, Term};

/// What a replica holds. Replicas that are still rejoining report too.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Report {
    pub term: Option<Term>,
    pub last: Option<LogPosition>,
    /// The latest membership at or before `last`.
    pub membership: Membership,
    pub incarnations: Incarnations,
    /// If the replica could not read its files, the last entry that they are known to have needed.
    pub unreadable_through: Option<LogPosition>,
}

/// The reports by node, the local one included.
pub type Reports = BTreeMap<NodeId, Report>;

/// The nodes that are configured to have a replica.
#[derive(Clone, Debug, Default)]
pub struct Members {
    /// The target membership.
    pub target: Vec<NodeId>,
    /// The nodes outside `target` that may still be voters.
    pub former: Vec<NodeId>,
    /// See [`crate::readmission`].
    pub has_variable_voters: bool,
}

impl Members {
    pub fn list_nodes(&self) -> impl Iterator<Item = NodeId> {
        self.target.iter().chain(&self.former).copied()
    }

    /// Returns whether another member has the committed entries of `node`. While a sole member is replaced, first it
    /// and then its successor has the only copy.
    pub fn has_peers(&self, node: NodeId) -> bool {
        self.target.len() > 1 || (self.former.len() > 1 && self.former.contains(&node))
    }
}

#[derive(Debug, PartialEq, Eq)]
pub enum Decision {
    /// These peers must report first.
    Wait(Vec<NodeId>),
    /// All target and former members have reported an empty log.
    Uninitialized,
    /// The reports cover every vote and entry that the replica may have forgotten.
    Rejoin,
}

/// Returns the highest reported term.
pub fn get_highest_term(reports: &Reports) -> Option<Term> {
    reports.values().filter_map(|report| report.term).max()
}

/// Returns the highest reported position.
pub fn get_floor(reports: &Reports) -> Option<LogPosition> {
    reports.values().filter_map(|report| report.last).max()
}

/// Returns the nodes that may have a relevant report and have not sent one.
pub fn find_unreported_nodes(members: &[NodeId], reports: &Reports) -> BTreeSet<NodeId> {
    let voters = reports.values().flat_map(|report| report.membership.get_voters());
    voters.chain(members.iter().copied()).filter(|node| !reports.contains_key(node)).collect()
}

/// Returns whether `node` has sent a report, and no reporter knows another process of `node`.
pub fn has_undisputed_report(node: NodeId, reports: &Reports) -> bool {
    let Some(report) = reports.get(&node) else { return false };
    let mut known = reports.values().filter_map(|other| other.incarnations.get(&node));
    known.all(|incarnation| Some(incarnation) == report.incarnations.get(&node))
}

/// Decides for the replica `node_id`.
pub fn decide_rejoin(node_id: NodeId, members: &Members, reports: &Reports) -> Decision {
    let find_missing = |nodes: &BTreeSet<NodeId>| -> Vec<NodeId> {
        nodes.iter().copied().filter(|node| !has_undisputed_report(*node, reports)).collect()
    };
    let latest = reports.values().filter(|report| report.last.is_some()).max_by_key(|report| report.last);
    let Some(Report { membership, .. }) = latest else {
        let missing = find_missing(&members.list_nodes().collect());
        return if missing.is_empty() { Decision::Uninitialized } else { Decision::Wait(missing) };
    };
    let voters = membership.get_voters();
    let has_majority = |set: &BTreeSet<NodeId>| find_missing(set).len() * 2 < set.len();
    let missing = if voters == BTreeSet::from([node_id]) {
        // A group of one may have grown since this disk was written, and only `members` shows it.
        find_missing(&members.target.iter().copied().collect())
    } else if members.has_variable_voters {
        find_missing(&(&voters | &membership.learners))
    } else if !voters.contains(&node_id) && membership.voter_sets.iter().all(has_majority) {
        // No membership with this replica as a voter has been committed, so no decision depended on
        // it. This lets a new member replace a dead one.
        Vec::new()
    } else {
        find_missing(&voters)
    };
    if missing.is_empty() { Decision::Rejoin } else { Decision::Wait(missing) }
}

/// Returns whether `exclusion` makes up for the `awaited` reports.
pub fn is_covered_by_exclusion(exclusion: &Exclusion, awaited: &[NodeId], reports: &Reports) -> bool {
    let refuses_excluded_process = |report: &Report| {
        report.incarnations.get(&exclusion.node).is_some_and(|known| known.number == exclusion.incarnation)
    };
    let has_valid_report =
        |node: &NodeId| has_undisputed_report(*node, reports) && refuses_excluded_process(&reports[node]);
    awaited == [exclusion.node] && exclusion.remaining.iter().all(has_valid_report)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A node, its last index (`None` for an empty log) and its voter sets.
    type ReportSpec<'a> = (u32, Option<u64>, &'a [&'a [u32]]);

    fn check_decision(members: &[u32], specs: &[ReportSpec], expected: Decision) {
        let reports = specs.iter().map(|&(node, last_index, voter_sets)| {
            let last = last_index.map(|index| LogPosition { term: 1, leader: NodeId(1), index });
            let voter_sets = voter_sets.iter().map(|set| set.iter().copied().map(NodeId).collect());
            let membership = Membership { voter_sets: voter_sets.collect(), ..Default::default() };
            (NodeId(node), Report { last, membership, ..Report::default() })
        });
        let members = Members { target: members.iter().copied().map(NodeId).collect(), ..Members::default() };
        assert_eq!(decide_rejoin(NodeId(specs[0].0), &members, &reports.collect()), expected);
    }

    fn wait_for(node: u32) -> Decision {
        Decision::Wait(vec![NodeId(node)])
    }

    const OLD: &[u32] = &[1, 2, 3];
    const NEW: &[u32] = &[1, 2, 4];

    #[test]
    fn initialization_needs_an_empty_report_from_every_member() {
        check_decision(OLD, &[(1, None, &[]), (2, None, &[])], wait_for(3));
        check_decision(OLD, &[(1, None, &[]), (2, None, &[]), (3, None, &[])], Decision::Uninitialized);
        check_decision(OLD, &[(1, None, &[]), (2, None, &[]), (3, Some(0), &[OLD])], Decision::Rejoin);
    }

    #[test]
    fn voter_waits_for_a_replaced_peer_until_the_log_has_removed_it() {
        check_decision(NEW, &[(1, Some(5), &[OLD]), (2, Some(5), &[OLD]), (4, None, &[])], wait_for(3));
        check_decision(NEW, &[(1, Some(5), &[OLD]), (2, Some(6), &[OLD, NEW]), (4, None, &[])], wait_for(3));
        check_decision(NEW, &[(1, Some(5), &[OLD]), (2, Some(7), &[NEW]), (4, None, &[])], Decision::Rejoin);
    }

    #[test]
    fn stale_membership_is_superseded_by_a_later_report() {
        check_decision(OLD, &[(1, Some(5), &[OLD]), (2, Some(7), &[NEW]), (3, Some(5), &[OLD])], wait_for(4));
        check_decision(&[1, 2], &[(1, Some(5), &[&[1]])], wait_for(2));
        check_decision(&[1], &[(1, Some(5), &[&[1]])], Decision::Rejoin);
    }

    #[test]
    fn report_of_a_process_that_another_reporter_does_not_accept_is_missing() {
        let membership =
            Membership { voter_sets: vec![OLD.iter().copied().map(NodeId).collect()], ..Default::default() };
        let decide = |numbers_of_node_2: [u64; 3]| {
            let reports = OLD.iter().zip(numbers_of_node_2).map(|(&node, number)| {
                let incarnations = [(NodeId(2), tidemark_repr::Incarnation { number, nonce: 0 })].into();
                let last = Some(LogPosition::default());
                (NodeId(node), Report { last, membership: membership.clone(), incarnations, ..Report::default() })
            });
            decide_rejoin(NodeId(1), &Members::default(), &reports.collect())
        };
        assert_eq!(decide([4, 4, 4]), Decision::Rejoin);
        assert_eq!([decide([4, 4, 5]), decide([4, 4, 3])], [wait_for(2), wait_for(2)]);
    }

    #[test]
    fn an_exclusion_counts_once_every_remaining_member_refuses_the_process() {
        let (node, remaining) = (NodeId(3), vec![NodeId(1), NodeId(2)]);
        let exclusion = Exclusion { node, incarnation: 9, remaining, position: LogPosition::default(), min_term: 1 };
        let is_covered = |known_numbers: &[u64], awaited: NodeId| {
            let reports = (1..).map(NodeId).zip(known_numbers).map(|(reporter, &number)| {
                let incarnations = [(node, tidemark_repr::Incarnation { number, nonce: 0 })].into();
                (reporter, Report { incarnations, ..Report::default() })
            });
            is_covered_by_exclusion(&exclusion, &[awaited], &reports.collect())
        };
        assert!(is_covered(&[9, 9], node));
        assert!(!is_covered(&[9, 4], node));
        assert!(!is_covered(&[9], node));
        assert!(!is_covered(&[9, 9], NodeId(4)));
    }

    #[test]
    fn with_variable_voters_every_voter_and_learner_is_awaited() {
        let members = Members { target: (1..=5).map(NodeId).collect(), former: Vec::new(), has_variable_voters: true };
        let decide = |reporters: &[u32], learners: &[u32]| {
            let to_set = |nodes: &[u32]| nodes.iter().copied().map(NodeId).collect();
            let membership = Membership { voter_sets: vec![to_set(OLD)], learners: to_set(learners) };
            let report = Report { last: Some(LogPosition::default()), membership, ..Report::default() };
            decide_rejoin(
                NodeId(reporters[0]),
                &members,
                &reporters.iter().map(|node| (NodeId(*node), report.clone())).collect(),
            )
        };
        assert_eq!(decide(&[1, 2, 3], &[]), Decision::Rejoin);
        assert_eq!(decide(&[1, 2, 3], &[4]), wait_for(4));
        assert_eq!(decide(&[5, 1, 2], &[]), wait_for(3));
    }

    #[test]
    fn new_member_needs_only_a_majority_of_the_voters() {
        let expected = Decision::Wait(vec![NodeId(2), NodeId(3)]);
        check_decision(NEW, &[(4, None, &[]), (1, Some(5), &[OLD])], expected);
        check_decision(NEW, &[(4, None, &[]), (1, Some(5), &[OLD]), (2, Some(4), &[OLD])], Decision::Rejoin);
    }
}
