//! This coordinator's register of the timestamp oracle.

use std::sync::Arc;

use parking_lot::Mutex;
use tidemark_consensus::Incarnations;
use tidemark_protocol::oracle::{OracleMessage, OracleReply};
use tidemark_repr::NodeId;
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
        tidemark_runtime::spawn(serve_connection(connection, register.clone(), committed, describer.clone()));
    }
    Ok(())
}

async fn serve_connection(
    (sender, mut receiver): Connection<OracleReply, OracleMessage>,
    register: Arc<Mutex<Register>>,
    committed: OracleValue,
    mut describer: Describer,
) {
    describer.incarnations.mark_changed();
    while let Ok(OracleMessage { round, value }) = receiver.receive().await {
        let mut register = register.lock();
        // `committed` may still wait for its witnesses, and a request carries only what a leader has released.
        if value >= committed {
            register.recover(committed);
        }
        if let Some(value) = register.advance(value) {
            sender.send(&(OracleMessage { round, value }, describer.take_changed_description())).ok();
        }
    }
}
