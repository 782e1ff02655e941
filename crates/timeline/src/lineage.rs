//! Detects coordinators that have lost cuts. No I/O.
//!
//! Coordinators that are all restored from older copies continue with the same terms and with later
//! timestamps, so neither reveals the loss. Each term of each coordinator process is therefore an **epoch**
//! with a random identifier, and the replicated state lists the epochs with the last cut of each.
//!
//! # Invariant
//!
//! An epoch has one writer, so two histories that share an epoch share all earlier ones, and its cuts up to
//! the earlier of their two last cuts. A node follows a leader only if that leader's history includes
//! the last cut that the node has seen.

use std::cmp::Ordering;
use std::collections::VecDeque;

use serde::{Deserialize, Serialize};
use tidemark_repr::{Timestamp, planted};

use crate::get_cut_upper;

/// Every node receives the list after each election. One that misses more [cannot check](Lineage::can_check) the leader.
const MAX_EPOCHS: usize = 1024;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Epoch {
    id: u64,
    #[serde(default)]
    first_cut: Option<Timestamp>,
    last_cut: Timestamp,
    /// The first and the last time that a history which was rolled back before this epoch can have used too.
    #[serde(default)]
    ambiguous_times: Option<(Timestamp, Timestamp)>,
}

/// The latest epochs of one history of cuts. This is an on-disk format.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Lineage {
    /// The number of epochs that precede `epochs`.
    discarded_count: usize,
    /// The first cut of the first epoch.
    #[serde(default)]
    first_cut: Option<Timestamp>,
    epochs: VecDeque<Epoch>,
    /// The results version of the last epoch's build, unless that build recorded none.
    #[serde(default)]
    results_version: Option<String>,
    /// The first cut of each epoch that has another results version than its predecessor. Each takes a restart of the
    /// whole deployment with another build, so the list stays short.
    #[serde(default)]
    upgrades: Vec<Timestamp>,
}

/// The error with which a node stops if the coordinators' history lacks a cut that the node has seen.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error(
    "the coordinators have lost cuts: this node has seen the cut at {seen}, which their history lacks; their data \
     directories are older copies, so stop them all and give each its current directory or an empty one, or \
     restore a backup into a new deployment"
)]
pub struct LostCuts {
    /// The timestamp of the missing cut.
    pub seen: Timestamp,
}

impl Lineage {
    /// Returns the identifier of the last epoch.
    pub fn get_epoch(&self) -> Option<u64> {
        self.epochs.back().map(|epoch| epoch.id)
    }

    /// Lists the identifiers of the retained epochs, oldest first.
    pub fn list_epochs(&self) -> Vec<u64> {
        self.epochs.iter().map(|epoch| epoch.id).collect()
    }

    /// Returns the timestamp of the last cut, or zero.
    pub fn get_last_cut(&self) -> Timestamp {
        self.epochs.back().map_or(0, |epoch| epoch.last_cut)
    }

    /// Returns whether `timestamp` precedes every epoch. Only a build of format 1 can have served such a time.
    pub fn is_before_first_epoch(&self, timestamp: Timestamp) -> bool {
        self.first_cut.is_some_and(|first_cut| timestamp < first_cut)
    }

    /// Returns the first cut after `timestamp` of a build that can evaluate a query differently than its predecessor.
    pub fn find_upgrade_after(&self, timestamp: Timestamp) -> Option<Timestamp> {
        self.upgrades.iter().copied().find(|first_cut| timestamp < *first_cut)
    }

    /// Lists the first cut of each such build, ascending.
    pub fn list_upgrades(&self) -> &[Timestamp] {
        &self.upgrades
    }

    /// Returns the first cut of the builds that record a results version, or a later time.
    pub fn find_first_versioned_cut(&self) -> Timestamp {
        let first_cut = self.upgrades.first().copied().or(self.first_cut);
        first_cut.filter(|_| self.results_version.is_some()).unwrap_or(Timestamp::MAX)
    }

    /// Returns the results version of the last epoch's build, unless that build recorded none.
    pub fn get_results_version(&self) -> Option<&str> {
        self.results_version.as_deref()
    }

    /// Records the results `version` of the build whose epoch is about to start with `first_cut`.
    pub fn record_results_version(&mut self, version: Option<String>, first_cut: Timestamp) {
        if version != self.results_version && !self.epochs.is_empty() {
            self.upgrades.push(first_cut);
        }
        self.results_version = version;
    }

    /// If `timestamp` lies between two epochs and is adjacent to no cut, returns the last cut before it.
    pub fn find_cut_before_gap(&self, timestamp: Timestamp) -> Option<Timestamp> {
        let next_index = self.epochs.partition_point(|epoch| epoch.last_cut + 1 < timestamp);
        let next_cut = self.epochs.get(next_index)?.first_cut?;
        let previous = self.epochs.get(next_index.checked_sub(1)?)?;
        (timestamp + 1 < next_cut).then_some(previous.last_cut)
    }

    /// Records that a lost history can have used the times through `last_time`. The last epoch must have no cut yet.
    pub fn record_ambiguous_times(&mut self, last_time: Timestamp) {
        let epoch = self.epochs.back_mut().expect("an epoch has been entered");
        epoch.ambiguous_times = Some((get_cut_upper(epoch.last_cut), last_time));
    }

    /// Returns whether `timestamp` can also be a position in a history that a rollback of all directories has lost.
    pub fn is_ambiguous(&self, timestamp: Timestamp) -> bool {
        let mut intervals = self.epochs.iter().filter_map(|epoch| epoch.ambiguous_times);
        intervals.any(|(first_time, last_time)| (first_time..=last_time).contains(&timestamp))
    }

    /// Lists the identifiers of the retained epochs at whose end `timestamp` is closed, oldest first.
    pub fn list_closing_epochs(&self, timestamp: Timestamp) -> impl Iterator<Item = u64> {
        self.epochs.range(self.epochs.partition_point(|epoch| epoch.last_cut + 1 < timestamp)..).map(|epoch| epoch.id)
    }

    fn count_epochs(&self) -> usize {
        self.discarded_count + self.epochs.len()
    }

    /// Returns the epoch that was the last one when there were `epoch_count`.
    fn find_epoch(&self, epoch_count: usize) -> Option<Epoch> {
        self.epochs.get(epoch_count.checked_sub(self.discarded_count + 1)?).copied()
    }

    /// Returns whether `offered` still lists the position of this lineage's last epoch, so that adopting it proves that it
    /// includes the cuts seen here. An empty lineage proves nothing.
    pub fn can_check(&self, offered: &Self) -> bool {
        offered.find_epoch(self.count_epochs()).is_some()
    }

    /// Returns whether `timestamp` lies between the first and the last known cut of the last epoch.
    pub fn is_in_last_epoch(&self, timestamp: Timestamp) -> bool {
        let range = self.epochs.back().and_then(|epoch| Some(epoch.first_cut?..=epoch.last_cut));
        range.is_some_and(|range| range.contains(&timestamp))
    }

    /// Makes `id` the last epoch, unless it is already.
    pub fn enter_epoch(&mut self, id: u64) {
        if self.get_epoch() == Some(id) {
            return;
        }
        self.epochs.push_back(Epoch { id, first_cut: None, last_cut: self.get_last_cut(), ambiguous_times: None });
        if self.epochs.len() > MAX_EPOCHS {
            self.epochs.pop_front();
            self.discarded_count += 1;
        }
    }

    /// Records a cut of the last epoch at `timestamp`, whose predecessor is at `previous`. Cuts may be repeated or omitted.
    pub fn record_cut(&mut self, previous: Timestamp, timestamp: Timestamp) -> Result<(), LostCuts> {
        let epoch = self.epochs.back_mut().expect("every cut follows the start of its epoch");
        if previous < epoch.last_cut && epoch.last_cut < timestamp {
            return Err(LostCuts { seen: epoch.last_cut });
        }
        epoch.last_cut = epoch.last_cut.max(timestamp);
        epoch.first_cut.get_or_insert(timestamp);
        self.first_cut.get_or_insert(timestamp);
        Ok(())
    }

    /// Records that `epoch` has a cut at `timestamp`, if it is the last epoch.
    pub fn raise_last_cut(&mut self, epoch: u64, timestamp: Timestamp) {
        if let Some(last) = self.epochs.back_mut().filter(|last| last.id == epoch) {
            last.last_cut = last.last_cut.max(timestamp);
        }
    }

    /// Adopts the lineage that a leader has `offered`. Returns false if that leader is deposed.
    pub fn adopt_lineage(&mut self, offered: &Self) -> Result<bool, LostCuts> {
        // This check would turn the wrong answers of the planted bug into an outage.
        if planted::is_active("stale-disk-vote") && offered.get_last_cut() > self.get_last_cut() {
            self.clone_from(offered);
        }
        let order = offered.count_epochs().cmp(&self.count_epochs());
        let common_count = offered.count_epochs().min(self.count_epochs());
        if let Some((own, other)) = self.find_epoch(common_count).zip(offered.find_epoch(common_count)) {
            // The last cut of an epoch is final only once another epoch follows it.
            let exceeds_final_cut = order.is_ne() && other.last_cut.cmp(&own.last_cut) == order.reverse();
            if own.id != other.id || exceeds_final_cut {
                return Err(LostCuts { seen: self.get_last_cut() });
            }
        }
        if order == Ordering::Greater {
            self.clone_from(offered);
        } else if let Some(epoch) = offered.get_epoch() {
            // A leader that resumes its term waits until the witnesses have stored this cut, even if it changes nothing.
            self.raise_last_cut(epoch, offered.get_last_cut());
        }
        Ok(order != Ordering::Less)
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::{RngExt, SeedableRng};

    use super::*;

    /// A lineage with the timestamps of all its cuts.
    type History = (Lineage, Vec<Timestamp>);

    /// Returns every state of coordinators that commit cuts, change leaders and are restored to earlier states.
    fn generate_histories(random: &mut StdRng) -> Vec<History> {
        let mut histories = vec![History::default()];
        for timestamp in 1..40 {
            let is_restored = timestamp == 1 || random.random_bool(0.1);
            let index = if is_restored { random.random_range(0..histories.len()) } else { histories.len() - 1 };
            let (mut lineage, mut cuts) = histories[index].clone();
            if is_restored || random.random_bool(0.3) {
                lineage.enter_epoch(random.random());
            }
            lineage.record_cut(cuts.last().copied().unwrap_or(0), timestamp).unwrap();
            cuts.push(timestamp);
            histories.push((lineage, cuts));
        }
        histories
    }

    #[test]
    fn a_lineage_of_the_same_epoch_raises_the_last_cut() {
        let mut earlier = Lineage::default();
        earlier.enter_epoch(1);
        earlier.record_cut(0, 10).unwrap();
        let (mut own, mut later) = (earlier.clone(), earlier.clone());
        later.record_cut(10, 20).unwrap();
        for offered in [later, earlier] {
            assert!(own.adopt_lineage(&offered).unwrap());
            assert_eq!(own.get_last_cut(), 20);
        }
    }

    #[test]
    fn a_leader_is_refused_exactly_if_neither_history_is_a_prefix_of_the_other() {
        for seed in 0..100 {
            let histories = generate_histories(&mut StdRng::seed_from_u64(seed));
            for (seen, seen_cuts) in &histories {
                for (offered, offered_cuts) in &histories[1..] {
                    let is_current = offered_cuts.starts_with(seen_cuts) || offered.get_epoch() == seen.get_epoch();
                    let expected = (is_current || seen_cuts.starts_with(offered_cuts)).then_some(is_current);
                    assert_eq!(seen.clone().adopt_lineage(offered).ok(), expected, "{seen:?} is offered {offered:?}");
                }
            }
        }
    }

    #[test]
    fn a_gap_excludes_the_times_that_are_adjacent_to_a_cut() {
        let mut lineage = Lineage::default();
        for (epoch, previous, timestamp) in [(1, 0, 10), (1, 10, 20), (2, 20, 25), (2, 25, 40)] {
            lineage.enter_epoch(epoch);
            lineage.record_cut(previous, timestamp).unwrap();
        }
        let gap = (0..50).filter_map(|timestamp| Some((timestamp, lineage.find_cut_before_gap(timestamp)?)));
        assert_eq!(Vec::from_iter(gap), [(22, 20), (23, 20)]);
    }

    #[test]
    fn only_a_change_of_the_results_version_is_an_upgrade() {
        let mut lineage = Lineage::default();
        let epochs = [(10, "3/a", 0), (20, "3/a", 0), (30, "3/b", 30), (40, "3/b", 30), (50, "3/a", 50)];
        for (first_cut, version, expected) in epochs {
            lineage.record_results_version(Some(version.into()), first_cut);
            lineage.enter_epoch(first_cut);
            assert_eq!((0..60).find(|timestamp| lineage.find_upgrade_after(*timestamp).is_none()), Some(expected));
        }
    }

    #[test]
    fn a_cut_that_skips_a_seen_one_is_refused() {
        let mut lineage = Lineage::default();
        lineage.enter_epoch(1);
        for (previous, timestamp) in [(0, 10), (20, 30), (10, 20), (20, 30)] {
            lineage.record_cut(previous, timestamp).unwrap();
        }
        assert_eq!(lineage.record_cut(20, 40), Err(LostCuts { seen: 30 }));
    }

    #[test]
    fn lineages_without_a_common_epoch_are_ordered_by_length_and_prove_nothing() {
        let mut short = Lineage::default();
        short.enter_epoch(0);
        let mut long = short.clone();
        (1..MAX_EPOCHS as u64).for_each(|id| long.enter_epoch(id));
        assert!(short.can_check(&long) && !Lineage::default().can_check(&short));
        long.enter_epoch(MAX_EPOCHS as u64);
        assert!(!short.can_check(&long));
        assert_eq!(long.epochs.len(), MAX_EPOCHS);
        assert_eq!([long.adopt_lineage(&short), short.adopt_lineage(&long)], [Ok(false), Ok(true)]);
        assert_eq!(short, long);
    }
}
