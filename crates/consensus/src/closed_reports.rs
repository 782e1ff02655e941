//! What a host tells a rejoining peer about a replica that an error keeps closed. No I/O.
//!
//! The peer may have lost its disk, and the closed replica may then have the only copy of an acknowledged entry. Its disk
//! can be intact, as after a shortage of memory or space, so it must not count as a second empty one.
//!
//! - A replica that this process has had open has done nothing since, so its last report still holds.
//! - Of files that this process could not open, only earlier processes have acknowledged entries. The coordinators ignore
//!   those since this one has registered, so [`GroupConfig::known_committed`](crate::GroupConfig::known_committed)
//!   covers all that a cut will ever name. As after an [`Exclusion`], the peers continue at a much later term, so that
//!   whatever else the files hold is older than their entries.

use std::collections::{BTreeMap, BTreeSet};

use tidemark_repr::{Exclusion, LogPosition, NodeId};

use crate::rejoin::Report;
use crate::{GroupId, Term};

/// Less than half of [`Exclusion::TERM_GAP`], which must remain the sign of an exclusion.
const UNREADABLE_TERM_GAP: u64 = Exclusion::TERM_GAP >> 10;

/// One report for each group whose replica was closed or failed to open, and is not open now.
#[derive(Default)]
pub struct ClosedReports {
    reports: BTreeMap<GroupId, Report>,
    failed_groups: BTreeSet<GroupId>,
}

impl ClosedReports {
    pub fn record_opening(&mut self, group: GroupId) {
        self.reports.remove(&group);
    }

    pub fn record_closing(&mut self, group: GroupId, last_report: Report) {
        self.reports.insert(group, last_report);
    }

    /// Notes that the files of `group` could not be opened, after `known_committed` was fetched.
    pub fn record_failed_opening(&mut self, group: GroupId, known_committed: Option<LogPosition>) {
        self.reports.entry(group).or_insert_with(|| {
            let number = known_committed.map_or(0, |position| position.term) + UNREADABLE_TERM_GAP;
            let term = Some(Term { number, leader: NodeId(0) });
            Report { term, unreadable_through: known_committed, ..Report::default() }
        });
    }

    pub fn set_failed(&mut self, group: GroupId, has_failed: bool) {
        if has_failed {
            self.failed_groups.insert(group);
        } else {
            self.failed_groups.remove(&group);
        }
    }

    /// Returns the report of `group`, if an error keeps it closed.
    pub fn find_report(&self, group: GroupId) -> Option<Report> {
        self.reports.get(&group).filter(|_| self.failed_groups.contains(&group)).cloned()
    }
}
