//! This coordinator's register of the timestamp oracle.

use std::sync::Arc;

use parking_lot::Mutex;
use tidemark_rpc::control::OracleMessage;
use tidemark_rpc::{Connection, Network, Service};
use tidemark_timeline::Register;

use crate::Coordinator;

/// Recovers the register from the latest committed cut, and then serves it.
pub(crate) async fn serve_register(network: Network, coordinator: Arc<Coordinator>) -> anyhow::Result<()> {
    coordinator.machine.wait_until_current().await?;
    let mut register = Register::default();
    register.recover(coordinator.state.read().get_oracle_value());
    tracing::info!("serving the oracle");
    let register = Arc::new(Mutex::new(register));
    let mut listener = network.listen(Service::Oracle);
    while let Some(connection) = listener.accept().await {
        tokio::spawn(serve_connection(connection, register.clone()));
    }
    Ok(())
}

async fn serve_connection(
    (sender, mut receiver): Connection<OracleMessage, OracleMessage>,
    register: Arc<Mutex<Register>>,
) {
    while let Ok(OracleMessage { round, value }) = receiver.receive().await {
        if let Some(value) = register.lock().advance(value) {
            sender.send(&OracleMessage { round, value }).ok();
        }
    }
}
