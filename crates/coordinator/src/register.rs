//! This coordinator's register of the timestamp oracle.
//!
//! A restarted register answers only after the leader of this coordinator's last epoch has released a cut that covers all
//! cuts committed before the restart. The witnesses have then checked this history. A frontend's value proves nothing:
//! the frontend and the coordinators' directories can both lack the same later cuts.

use std::sync::Arc;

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
    pub(crate) index: usize,
    pub(crate) coordinator_count: u32,
    pub(crate) incarnations: watch::Receiver<Incarnations>,
}

impl Describer {
    fn take_changed_description(&mut self) -> Option<RegisterDescription> {
        self.incarnations.has_changed().unwrap_or(true).then(|| {
            let known = self.incarnations.borrow_and_update();
            let incarnations = (0..self.coordinator_count).map(|index| known.get(&NodeId(index)).copied()).collect();
            RegisterDescription { index: self.index, incarnations }
        })
    }
}

/// Finds the latest committed cut, and then serves the register.
pub(crate) async fn serve_register(
    network: Network,
    coordinator: Arc<Coordinator>,
    describer: Describer,
) -> anyhow::Result<()> {
    coordinator.machine.wait_until_current().await?;
    let committed = coordinator.state.read().get_oracle_value();
    tracing::info!("serving the oracle");
    let register = Arc::<Mutex<Register>>::default();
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
    register: Arc<Mutex<Register>>,
    committed: OracleValue,
    mut describer: Describer,
) {
    describer.incarnations.mark_changed();
    while let Ok((OracleMessage { round, value }, epoch)) = receiver.receive().await {
        let is_released =
            || value >= committed && epoch.is_some() && epoch == coordinator.state.read().lineage.get_epoch();
        let mut register = register.lock();
        if register.is_recovering() && (is_released() || planted::is_active("frontend-recovers-register")) {
            register.recover(committed);
        }
        if let Some(value) = register.advance(value) {
            sender.send(&(OracleMessage { round, value }, describer.take_changed_description())).ok();
        }
    }
}
