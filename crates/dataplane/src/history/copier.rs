//! Copies the times that a directory lacks of one archive from whichever node has them.
//!
//! The same procedure follows a view, fills a new or damaged copy, and writes a backup.

use std::hash::{DefaultHasher, Hash, Hasher};
use std::ops::Range;
use std::sync::Arc;

use anyhow::Context;
use tidemark_catalog::{Catalog, RetainedTimes};
use tidemark_client::{HistoryClient, HistorySource};
use tidemark_protocol::history::{ErrorInterval, Extent, HistorySpan};
use tidemark_protocol::replica::Refusal;
use tidemark_repr::{CollectionId, Diff, NodeId, PartitionId, Timestamp, UpdateBatch, work};
use tidemark_runtime::pool::{self, Priority};

use super::directory::PartReader;
use super::file_set::FileSet;
use super::gap_proof::find_earlier_span;
use super::{FilePurpose, HistoryDirectory, HistoryFile};

/// What the nodes that are up have from some time onwards.
#[derive(Default)]
struct SearchResult {
    /// The span that starts first.
    best: Option<(HistorySource, HistorySpan)>,
    /// Whether a replica that did not answer may have an earlier span.
    has_silent_replica: bool,
    /// Whether a copy of the archive that did not answer may have an earlier span.
    has_silent_archiver: bool,
}

/// The source of the last copied changes, and their last time.
type CopyPosition = Option<(HistorySource, Timestamp)>;

/// Extends the copy of one archive in one directory.
pub struct ArchiveCopier {
    client: HistoryClient,
    directory: Arc<HistoryDirectory>,
    archive: PartitionId,
    /// Where the last copy to the end of the archive has stopped.
    last_copy: CopyPosition,
    /// The same for a copy of times before an interval, which must not cost the end of the archive a snapshot.
    last_backfill: CopyPosition,
    /// Whether no later comparison adds the times that this copy skips.
    is_backup: bool,
    /// The sources that have failed since the last success, the latest last. They may list times that they cannot read.
    failed_nodes: Vec<NodeId>,
}

impl ArchiveCopier {
    /// Creates a copier that writes `archive` to `directory`.
    pub fn new(client: HistoryClient, directory: Arc<HistoryDirectory>, archive: PartitionId) -> Self {
        Self {
            client,
            directory,
            archive,
            last_copy: None,
            last_backfill: None,
            is_backup: false,
            failed_nodes: Vec::new(),
        }
    }

    /// Like [`Self::new`], but a copy with missing times is complete exactly if enough workers prove them gone.
    pub fn new_for_backup(client: HistoryClient, directory: Arc<HistoryDirectory>, archive: PartitionId) -> Self {
        Self { is_backup: true, ..Self::new(client, directory, archive) }
    }

    /// Returns the time after the last one that the directory can read, or 0.
    pub fn get_upper(&self) -> Timestamp {
        self.directory.get_files(self.archive).list_intervals().last().map_or(0, |interval| interval.end)
    }

    /// Returns the first time that the archive should have.
    pub fn get_required_since(&self) -> Timestamp {
        let (cluster, collection) = (self.client.get_cluster(), self.archive.collection);
        let catalog = &cluster.get_metadata().catalog;
        let first_timestamp = catalog.get_item(collection).map_or(0, |item| catalog.get_first_timestamp(item));
        let hold = cluster.compaction.borrow().find_hold(tidemark_timeline::HoldKind::Retention, collection);
        catalog.round_archive_since(collection, hold.unwrap_or(0)).max(first_timestamp)
    }

    /// Lists the retained times below the upper at which the directory has neither rows nor an error.
    pub fn list_gaps(&self, kind: RetainedTimes) -> Vec<Range<Timestamp>> {
        let catalog = &self.client.get_cluster().get_metadata().catalog;
        list_gaps(
            &self.directory.get_files(self.archive),
            catalog,
            self.archive.collection,
            self.get_required_since(),
            kind,
        )
    }

    /// Copies what other nodes have of `times`. Returns false if another copy of the archive may have more of them.
    pub async fn copy_missing_times(&mut self, times: Range<Timestamp>) -> anyhow::Result<bool> {
        let (mut cursor, mut is_complete) = (times.start, true);
        let first_required = self.get_required_since();
        loop {
            let intervals = self.directory.get_files(self.archive).list_intervals();
            let current_interval = intervals.iter().find(|interval| interval.contains(&cursor));
            cursor = current_interval.map_or(cursor, |interval| interval.end - 1);
            if cursor + 1 >= times.end {
                return Ok(is_complete);
            }
            let next_since = intervals.iter().map(|interval| interval.start).find(|since| *since > cursor);
            let gap_upper = next_since.map_or(times.end, |since| times.end.min(since + 1));
            let mut position = if next_since.is_some() { self.last_backfill } else { self.last_copy };
            let SearchResult { best, has_silent_replica, has_silent_archiver } =
                self.search_sources(cursor, position).await;
            // Expired times are worth copying only to continue from a snapshot.
            if cursor < first_required && best.is_none_or(|(_, span)| span.since > cursor) {
                cursor = first_required;
                continue;
            }
            is_complete &= !has_silent_archiver;
            // Extending the archive releases the hold on the skipped times, so it needs proof that they are gone.
            let may_skip = next_since.is_some() || !(has_silent_replica || has_silent_archiver);
            // A gap in another copy has had that proof. The files that a view's replica has spilled prove nothing.
            let metadata = self.client.get_cluster().get_metadata();
            let best = best.filter(|(source, span)| {
                let is_archived =
                    !span.is_live && metadata.list_archivers(self.archive).any(|node| node == source.node);
                span.since < next_since.unwrap_or(times.end).min(times.end) && (may_skip || is_archived)
            });
            if let Some(since) = best.map(|(_, span)| span.since).or(next_since)
                && metadata.get_log(self.archive).is_none()
            {
                let skipped_times = current_interval.map_or(cursor, |interval| interval.end)..since;
                self.copy_error_intervals(best.map(|(source, _)| source), skipped_times).await?;
            }
            cursor = match (best, next_since) {
                (Some((source, span)), _) => {
                    let result = self.copy_span(source, span, gap_upper, &mut position).await;
                    *if next_since.is_some() { &mut self.last_backfill } else { &mut self.last_copy } = position;
                    self.failed_nodes.retain(|node| result.is_err() && *node != source.node);
                    self.failed_nodes.extend(result.is_err().then_some(source.node));
                    result?
                }
                (None, Some(since)) => since,
                (None, None) => return Ok(is_complete),
            };
        }
    }

    /// Copies the errors at `times`, for which no node has rows. It fails unless `next_source` answers, whose span follows.
    async fn copy_error_intervals(
        &self,
        next_source: Option<HistorySource>,
        times: Range<Timestamp>,
    ) -> anyhow::Result<()> {
        let copy_from = |source| self.directory.copy_error_intervals(&self.client, source, self.archive, times.clone());
        if let Some(source) = next_source {
            copy_from(source).await?;
        }
        for node in Vec::from_iter(self.client.get_cluster().get_metadata().list_archivers(self.archive)) {
            // The next comparison asks again.
            copy_from(HistorySource::new(node, self.archive))
                .await
                .or_else(|error| error.downcast::<Refusal>().map(drop))?;
        }
        Ok(())
    }

    async fn search_sources(&self, from: Timestamp, position: CopyPosition) -> SearchResult {
        let cluster = self.client.get_cluster();
        let metadata = cluster.get_metadata();
        let archivers: Vec<NodeId> = metadata.list_archivers(self.archive).collect();
        let mut candidates = metadata.list_archive_producers(self.archive);
        for node in &archivers {
            if !candidates.contains(&(self.archive, *node)) {
                candidates.push((self.archive, *node));
            }
        }
        // The local replica of a table costs no network, and the previous source of a view no snapshot.
        // A view's replica may compact the oldest retained time between two requests, which an archive does not.
        let (last_node, is_expiring) = (position.map(|(source, _)| source.node), from <= self.get_required_since());
        // The copies end at different times at an upgrade. All must pass to the new build's rows at the latest of those.
        let prefers_archives = cluster.may_have_earlier_results(self.archive.collection, from + 1);
        candidates.sort_by_key(|(_, node)| {
            let failure_index = self.failed_nodes.iter().position(|failed| failed == node);
            (
                prefers_archives && !archivers.contains(node),
                failure_index,
                *node != cluster.node_id,
                Some(*node) != last_node,
                is_expiring && !archivers.contains(node),
            )
        });
        let (mut result, mut witnesses) = (SearchResult::default(), Vec::new());
        let (log, mut closed_nodes) = (metadata.get_archive_log(self.archive), Vec::new());
        for (partition, node) in candidates {
            if prefers_archives && result.has_silent_archiver && !self.is_backup && !archivers.contains(&node) {
                break;
            }
            let response = self.client.fetch_span(HistorySource::new(node, partition), from).await;
            witnesses.extend(response.is_ok().then_some(node));
            match response {
                Ok(Some(span)) if result.best.is_none_or(|(_, best)| span.since < best.since) => {
                    let best = Some((HistorySource { node, partition, process_nonce: Some(span.process_nonce) }, span));
                    if span.since == from {
                        return SearchResult { best, ..SearchResult::default() };
                    }
                    result.best = best;
                }
                Ok(_) => {}
                Err(_) if self.client.is_node_down(node) => {}
                Err(_) if self.client.is_replica_closed(node, log) => closed_nodes.push(node),
                Err(_) if archivers.contains(&node) => result.has_silent_archiver = true,
                Err(_) => result.has_silent_replica = true,
            }
        }
        if !closed_nodes.is_empty() {
            let is_unavailable = |node: &NodeId| closed_nodes.contains(node) || self.client.is_node_down(*node);
            let unavailable_nodes: Vec<NodeId> = archivers.iter().copied().filter(is_unavailable).collect();
            result.has_silent_archiver |= metadata.is_history_majority(self.archive, &unavailable_nodes);
        }
        if self.is_backup {
            let known_since = result.best.map_or(Timestamp::MAX, |(_, span)| span.since);
            let earlier = find_earlier_span(&self.client, self.archive, from, known_since, &witnesses).await;
            result.has_silent_archiver = earlier.is_err();
            result.best = earlier.ok().flatten().or(result.best);
        }
        result
    }

    /// Copies one file of the changes of `span` below `upper`, after a snapshot if one is due. Returns their last time.
    async fn copy_span(
        &self,
        source: HistorySource,
        span: HistorySpan,
        upper: Timestamp,
        position: &mut CopyPosition,
    ) -> anyhow::Result<Timestamp> {
        let (since, upper) = (span.since, upper.min(span.upper));
        let is_view = self.client.get_cluster().get_metadata().get_log(self.archive).is_none();
        let may_be_other_build = is_view && (span.has_snapshot || *position != Some((source, since)));
        let is_snapshot_due = self.directory.get_files(self.archive).is_snapshot_due(since, self.get_required_since());
        if is_snapshot_due || (may_be_other_build && !self.has_equal_contents(source, since).await?) {
            self.copy_snapshot(source, since).await?;
        }
        *position = Some((source, since));
        let purpose = FilePurpose::RetainedChanges;
        let last_timestamp =
            self.directory.copy_changes(&self.client, source, self.archive, (since, upper), purpose).await?;
        *position = Some((source, last_timestamp));
        Ok(last_timestamp)
    }

    /// Returns whether the directory has the rows and errors of `source` at `timestamp`. The later changes of `source`
    /// then need no snapshot, whichever build has computed them.
    async fn has_equal_contents(&self, source: HistorySource, timestamp: Timestamp) -> Result<bool, Refusal> {
        let Some(parts) = self.directory.get_files(self.archive).find_contents(timestamp) else { return Ok(false) };
        let (mut scan, mut difference) = (self.client.create_snapshot_scan(source, timestamp), 0_u64);
        while let Some(batch) = scan.fetch_batch().await? {
            difference = difference.wrapping_add(compute_checksum(vec![batch]).await);
        }
        let mut reader = self.directory.create_reader(parts);
        loop {
            match reader.read_block().await {
                Ok(Some(changes)) => difference = difference.wrapping_sub(compute_checksum(changes.batches).await),
                Ok(None) => return Ok(difference == 0),
                // The reader has reported the file, and a new snapshot does not depend on it.
                Err(_) => return Ok(false),
            }
        }
    }

    async fn copy_snapshot(&self, source: HistorySource, timestamp: Timestamp) -> anyhow::Result<()> {
        let (mut scan, mut writer) = (self.client.create_snapshot_scan(source, timestamp), None);
        while let Some(batch) = scan.fetch_batch().await? {
            writer = Some(self.directory.write_batches(writer, vec![batch], FilePurpose::RetainedSnapshot).await?);
        }
        let writer = writer.context("a scan has no reply")?;
        Ok(self.directory.finish_file(writer, self.archive, Extent::new_snapshot(timestamp)).await?)
    }
}

/// Lists the retained times of `collection` from `since` to the upper of `files` that have neither rows nor an error.
pub(super) fn list_gaps(
    files: &FileSet,
    catalog: &Catalog,
    collection: CollectionId,
    since: Timestamp,
    kind: RetainedTimes,
) -> Vec<Range<Timestamp>> {
    let mut gaps = Vec::new();
    // A restore brings history from before the creation of its relation. Earlier releases did not store its start.
    // A copy is filled from the oldest time on, and was compared at the upgrade, so one that has any of it has that start.
    let (item, intervals) =
        (catalog.get_item(collection).filter(|item| item.retention_start == 0), files.list_intervals());
    let start = item.and_then(|item| match kind {
        RetainedTimes::Certain => Some(item.created_at),
        RetainedTimes::Possible => intervals.first().map(|first| first.start).filter(|start| *start < item.created_at),
    });
    let mut lower = start.unwrap_or(0).max(since);
    for interval in intervals {
        if lower < interval.start {
            gaps.extend(catalog.list_retained_parts(collection, lower..interval.start, kind));
        }
        lower = since.max(interval.end);
    }
    gaps.retain(|gap| !files.has_errors_throughout(gap));
    gaps
}

/// Returns the sum of each update's hash times its diff, which depends neither on their order nor on consolidation.
pub fn compute_batch_checksum(batch: &UpdateBatch) -> u64 {
    fn hash_update(value: impl Hash, diff: Diff) -> u64 {
        let mut hasher = DefaultHasher::new();
        value.hash(&mut hasher);
        hasher.finish().wrapping_mul(diff as u64)
    }
    let rows = batch.rows.iter().map(|(row, diff)| hash_update(row.as_bytes(), diff));
    rows.chain(batch.errors.iter().map(|(error, diff)| hash_update(error, *diff))).fold(0, u64::wrapping_add)
}

/// Returns the sum of [`compute_batch_checksum`] over `batches`, which a background job computes.
pub async fn compute_checksum(batches: Vec<UpdateBatch>) -> u64 {
    let sum_hashes = move || {
        let batches = batches.iter().inspect(|batch| work::charge_rows(batch.rows.len()));
        batches.map(compute_batch_checksum).fold(0, u64::wrapping_add)
    };
    pool::run_job(Priority::Background, sum_hashes).await
}

/// Adds the updates of `file` to the archive `target`.
pub async fn upload_file(client: &HistoryClient, target: HistorySource, file: Arc<HistoryFile>) -> anyhow::Result<()> {
    let (extent, mut reader, mut cursor) = (file.extent, PartReader::from_file(file), None);
    while let Some(changes) = reader.read_block().await? {
        cursor = client.write_file(target, cursor, changes.batches, None).await?;
    }
    client.write_file(target, cursor, Vec::new(), Some(extent)).await?;
    Ok(())
}

/// Returns whether the archive `target` can read every time that `files` make readable.
pub async fn has_uploaded_files(client: &HistoryClient, target: HistorySource, files: &[Arc<HistoryFile>]) -> bool {
    let mut expected = FileSet::default();
    files.iter().for_each(|file| drop(expected.insert_file(file.clone())));
    for Extent { lower, upper, .. } in files.iter().map(|file| file.extent).filter(|extent| extent.is_error) {
        let errors = client.fetch_error_intervals(target, lower..upper).await.unwrap_or_default();
        let extend = |end, error: &ErrorInterval| (error.times.start <= end).then_some(error.times.end);
        if errors.iter().try_fold(lower, extend) < Some(upper) {
            return false;
        }
    }
    let Ok(intervals) = client.fetch_intervals(target).await else { return false };
    let is_readable =
        |times: &Range<Timestamp>| intervals.iter().any(|outer| outer.start <= times.start && times.end <= outer.end);
    expected.list_intervals().iter().all(is_readable)
}

#[cfg(test)]
mod tests {
    use tidemark_catalog::{CatalogOp, Item, ItemKind, QualifiedName, RestoreStep, build_source_table};

    use super::*;

    #[test]
    fn a_restored_history_without_a_stored_start_is_complete_in_a_copy_that_has_it() {
        let (mut source, name) = (Catalog::default(), QualifiedName { schema: "public".into(), item: "docks".into() });
        source.apply(&build_source_table(&name, "postgres", Vec::new(), Vec::new()).unwrap(), 100).unwrap();
        let mut item = Item::clone(source.find_item("public", "docks").unwrap());
        let ItemKind::Table(table) = &mut item.kind else { panic!("docks is no table") };
        table.retain_history_ms = 1_000_000;
        let mut catalog = Catalog::default();
        for step in [source.build_restore_start(), RestoreStep::AddItem(item.into()), RestoreStep::Finish] {
            catalog.apply(&CatalogOp::Restore { backup_timestamp: 200, step }, 300).unwrap();
        }
        let partition = PartitionId::new(catalog.find_item("public", "docks").unwrap().id, 0);
        let count_gaps = |intervals: &[(Timestamp, Timestamp)]| {
            let mut files = FileSet::default();
            for &(since, upper) in intervals {
                for extent in [Extent::new_snapshot(since), Extent::new_changes(since + 1..upper)] {
                    files.insert_file(Arc::new(HistoryFile { partition, extent, byte_count: 1, path: "".into() }));
                }
            }
            list_gaps(&files, &catalog, partition.collection, 0, RetainedTimes::Possible).len()
        };
        assert_eq!(count_gaps(&[(100, 201), (300, 400)]), 0);
        assert_eq!(count_gaps(&[(100, 150), (300, 400)]), 1);
        assert_eq!(count_gaps(&[(300, 400)]), 1);
    }
}
