//! The placement of archives, which keep the history that `RETAIN HISTORY` requires on disk.
//!
//! Each partition of a table has an archive on the replicas of its log. A view has one archive, whatever its
//! generations, on the replicas of the default log. An archive is named by its partition in generation 0.

use std::ops::Range;

use tidemark_repr::{CollectionId, LogId, NodeId, PartitionId, Stage, Timestamp};

use crate::history::ObjectVersion;
use crate::layout::Generation;
use crate::metadata::Metadata;
use crate::{Catalog, Item};

/// Which times count as retained where the catalog does not show whether they were.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum RetainedTimes {
    /// Only those that an archive is known to have kept, whose absence is a loss.
    Certain,
    /// All that it can have kept, so that a worker which is down may have them.
    Possible,
}

impl Item {
    /// Lists the archives of this collection.
    pub fn list_archives(&self) -> impl Iterator<Item = PartitionId> {
        let archive_count = if self.get_retain_history_ms() > 0 { self.get_partition_count() } else { 0 };
        (0..archive_count).map(|index| PartitionId::new(self.id, index))
    }
}

impl Catalog {
    /// Lists the archives of all collections.
    pub fn list_archives(&self) -> impl Iterator<Item = PartitionId> {
        self.list_collections().flat_map(|item| item.list_archives())
    }

    /// Returns whether the archives of `collection` need no time between `from` and `since`, because those precede its
    /// retention or are times of a restore.
    pub fn is_unretained_gap(&self, collection: CollectionId, from: Timestamp, since: Timestamp) -> bool {
        self.get_item(collection).is_some_and(|item| since <= item.retention_start)
            || self.list_restore_intervals().iter().any(|interval| interval.start <= from + 1 && since <= interval.end)
    }

    /// Lists the parts of `times` that the archives of `collection` have kept, unless those times have expired.
    pub fn list_retained_parts(
        &self,
        collection: CollectionId,
        times: Range<Timestamp>,
        kind: RetainedTimes,
    ) -> Vec<Range<Timestamp>> {
        let Some(item) = self.get_item(collection) else { return Vec::new() };
        let mut lower = times.start.max(self.find_first_retained_timestamp(item, kind));
        let mut parts = Vec::new();
        for load in self.list_restore_intervals() {
            parts.push(lower..load.start.min(times.end));
            lower = lower.max(load.end);
        }
        parts.push(lower..times.end);
        parts.retain(|part| !part.is_empty());
        parts
    }

    /// Returns a time from which no earlier, shorter retention of `item` has let history expire. Before the catalog's own
    /// history, such a retention is unknown, and so are the restores of early releases.
    fn find_first_retained_timestamp(&self, item: &Item, kind: RetainedTimes) -> Timestamp {
        let expiries = self.list_ended_versions().filter_map(|(ended_at, version)| match version {
            ObjectVersion::Item(id, Some(earlier)) if *id == item.id => {
                Some(ended_at.saturating_sub(earlier.get_retain_history_ms()))
                    .filter(|_| (1..item.get_retain_history_ms()).contains(&earlier.get_retain_history_ms()))
            }
            _ => None,
        });
        let known_since = if kind == RetainedTimes::Certain { self.get_history_since() } else { 0 };
        let starts = [self.get_first_timestamp(item), item.retention_start, known_since];
        expiries.chain(starts).fold(0, Ord::max)
    }
}

impl Metadata {
    /// Returns the archive with the same rows as `partition`.
    pub fn find_archive(&self, partition: PartitionId) -> Option<PartitionId> {
        let is_split = self.get_generation(partition).is_some_and(|view| view.count_partitions(Stage::Output) > 1);
        let item = self.catalog.get_item(partition.collection).filter(|_| partition.stage == Stage::Output)?;
        let is_known = partition.generation == 0 || self.get_generation(partition).is_some();
        item.list_archives().nth(partition.index as usize).filter(|_| is_known && !is_split)
    }

    /// Returns the first later generation that reads the archive, if `partition` is an output that is split and so cannot.
    /// Such an output remains for a while after `SET (RETAIN HISTORY ...)`.
    pub fn find_archived_successor(&self, partition: PartitionId) -> Option<&Generation> {
        self.catalog.get_item(partition.collection)?.list_archives().next()?;
        let generations = self.layouts.get(&partition.collection)?.list_generations().iter();
        let mut generations = generations.skip_while(|generation| generation.id != partition.generation);
        let is_split = |generation: &Generation| generation.count_partitions(Stage::Output) > 1;
        generations.next().filter(|generation| partition.stage == Stage::Output && is_split(generation))?;
        generations.find(|generation| !is_split(generation))
    }

    /// Returns the log whose replicas keep `archive`.
    pub fn get_archive_log(&self, archive: PartitionId) -> LogId {
        self.get_log(archive).unwrap_or(Self::DEFAULT_LOG)
    }

    /// Returns the workers that must have a copy of `archive`.
    pub fn get_archive_replicas(&self, archive: PartitionId) -> &[NodeId] {
        self.logs.get(&self.get_archive_log(archive)).map_or(&[], |log| &log.replicas)
    }

    /// Lists the workers that keep a copy of `archive`: its replicas, and the former ones from which they still copy.
    pub fn list_archivers(&self, archive: PartitionId) -> impl Iterator<Item = NodeId> {
        let log = self.logs.get(&self.get_archive_log(archive));
        log.into_iter().flat_map(|log| log.replicas.iter().chain(&log.retiring)).copied()
    }

    /// Returns whether `partition` names an archive of which `node` keeps a copy.
    pub fn is_archiver(&self, node: NodeId, partition: PartitionId) -> bool {
        self.find_archive(partition) == Some(partition) && self.list_archivers(partition).any(|other| other == node)
    }

    /// Returns whether `down_nodes` may include a majority that keeps a time of `partition`. Former replicas count until
    /// `drain --discard-history` removes them.
    pub fn is_history_majority(&self, partition: PartitionId, down_nodes: &[NodeId]) -> bool {
        down_nodes.len() > self.get_archive_replicas(partition).len() / 2
    }

    /// Lists the replicas that compute the changes of `archive`.
    pub fn list_archive_producers(&self, archive: PartitionId) -> Vec<(PartitionId, NodeId)> {
        let partitions = self.list_partitions(archive.collection);
        let partitions = partitions.filter(|partition| self.find_archive(*partition) == Some(archive));
        partitions
            .flat_map(|partition| self.get_replicas(partition).iter().map(move |node| (partition, *node)))
            .collect()
    }
}
