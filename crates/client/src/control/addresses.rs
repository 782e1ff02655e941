//! The addresses of the coordinators, as one process knows them.
//!
//! The metadata has only their number. A node gets the addresses of added coordinators from those that it was configured
//! with, so the nodes of a cloned deployment never dial a coordinator of the original.

use std::sync::Arc;

use tidemark_catalog::metadata::Metadata;
use tidemark_protocol::node::{IdentityQuery, IdentityResponse};
use tidemark_repr::NodeId;
use tidemark_runtime::timing::{LONG_CALL_TIMEOUT, MAINTENANCE_INTERVAL};
use tidemark_runtime::{Network, RpcClient, Service};
use tokio::sync::watch;

/// A list that only grows. A coordinator's identifier is its index. Clones share the list.
#[derive(Clone)]
pub struct CoordinatorAddresses(watch::Sender<Arc<[String]>>);

impl CoordinatorAddresses {
    /// Returns a list that stays as it is `configured`.
    pub fn new(configured: Vec<String>) -> Self {
        Self(watch::Sender::new(configured.into()))
    }

    /// Starts with the `configured` addresses, and fetches further ones while `metadata` has more coordinators.
    pub(super) fn start(network: &Network, configured: Vec<String>, metadata: watch::Receiver<Arc<Metadata>>) -> Self {
        let addresses = Self::new(configured);
        let (shared, network) = (addresses.clone(), network.clone());
        addresses.spawn_for_each(move |_, address| {
            shared.clone().fetch_additions(RpcClient::new(&network, &address, Service::Identity), metadata.clone())
        });
        addresses
    }

    /// Returns the addresses that are known now.
    pub fn get_current(&self) -> Arc<[String]> {
        self.0.borrow().clone()
    }

    /// Spawns one task on the current runtime for each present and future coordinator.
    pub(super) fn spawn_for_each<Task>(&self, build_task: impl Fn(NodeId, String) -> Task + Send + 'static)
    where
        Task: Future<Output = ()> + Send + 'static,
    {
        let mut addresses = self.0.subscribe();
        tidemark_runtime::spawn(async move {
            for index in 0.. {
                let Ok(known) = addresses.wait_for(|known| index < known.len()).await else { return };
                tidemark_runtime::spawn(build_task(NodeId(index as u32), known[index].clone()));
            }
        });
    }

    async fn fetch_additions(
        self,
        coordinator: RpcClient<IdentityQuery, IdentityResponse>,
        mut metadata: watch::Receiver<Arc<Metadata>>,
    ) {
        while metadata.wait_for(|metadata| metadata.coordinator_count > self.0.borrow().len()).await.is_ok() {
            let response =
                tokio::time::timeout(LONG_CALL_TIMEOUT, coordinator.call(IdentityQuery::WithoutLineage)).await;
            if let Ok(Ok(IdentityResponse { list, .. })) = response {
                self.0.send_modify(|known| {
                    *known = known.iter().chain(list.addresses.iter().skip(known.len())).cloned().collect();
                });
            }
            coordinator.disconnect();
            tokio::time::sleep(MAINTENANCE_INTERVAL).await;
        }
    }
}
