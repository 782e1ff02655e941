//! Copies the held changes of a table that a replica lacks from the other replicas of its log.
//!
//! A checkpoint has only the changes that were in memory. A replica that starts from another one's checkpoint therefore
//! lacks those that were spilled, which a view that is down or a subscriber that is away still needs.

use std::sync::Arc;
use std::time::Duration;

use tidemark_protocol::replica::Refusal;
use tidemark_repr::Timestamp;
use tidemark_runtime::timing::BACKGROUND_INTERVAL;
use tidemark_timeline::HoldKind;
use tokio::sync::Semaphore;

use super::FilePurpose;
use super::archiver::{COPY_INTERVAL, find_missing_bytes, record_copy_error, wait_for_next_copy};
use super::completeness::{Completeness, Peers};
use crate::host::{HostState, Replica};

/// A hold that moves with the clock overtakes a copy that starts at it. This much later, there is time for a request.
const EXPIRY_MARGIN_MS: u64 = 2000;

/// An idle transaction must not block restarts and drains for good. Compute workers wait as long by default.
const TRANSACTION_WAIT_TIMEOUT: Duration = Duration::from_secs(60);

/// Returns whether the new `replica` lacks the time of an open transaction, so that its peers have to stay. A checkpoint
/// has no earlier row versions, and its changes expire with their own holds.
pub(super) fn lacks_transaction_time(host: &HostState, replica: &Replica) -> bool {
    let (metadata, compaction) = (host.cluster.get_metadata(), host.cluster.compaction.borrow().clone());
    let Some(table) = metadata.catalog.get_item(replica.id.collection) else { return false };
    // A later time is unreadable only if compaction passed it before it was held, as it did on the peers.
    let initial_times = table.created_at..replica.initial_upper;
    let is_missing = |timestamp| initial_times.contains(&timestamp) && !replica.store.is_index_readable(timestamp);
    replica.registered_at.elapsed() < TRANSACTION_WAIT_TIMEOUT
        && compaction.list_transaction_times().any(is_missing)
        && Peers::list(host, replica.id).count_up_nodes() > 0
}

/// Returns the time after which the holds need every change of the table `replica`.
fn get_held_since(host: &HostState, replica: &Replica) -> Timestamp {
    let created_at =
        host.cluster.get_metadata().catalog.get_stored_item(replica.id.collection).map(|item| item.created_at);
    host.cluster.compaction.borrow().get_partition_since(replica.id).max(created_at.unwrap_or(Timestamp::MAX))
}

/// Returns whether `replica` has every held change, in memory or in files.
pub(super) fn has_held_changes(host: &HostState, replica: &Replica) -> bool {
    get_readable_since(host, replica) <= get_held_since(host, replica)
}

fn get_readable_since(host: &HostState, replica: &Replica) -> Timestamp {
    host.history.get_files(replica.id).extend_since(replica.store.get_since())
}

/// Returns whether `replica` lacks changes that an archive is still to be computed from, or the holds are unknown.
fn lacks_unarchived_changes(host: &HostState, replica: &Replica) -> bool {
    let compaction = host.cluster.compaction.borrow().clone();
    let hold = compaction.find_hold(HoldKind::Archive, replica.id.collection);
    let since = get_readable_since(host, replica);
    compaction.get_index_since() == 0 || hold.is_some_and(|hold| hold < since && !has_held_changes(host, replica))
}

/// Returns once no peer has a held change that `replica` lacks, and `completeness` says so.
pub(super) async fn copy_held_changes(
    host: Arc<HostState>,
    replica: Arc<Replica>,
    slots: Arc<Semaphore>,
    completeness: Arc<Completeness>,
) {
    let mut interval = COPY_INTERVAL;
    loop {
        let (slot, peers) = (slots.acquire().await, Peers::list(&host, replica.id));
        let missing_bytes = find_missing_bytes(&host.history);
        let mut result = copy_changes_after(&host, &replica, &peers, get_held_since(&host, &replica)).await;
        if result.as_ref().is_err_and(|error| matches!(error.downcast_ref(), Some(Refusal::Compacted { .. }))) {
            let since = get_held_since(&host, &replica).saturating_add(EXPIRY_MARGIN_MS);
            result = copy_changes_after(&host, &replica, &peers, since).await.map(|_| false);
        }
        drop(slot);
        match result {
            // A peer that is down may be the last one with those changes, if the others have lost their disks or lagged.
            Ok(true) if peers.get_down_nodes().is_empty() || !lacks_unarchived_changes(&host, &replica) => {
                return completeness.record_comparison(peers);
            }
            Ok(_) => interval = COPY_INTERVAL,
            Err(error) => {
                record_copy_error(replica.id, &error, &mut interval);
                // A full disk revokes the holds that retained history does not depend on.
                if error.is::<std::io::Error>() && !lacks_unarchived_changes(&host, &replica) {
                    metrics::counter!("tidemark_hold_revocations_total").increment(1);
                    return completeness.record_comparison(peers);
                }
            }
        }
        let has_disk_failed = interval.get_delay() > COPY_INTERVAL.get_delay();
        wait_for_next_copy(
            &host.history,
            if has_disk_failed { interval.get_delay() } else { BACKGROUND_INTERVAL },
            missing_bytes,
        )
        .await;
    }
}

/// Copies the missing changes after `cursor`. Returns false if a peer that did not answer may have more of them.
async fn copy_changes_after(
    host: &HostState,
    replica: &Replica,
    peers: &Peers,
    mut cursor: Timestamp,
) -> anyhow::Result<bool> {
    let (client, mut is_complete) = (&host.history_client, true);
    loop {
        let (memory_since, files) = (replica.store.get_since(), host.history.get_files(replica.id));
        cursor = cursor.max(files.revoked_since);
        if cursor >= memory_since {
            return Ok(is_complete);
        }
        cursor = files.list_changes_from(cursor + 1).last().map_or(cursor, |(_, times)| times.end - 1);
        let own_since = files.find_changes_since(cursor).map_or(memory_since, |since| since.min(memory_since));
        drop(files);
        if cursor >= own_since {
            continue;
        }
        let (mut replies, is_conclusive) = peers.call_all(|source| client.fetch_since(source, cursor)).await;
        // A peer may list changes that it cannot read, so attempts must not all choose the same one.
        rand::seq::SliceRandom::shuffle(&mut replies[..], &mut rand::rng());
        let best = replies.into_iter().filter_map(|(source, since)| Some((since?, source))).min_by_key(|best| best.0);
        is_complete &= is_conclusive || best.is_some_and(|(since, _)| since == cursor);
        cursor = match best.filter(|(since, _)| *since < own_since) {
            Some((since, source)) => {
                let is_retained = lacks_unarchived_changes(host, replica);
                let purpose = if is_retained { FilePurpose::RetainedChanges } else { FilePurpose::Spill };
                host.history.copy_changes(client, source, replica.id, (since, own_since + 1), purpose).await?
            }
            None => own_since,
        };
    }
}
