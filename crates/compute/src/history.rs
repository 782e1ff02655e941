//! Restores the history that a rebuilt view owes to its holds.
//!
//! A second, temporary dataflow replays the inputs from the view's since to the snapshot of the
//! live one. Dataflows are deterministic, so its updates are exactly those that the lost replica
//! emitted, and they lead to the live dataflow's snapshot. Until they are installed, requests for
//! older times wait instead of failing. `RETAIN HISTORY` needs only the changes that its archive lacks.

use std::sync::{Arc, Weak};
use std::time::Duration;

use tidemark_client::StreamError;
use tidemark_dataplane::{HISTORY_FILE_BYTES, HostedPartition};
use tidemark_repr::{Timestamp, UpdateBatch};
use tidemark_store::Changes;
use tidemark_timeline::{Compaction, HoldKind};

use crate::pipeline::{Pipeline, PipelineError};
use crate::view::{COMPACTED_RETRY_DELAY, View};

/// How long a restoration waits for the other views of the worker to hydrate.
const HYDRATION_WAIT_TIMEOUT: Duration = Duration::from_secs(5);

/// A since that has overtaken a replay is moving, so the next attempt starts this much later.
const RETRY_MARGIN_MS: u64 = 200;

/// A replay starts again once the required since is this far ahead of it. A since that moves with the clock gets there
/// only after the replay has become unnecessary, but one jumps when the coordinator learns what an archive has.
const MAX_UNNEEDED_REPLAY_MS: u64 = 120_000;

/// Extends `partition`, whose snapshot is at `as_of`, back to the view's since as far as the inputs
/// allow. It does not keep the partition registered.
pub(crate) async fn restore_history(view: Arc<View>, partition: Weak<HostedPartition>, as_of: Timestamp) {
    let mut compaction_watch = view.worker.control.watch_compaction();
    // Before the first command every time is 0, and the holds are unknown.
    let _ = compaction_watch.wait_for(|compaction| compaction.get_index_since() > 0).await;
    let set_restoring =
        |is_restoring| partition.upgrade().inspect(|partition| partition.set_restoring_history(is_restoring));
    if !is_history_required(&view, &view.worker.control.get_compaction(), as_of) {
        set_restoring(false);
        // `RETAIN HISTORY` may be set while a replica or a generation that is about to leave still serves earlier times.
        let is_archived = |compaction: &Compaction| compaction.find_hold(HoldKind::Archive, view.item.id).is_some();
        let has_expired = |compaction: &Compaction| compaction.get_partition_since(view.get_partition_id()) >= as_of;
        let _ = compaction_watch.wait_for(|compaction| is_archived(compaction) || has_expired(compaction)).await;
        if !is_history_required(&view, &view.worker.control.get_compaction(), as_of) {
            return;
        }
        set_restoring(true);
    }
    let history = tokio::select! {
        biased;
        _ = compaction_watch.wait_for(|compaction| !is_history_required(&view, compaction, as_of)) => None,
        history = replay_with_retries(&view, as_of) => history,
    };
    // A spill of later changes, even one that is still running, frees these from memory without writing them.
    if let Some((since, batches)) = history.clone() {
        spill_changes(&view, since, Changes { batches, upper: as_of + 1 }).await;
    }
    let Some(partition) = partition.upgrade() else {
        return;
    };
    if let Some((since, batches)) = history {
        tracing::info!(view = %view.item.name, since, as_of, "restored the history of the view");
        partition.get_store().restore_history(since, batches);
    }
    partition.set_restoring_history(false);
}

/// The history that every collection keeps by default is promised to nobody, and is not replayed.
fn is_history_required(view: &View, compaction: &Compaction, as_of: Timestamp) -> bool {
    !view.get_partition_id().is_copy()
        && view.item.created_at < as_of
        && compaction.is_history_promised(view.item.id, as_of)
}

/// Returns a since and all updates after it through `as_of`.
async fn replay_with_retries(view: &View, as_of: Timestamp) -> Option<(Timestamp, Vec<UpdateBatch>)> {
    let _ = tokio::time::timeout(HYDRATION_WAIT_TIMEOUT, view.worker.hydrating_views.closed()).await;
    let mut since = view.get_required_since();
    while since < as_of {
        match replay_updates(view, since, as_of).await {
            Ok(Some(history)) => return Some(history),
            Ok(None) => since = view.get_required_since(),
            Err(PipelineError::Input(StreamError::Compacted { since: input_since, .. })) => {
                tokio::time::sleep(COMPACTED_RETRY_DELAY).await;
                let required_since = view.get_required_since();
                // An input that was restored to exactly the required since leaves no room for a margin.
                let is_available = required_since > since && required_since >= input_since;
                since = if is_available { required_since } else { input_since.max(since) + RETRY_MARGIN_MS };
            }
            Err(error) => {
                tracing::warn!(view = %view.item.name, %error, "cannot restore the history of the view");
                break;
            }
        }
    }
    None
}

/// Like [`replay_with_retries`] for one attempt. Returns `None` if it should start again at a later time.
async fn replay_updates(
    view: &View,
    mut since: Timestamp,
    as_of: Timestamp,
) -> Result<Option<(Timestamp, Vec<UpdateBatch>)>, PipelineError> {
    let mut pipeline = Pipeline::open(view, since)?;
    let mut advance = pipeline.receive_advance().await?;
    // The inputs have their history by now, so the holder of a slot waits for no other restoration.
    let _slot = view.worker.restoration_slots.acquire().await;
    pipeline.load_snapshot(&mut advance, None).await?;
    let (mut batches, mut byte_count) = (Vec::new(), 0);
    loop {
        advance.updates.retain(|update| update.batch.timestamp <= as_of);
        advance.upper = advance.upper.min(as_of + 1);
        let upper = advance.upper;
        pipeline.apply_advance(advance, |batch| {
            byte_count += batch.get_byte_size();
            batches.push(batch);
        })?;
        if upper > as_of {
            return Ok(Some((since, batches)));
        } else if view.get_required_since() > upper + MAX_UNNEEDED_REPLAY_MS {
            return Ok(None);
        } else if byte_count >= HISTORY_FILE_BYTES {
            spill_changes(view, since, Changes { batches: std::mem::take(&mut batches), upper }).await;
            (since, byte_count) = (upper - 1, 0);
        }
        advance = pipeline.receive_advance().await?;
    }
}

async fn spill_changes(view: &View, after: Timestamp, changes: Changes) {
    if let Err(error) = view.worker.host.spill_changes(view.get_partition_id(), after, changes).await {
        tracing::warn!(view = %view.item.name, %error, "cannot write the restored history; older times may become unreadable");
    }
}
