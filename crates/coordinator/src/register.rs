//! This coordinator's register of the timestamp oracle.
//!
//! A restarted register answers only after the leader of this coordinator's last epoch has released a cut that covers all
//! cuts committed before the restart. The witnesses have then checked this history. A frontend's value proves nothing:
//! the frontend and the coordinators' directories can both lack the same later cuts.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use parking_lot::Mutex;
use tidemark_consensus::Incarnations;
use tidemark_protocol::oracle::{OracleMessage, OracleReply, OracleRequest};
use tidemark_repr::{NodeId, planted};
use tidemark_runtime::{Connection, Network, Service};
use tidemark_timeline::{OracleValue, Register, RegisterDescription};
use tokio::sync::watch;

use crate::Coordinator;

/// Builds the descriptions of this coordinator's register.
#[derive(Clone)]
pub(crate) struct Describer {
    pub(crate) node: NodeId,
    pub(crate) incarnations: watch::Receiver<Incarnations>,
    /// The count and the voters in the last description on this connection.
    pub(crate) described: (usize, BTreeSet<NodeId>),
}

impl Describer {
    fn take_changed_description(
        &mut self,
        register_count: usize,
        voters: BTreeSet<NodeId>,
    ) -> Option<RegisterDescription> {
        let current = (register_count, voters);
        (current != self.described || self.incarnations.has_changed().unwrap_or(true)).then(|| {
            self.described.clone_from(&current);
            let incarnations = self.incarnations.borrow_and_update().clone();
            RegisterDescription { node: self.node, register_count, incarnations, voters: current.1 }
        })
    }
}

/// A register with the greatest committed number of coordinators that it knows.
type CountedRegister = Arc<Mutex<(Register, usize)>>;

/// Finds the latest committed cut, and then serves the register.
pub(crate) async fn serve_register(
    network: Network,
    coordinator: Arc<Coordinator>,
    describer: Describer,
) -> anyhow::Result<()> {
    // An earlier process may have acknowledged the removal of a voter that is not committed yet.
    coordinator.machine.get_group().watch_status().wait_for(|status| status.is_caught_up).await?;
    coordinator.machine.wait_until_current().await?;
    let committed = coordinator.state.read().get_oracle_value();
    tracing::info!("serving the oracle");
    let register = CountedRegister::default();
    let mut listener = network.listen(Service::Oracle);
    while let Some(connection) = listener.accept().await {
        let (coordinator, register) = (coordinator.clone(), register.clone());
        tidemark_runtime::spawn(serve_connection(connection, coordinator, register, committed, describer.clone()));
    }
    Ok(())
}

async fn serve_connection(
    (sender, mut receiver): Connection<OracleReply, OracleRequest>,
    coordinator: Arc<Coordinator>,
    register: CountedRegister,
    committed: OracleValue,
    mut describer: Describer,
) {
    describer.incarnations.mark_changed();
    while let Ok(request) = receiver.receive().await {
        let OracleRequest { message: OracleMessage { round, value }, leader_epoch, .. } = request;
        let (register, register_count) = &mut *register.lock();
        if register.is_recovering() {
            let state = coordinator.state.read();
            let is_released = value >= committed && leader_epoch.is_some() && leader_epoch == state.lineage.get_epoch();
            if is_released || planted::is_active("frontend-recovers-register") {
                register.recover(committed);
                coordinator.has_seen_release.store(true, Ordering::Relaxed);
                *register_count = state.metadata.coordinator_count;
            }
        }
        if let Some(value) = register.advance(value) {
            *register_count = request.register_count.max(*register_count);
            let voters = coordinator.machine.get_group().list_stable_voters();
            sender
                .send(&(OracleMessage { round, value }, describer.take_changed_description(*register_count, voters)))
                .ok();
        }
    }
}
