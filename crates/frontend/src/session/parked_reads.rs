//! The holds of a statement that waits for a lagging view.
//!
//! Such statements pile up, one or more per timestamp, and their snapshot holds would make every worker keep
//! nearly every version of every collection. The last statement of a transaction needs only its own inputs.

use std::convert::Infallible;
use std::time::Duration;

use tidemark_client::{ControlClient, ReadSnapshot};
use tidemark_repr::{CollectionId, Timestamp};

use super::snapshot::SessionTimeline;
use crate::server::Frontend;

/// This is within the standing hold, so the snapshot hold ends before it is ever reported.
const FIRST_CHECK_DELAY: Duration = Duration::from_millis(250);
const RENEWAL_INTERVAL: Duration = Duration::from_secs(2);
/// An input must have this much history before the timestamp, which covers the delay of the new hold.
const SINCE_MARGIN_MS: Timestamp = 1000;

/// Runs beside a transaction's last statement. If that waits for a lagging view, it replaces the hold of
/// `snapshot` with range holds on the statement's `inputs`, and renews them until it is dropped.
pub(super) async fn narrow_holds(
    frontend: &Frontend,
    snapshot: Option<&mut ReadSnapshot>,
    timeline: &mut SessionTimeline,
    inputs: impl Iterator<Item = CollectionId>,
) -> Infallible {
    tokio::time::sleep(FIRST_CHECK_DELAY).await;
    let (control, inputs) = (&frontend.node.control, Vec::from_iter(inputs));
    let Some(snapshot) = snapshot.filter(|snapshot| can_narrow(control, &inputs, snapshot.timestamp)) else {
        return std::future::pending().await;
    };
    timeline.discard_oracle_answer();
    loop {
        frontend.reads.renew_ranges(inputs.iter().copied(), snapshot.timestamp);
        snapshot.hold.release();
        tokio::time::sleep(RENEWAL_INTERVAL).await;
    }
}

/// Returns whether an input lags and all still have their changes after `timestamp`. A wait for a hydrating
/// view keeps its snapshot, because it can outlast the longest range hold.
fn can_narrow(control: &ControlClient, inputs: &[CollectionId], timestamp: Timestamp) -> bool {
    let (metadata, summary, compaction) = (control.get_metadata(), control.get_summary(), control.get_compaction());
    let partitions = inputs.iter().flat_map(|input| metadata.list_partitions(*input));
    let replicas: Vec<_> =
        partitions.flat_map(|id| metadata.get_replicas(id).iter().map(move |node| (id, *node))).collect();
    replicas.iter().any(|(id, node)| summary.get_lagging_upper(*id, *node).is_some_and(|upper| upper <= timestamp))
        && !replicas.iter().any(|(id, node)| summary.is_hydrating(*id, *node))
        && inputs.iter().all(|input| compaction.get_since(*input) + SINCE_MARGIN_MS <= timestamp)
}
