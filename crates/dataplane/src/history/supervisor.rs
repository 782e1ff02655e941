//! Runs the tasks that copy history to an ingest worker, and reports for which logs they have caught up.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Weak};

use tidemark_catalog::metadata::Metadata;
use tidemark_client::ControlClient;
use tidemark_protocol::control::Report;
use tidemark_protocol::history::ArchiveStatus;
use tidemark_repr::{LogId, PartitionId, Timestamp};
use tidemark_runtime::task::JoinSet;
use tidemark_runtime::timing::{BACKGROUND_INTERVAL, MAINTENANCE_INTERVAL};
use tokio::sync::Semaphore;
use tokio::time::Instant;

use super::archiver::{build_status, follow_archive};
use super::completeness::Completeness;
use super::held_changes::{copy_held_changes, has_held_changes, lacks_transaction_time};
use crate::host::{HostState, Replica};

/// The partitions that a worker copies at the same time, which bounds their load on the disk of the logs.
const MAX_CONCURRENT_COPIES: usize = 4;
/// If the published timestamp advances by more than this at once, the worker may have been paused or cut off while the
/// other copies advanced.
const ABSENCE_MS: u64 = 2000;

#[derive(Default)]
struct RunningCopy {
    completeness: Arc<Completeness>,
    is_full: Arc<AtomicBool>,
    task: JoinSet<()>,
}

struct Supervisor {
    host: Arc<HostState>,
    slots: Arc<Semaphore>,
    archives: BTreeMap<PartitionId, RunningCopy>,
    /// The copies of held changes. A replica that loads a peer's checkpoint is registered anew, and needs a new copy.
    tables: BTreeMap<PartitionId, (Weak<Replica>, RunningCopy)>,
    /// The result of the previous round. What is created in these logs has no history yet that a peer alone could have.
    complete_logs: BTreeSet<LogId>,
}

/// Runs until it is dropped.
pub(crate) async fn maintain_archives(host: Arc<HostState>, control: ControlClient) {
    let mut supervisor = Supervisor {
        host: host.clone(),
        slots: Arc::new(Semaphore::new(MAX_CONCURRENT_COPIES)),
        archives: BTreeMap::new(),
        tables: BTreeMap::new(),
        complete_logs: BTreeSet::new(),
    };
    let (mut reported, mut was_history_full) = (BTreeMap::new(), false);
    let (mut published, mut reported_logs) = (host.cluster.published.clone(), BTreeSet::new());
    let (mut seen_timestamp, mut seen_restore_end) = (host.cluster.get_published_timestamp(), 0);
    loop {
        let (metadata, node) = (host.cluster.get_metadata(), host.cluster.node_id);
        let logs = metadata.logs.iter().filter(|(_, log)| log.replicas.contains(&node) || log.retiring.contains(&node));
        let logs = BTreeSet::from_iter(logs.map(|(id, _)| *id));
        let restore_end = metadata.catalog.get_last_restore_end();
        // A restore uploads its files only to a majority.
        if std::mem::replace(&mut seen_restore_end, restore_end) != restore_end && restore_end < Timestamp::MAX {
            supervisor.archives.values().for_each(|copy| copy.completeness.record_absence(restore_end));
        }
        let statuses = supervisor.update_archives(&metadata);
        let mut incomplete_logs = supervisor.update_tables(&metadata, &logs, &statuses);
        let incomplete_archives = statuses.iter().filter(|(_, status)| !status.is_complete);
        incomplete_logs.extend(incomplete_archives.map(|(archive, _)| metadata.get_archive_log(*archive)));
        let is_history_full = host.is_history_full();
        if statuses != reported || is_history_full != was_history_full {
            was_history_full = is_history_full;
            reported.clone_from(&statuses);
            control.send_report(Report::Archives { statuses, is_history_full });
        }
        let complete_logs = &logs - &incomplete_logs;
        supervisor.complete_logs.clone_from(&complete_logs);
        if complete_logs != reported_logs {
            reported_logs.clone_from(&complete_logs);
            host.complete_logs.lock().clone_from(&complete_logs);
            control.send_report(Report::CompleteHistories(complete_logs.into_iter().collect()));
        }
        let is_awaited = !incomplete_logs.is_empty();
        let deadline = Instant::now() + if is_awaited { MAINTENANCE_INTERVAL } else { BACKGROUND_INTERVAL };
        // The leaders of this worker's logs accept retained changes until they learn that it is full.
        while Instant::now() < deadline && host.is_history_full() == is_history_full {
            let absence = published.wait_for(|published| published.timestamp > seen_timestamp + ABSENCE_MS);
            if matches!(tokio::time::timeout(MAINTENANCE_INTERVAL, absence).await, Ok(Err(_))) {
                tokio::time::sleep(MAINTENANCE_INTERVAL).await;
            }
            let timestamp = host.cluster.get_published_timestamp();
            if timestamp > std::mem::replace(&mut seen_timestamp, timestamp) + ABSENCE_MS {
                supervisor.archives.values().for_each(|copy| copy.completeness.record_absence(timestamp));
                supervisor.complete_logs.clear();
                break;
            }
        }
    }
}

impl Supervisor {
    /// Starts and stops the tasks of archives, and returns the state of each.
    fn update_archives(&mut self, metadata: &Metadata) -> BTreeMap<PartitionId, ArchiveStatus> {
        let host = &self.host;
        let is_local = |archive: &PartitionId| metadata.is_archiver(host.cluster.node_id, *archive);
        self.archives.retain(|archive, _| is_local(archive));
        for archive in metadata.catalog.list_archives().filter(is_local) {
            self.archives.entry(archive).or_insert_with(|| {
                let mut copy = RunningCopy::default();
                let is_new = self.complete_logs.contains(&metadata.get_archive_log(archive));
                if is_new {
                    copy.completeness.record_full_coverage(host, archive);
                }
                copy.task.spawn(follow_archive(
                    host.clone(),
                    archive,
                    self.slots.clone(),
                    copy.completeness.clone(),
                    copy.is_full.clone(),
                    is_new,
                ));
                copy
            });
        }
        let describe_copy = |(archive, copy): (&PartitionId, &RunningCopy)| {
            let is_full = copy.is_full.load(Ordering::Relaxed);
            (*archive, build_status(host, *archive, copy.completeness.is_complete(host, *archive), is_full))
        };
        self.archives.iter().map(describe_copy).collect()
    }

    /// Starts the copies of held changes that the tables of `logs` need. Returns the logs that wait for one.
    fn update_tables(
        &mut self,
        metadata: &Metadata,
        logs: &BTreeSet<LogId>,
        archives: &BTreeMap<PartitionId, ArchiveStatus>,
    ) -> BTreeSet<LogId> {
        let (host, replicas, mut incomplete_logs) = (&self.host, self.host.replicas.load(), BTreeSet::new());
        let mut previous_tables = std::mem::take(&mut self.tables);
        let tables = metadata.catalog.list_stored_items().filter(|item| item.as_table().is_some());
        for partition in tables.flat_map(|item| metadata.list_partitions(item.id)) {
            let Some(log) = metadata.get_log(partition).filter(|log| logs.contains(log)) else { continue };
            let previous = previous_tables.remove(&partition);
            let Some(replica) = replicas.get(&partition) else {
                let is_new_table = previous.is_none() && self.complete_logs.contains(&log);
                incomplete_logs.extend((!is_new_table).then_some(log));
                continue;
            };
            let previous = previous.filter(|(previous_replica, _)| previous_replica.as_ptr() == Arc::as_ptr(replica));
            let mut copy = previous.map(|(_, copy)| copy).unwrap_or_default();
            copy.task.try_join_next();
            let is_complete = copy.completeness.is_complete(host, partition);
            if !is_complete && has_held_changes(host, replica) {
                copy = RunningCopy::default();
                copy.completeness.record_full_coverage(host, partition);
            } else if !is_complete {
                incomplete_logs.insert(log);
                // The table's own archive goes first, because it has most of the same changes.
                if copy.task.is_empty() && archives.get(&partition).is_none_or(|status| status.is_complete) {
                    let (slots, completeness) = (self.slots.clone(), copy.completeness.clone());
                    copy.task.spawn(copy_held_changes(host.clone(), replica.clone(), slots, completeness));
                }
            }
            incomplete_logs.extend(lacks_transaction_time(host, replica).then_some(log));
            self.tables.insert(partition, (Arc::downgrade(replica), copy));
        }
        incomplete_logs
    }
}
