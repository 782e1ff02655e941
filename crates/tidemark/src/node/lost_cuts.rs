//! Passes an ingest worker's evidence of lost cuts on to the frontends, whose directories may be empty.

use std::time::Duration;

use super::lineage_file::wait_for_next_epoch;
use futures::StreamExt;
use tidemark_catalog::metadata::Role;
use tidemark_client::ControlClient;
use tidemark_protocol::control::{ControlRequest, ControlResponse};
use tidemark_repr::planted;
use tidemark_runtime::{KnownEpochs, Network, RpcClient, Service};
use tidemark_timeline::Lineage;
use tidemark_timeline::LostCuts;
use tokio::sync::watch;

/// Covers an election, the node timeout and one cut. A worker whose report is lost repeats it after its restart.
const REPORT_TIMEOUT: Duration = Duration::from_secs(10);

/// If `error` is [`LostCuts`], tells the coordinators at `addresses` that it stops the worker `name`.
pub async fn report_if_lost_cuts(
    error: &anyhow::Error,
    name: &str,
    is_registered: bool,
    network: &Network,
    addresses: &[String],
) {
    let Some(&LostCuts { seen }) = error.downcast_ref() else { return };
    // The report would turn the wrong answers of the planted bug into an outage.
    if planted::is_active("stale-disk-vote") {
        return;
    }
    // The worker follows no leader of this history, so it asks all coordinators.
    let calls = addresses.iter().map(async |address| {
        let client = RpcClient::<(Option<u64>, _), ControlResponse>::new(network, address, Service::Control);
        let build_request = || (None, ControlRequest::ReportLostCut { name: name.into(), seen, is_registered });
        while !matches!(client.call(build_request()).await, Ok(ControlResponse::Changed(_))) {
            tokio::time::sleep(tidemark_runtime::timing::RETRY_INTERVAL).await;
        }
    });
    tokio::time::timeout(REPORT_TIMEOUT, futures::stream::FuturesUnordered::from_iter(calls).next()).await.ok();
}

/// Waits until the metadata has the report of a worker, and returns it as an error.
pub async fn wait_for_report(control: &ControlClient) -> anyhow::Error {
    let mut updates = control.watch_metadata();
    loop {
        let metadata = updates.borrow_and_update().clone();
        if let Some((name, seen)) = metadata.nodes.values().find_map(|node| Some((&node.name, node.lost_cut?))) {
            return anyhow::anyhow!("ingest worker {name:?} reports: {}", LostCuts { seen });
        }
        updates.changed().await.expect("the feed outlives its clients");
    }
}

/// Keeps the epochs of `network` current, so that it refuses the nodes of a clone of the deployment.
pub async fn share_epochs(network: Network, role: Role, lineage: watch::Receiver<Lineage>) {
    let mut last_epoch = None;
    while let Some(epochs) = wait_for_next_epoch(lineage.clone(), last_epoch).await {
        last_epoch = epochs.last().copied();
        // A coordinator learns of later epochs from those who dial it, and must hear the reports of lost cuts.
        network.set_epochs(KnownEpochs { epochs, refuses_others: role != Role::Coordinator });
    }
}
