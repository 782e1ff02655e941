//! Ties a data directory to one deployment, and refuses the directory of another.

mod coordinator_list;
mod decision;
mod upgrade;

use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{bail, ensure};
use serde::{Deserialize, Serialize};
use tidemark_catalog::metadata::{Metadata, Role};
use tidemark_protocol::node::{CoordinatorList, IdentityQuery, IdentityResponse, IdentityStatus};
use tidemark_runtime::fs::retry_while_disk_is_full;
use tidemark_runtime::timing::{RETRY_INTERVAL, WARNING_INTERVAL};
use tidemark_runtime::{DeploymentIdentity, Network, RpcClient, Service, serve_requests};
use tidemark_timeline::Lineage;
use tokio::sync::watch;
use tokio::time::Instant;

use self::coordinator_list::{CoordinatorPosition, check_addresses};
pub use self::decision::CoordinatorOptions;
use tidemark_protocol::node::DirectoryState;

use self::decision::{Decision, decide_identity};
use super::lineage_file::read_lineage;
use crate::files;

/// Covers a handshake and one round trip.
const QUERY_TIMEOUT: Duration = Duration::from_secs(3);
/// A peer that is cut off delays a coordinator's start by this much. Raft's requests have the same timeout.
const PEER_QUERY_TIMEOUT: Duration = Duration::from_secs(1);

const REPLICA_DIRECTORIES: [&str; 2] = ["logs", "coordinator"];

/// Rises with each disk format. Version 1 is format 2 as a32ec70 extended it, and versions 2 and 3 are formats 3 and 4.
const DIRECTORY_VERSION: u32 = 3;

/// The contents of `identity.json`.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
struct IdentityRecord {
    /// The [`DIRECTORY_VERSION`] of the last build that has joined a deployment with this directory.
    #[serde(default)]
    version: u32,
    /// Builds of version 0 check no version. They refuse a file without their name for this field.
    #[serde(rename = "deployment_identity", alias = "deployment")]
    deployment: DeploymentIdentity,
    role: Role,
    name: String,
    coordinator: Option<CoordinatorPosition>,
    /// See [`DirectoryState::Established`].
    is_established: bool,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    former_addresses: Vec<String>,
}

impl IdentityRecord {
    fn get_state(&self) -> DirectoryState {
        if self.is_established {
            DirectoryState::Established(self.deployment)
        } else {
            DirectoryState::Adopted(self.deployment)
        }
    }
}

/// The identity of a node's data directory.
pub struct DirectoryIdentity {
    directory: PathBuf,
    role: Role,
    name: String,
    coordinator: Option<CoordinatorPosition>,
    record: Option<IdentityRecord>,
    /// See [`IdentityResponse::former_addresses`].
    former_addresses: Vec<String>,
    /// What a coordinator serves.
    status: watch::Sender<IdentityStatus>,
}

impl DirectoryIdentity {
    /// Reads the identity of `directory`. It fails if the directory has the replicas of a node other than `name`.
    pub fn read(directory: &Path, role: Role, name: &str) -> anyhow::Result<Self> {
        let record = read_record(directory)?;
        ensure!(
            record.as_ref().is_none_or(|record| record.version <= DIRECTORY_VERSION),
            "a later release has used the data directory {}; run that release, or restore a backup of this one",
            directory.display()
        );
        let has_entries = |child: &str| {
            tidemark_runtime::fs::list_directory(directory.join(child)).is_ok_and(|paths| !paths.is_empty())
        };
        let has_replicas = REPLICA_DIRECTORIES.into_iter().any(has_entries);
        if let Some(owner) = record.as_ref().filter(|_| has_replicas) {
            ensure!(
                owner.role == role && owner.name == name,
                "the data directory {} belongs to {} node {:?}, not to {role} node {name:?}; check --name and --data-dir",
                directory.display(),
                owner.role,
                owner.name
            );
        }
        let state = match &record {
            Some(record) => record.get_state(),
            None if has_replicas => DirectoryState::Unidentified,
            None => DirectoryState::Empty,
        };
        let status = watch::Sender::new(IdentityStatus { state, confirmed: None, process_nonce: rand::random() });
        let former_addresses = match &record {
            Some(record) => record.former_addresses.clone(),
            None if has_replicas => upgrade::read_former_addresses(directory),
            None => Vec::new(),
        };
        Ok(Self {
            directory: directory.into(),
            role,
            name: name.into(),
            coordinator: None,
            record,
            former_addresses,
            status,
        })
    }

    fn get_state(&self) -> DirectoryState {
        self.status.borrow().state
    }

    /// Writes only a change, so that a node can restart on a full disk.
    async fn store_record(&mut self, deployment: DeploymentIdentity, is_established: bool) -> anyhow::Result<()> {
        let record = IdentityRecord {
            version: DIRECTORY_VERSION,
            deployment,
            role: self.role,
            name: self.name.clone(),
            coordinator: self.coordinator,
            is_established,
            former_addresses: self.former_addresses.clone(),
        };
        if self.get_state() == DirectoryState::Unidentified {
            upgrade::keep_replica_files(&self.directory);
        }
        if self.record.as_ref() != Some(&record) {
            let path = get_record_path(&self.directory);
            retry_while_disk_is_full(|| async { files::write_checked_json(&path, &record) }).await?;
            self.status.send_modify(|status| status.state = record.get_state());
            self.record = Some(record);
        }
        Ok(())
    }

    fn describe_refusal(&self, identity: DeploymentIdentity) -> String {
        let owner = match self.get_state().get_identity() {
            Some(own) => format!("belongs to deployment {own}"),
            None => "belongs to another deployment or node, or is a copy from before an upgrade".into(),
        };
        format!(
            "the data directory {} {owner}, but the coordinators run deployment {identity}; check --name, --data-dir \
             and --coordinators here and on the coordinators, or start this node with an empty directory",
            self.directory.display()
        )
    }

    /// Like [`fetch_identity`], but fails if the directory belongs to another deployment.
    pub async fn fetch_and_check_identity(
        &self,
        network: &Network,
        addresses: &[String],
    ) -> anyhow::Result<DeploymentIdentity> {
        let (identity, former_addresses) = fetch_confirmation(network, addresses).await?;
        ensure!(self.get_state().get_identity().is_none_or(|own| own == identity), self.describe_refusal(identity));
        self.check_former_addresses(addresses, &[former_addresses]).map(|()| identity)
    }

    /// Fails if a directory without an identity last ran with other coordinators than those at `addresses`, whose own
    /// directories name `peer_lists`.
    fn check_former_addresses(&self, addresses: &[String], peer_lists: &[Vec<String>]) -> anyhow::Result<()> {
        ensure!(
            self.record.is_some() || !upgrade::is_foreign(&self.former_addresses, addresses, peer_lists),
            "the data directory {} belongs to the deployment with the coordinators {}; check --data-dir, or start this \
             node with an empty directory; if those are earlier names of its coordinators, delete deployment.json there",
            self.directory.display(),
            self.former_addresses.join(",")
        );
        Ok(())
    }

    /// Makes the directory part of the running deployment `identity`. Call it before the node registers.
    ///
    /// Replicas without an identity are accepted only from a node that `metadata` lists and that has never had one.
    pub async fn join_deployment(&mut self, identity: DeploymentIdentity, metadata: &Metadata) -> anyhow::Result<()> {
        let is_upgrading = metadata.find_node(&self.name).is_some_and(|node| !node.has_stored_identity);
        ensure!(self.get_state() != DirectoryState::Unidentified || is_upgrading, self.describe_refusal(identity));
        self.store_record(identity, true).await
    }

    /// Waits until this coordinator shares an identity with a majority, and serves it from then on.
    pub async fn agree_with_coordinators(
        &mut self,
        network: &Network,
        addresses: &[String],
        options: CoordinatorOptions,
    ) -> anyhow::Result<DeploymentIdentity> {
        let position = CoordinatorPosition { index: options.index, count: addresses.len() };
        let stored = self.record.as_ref().and_then(|record| record.coordinator).unwrap_or(position);
        ensure!(
            stored.index == position.index && stored.count <= position.count,
            "the data directory {} belongs to {stored}, but --coordinators makes this node {position}; \
             list all coordinators in their original order",
            self.directory.display()
        );
        self.coordinator = Some(stored);
        // An unreadable file fails here, so that no query gets an empty lineage in its place.
        let lineage = read_lineage(&self.directory)?;
        self.serve_queries(network, CoordinatorList { addresses: addresses.into(), index: options.index });
        let mut retries = Retries::new();
        loop {
            match self.poll_coordinators(network, addresses, options, &lineage).await? {
                Decision::Confirm(identity) => {
                    self.status.send_modify(|status| status.confirmed = Some(identity));
                    return Ok(identity);
                }
                Decision::Adopt(identity) => self.store_record(identity, false).await?,
                Decision::Generate => self.store_record(DeploymentIdentity(rand::random()), false).await?,
                Decision::Refuse(identity) => bail!(self.describe_refusal(identity)),
                Decision::Wait(reason) => retries.wait_for_next(reason).await,
            }
        }
    }

    fn serve_queries(&self, network: &Network, list: CoordinatorList) {
        let (status, directory) = (self.status.subscribe(), self.directory.clone());
        let former_addresses = self.former_addresses.clone();
        tidemark_runtime::spawn(serve_requests(network, Service::Identity, move |query| {
            let lineage = match query {
                IdentityQuery::WithLineage => read_lineage(&directory).unwrap_or_default(),
                IdentityQuery::WithoutLineage => Lineage::default(),
            };
            std::future::ready(IdentityResponse {
                status: *status.borrow(),
                list: list.clone(),
                lineage,
                former_addresses: former_addresses.clone(),
                cluster_version: tidemark_runtime::get_cluster_version(),
            })
        }));
    }

    /// Waits until `address` leads to this coordinator process, which must have agreed with the others.
    pub async fn wait_until_addressed(&self, network: &Network, address: &str) {
        let own_nonce = self.status.borrow().process_nonce;
        loop {
            let response = query_coordinator(network, address, IdentityQuery::WithoutLineage).await;
            if response.is_ok_and(|response| response.status.process_nonce == own_nonce) {
                return;
            }
            tokio::time::sleep(RETRY_INTERVAL).await;
        }
    }

    /// Asks each other coordinator once. It fails if one cannot be a peer of this one, which has seen `own_lineage`.
    async fn poll_coordinators(
        &self,
        network: &Network,
        addresses: &[String],
        options: CoordinatorOptions,
        own_lineage: &Lineage,
    ) -> anyhow::Result<Decision> {
        let mut states = vec![None; addresses.len()];
        states[options.index] = Some(self.get_state());
        let peers = addresses.iter().enumerate().filter(|(index, _)| *index != options.index);
        let queries = peers.map(async |(index, address)| {
            let query = query_coordinator(network, address, IdentityQuery::WithLineage);
            (index, tokio::time::timeout(PEER_QUERY_TIMEOUT, query).await)
        });
        let mut peer_lists = Vec::new();
        for (index, response) in futures::future::join_all(queries).await {
            let Ok(Ok(IdentityResponse { status, list, mut lineage, former_addresses, .. })) = response else {
                continue;
            };
            match check_addresses(&list, addresses, index) {
                Ok(()) => states[index] = Some(status.state),
                // A majority shares the list of a coordinator that has confirmed, so the local list is the wrong one.
                Err(error) if status.confirmed.is_some() => return Err(error),
                Err(_) => continue,
            }
            peer_lists.push(former_addresses);
            // Raft would keep the history with the higher term, which is usually that of the older copies.
            let has_diverged = lineage.adopt_lineage(own_lineage).is_err();
            ensure!(
                !has_diverged || status.state.get_identity() != self.get_state().get_identity(),
                "this coordinator and the one at {} have diverged, because one of them has run on an older copy of its \
                 data directory; stop all coordinators and empty each directory that is such a copy",
                addresses[index]
            );
        }
        // The coordinators that have been appended since this directory's first start may not exist yet.
        let first_states = &states[..self.coordinator.map_or(states.len(), |position| position.count)];
        let decision = match (decide_identity(options, &states), decide_identity(options, first_states)) {
            (Decision::Wait(_), confirmation @ Decision::Confirm(_)) => confirmation,
            (decision, _) => decision,
        };
        if matches!(decision, Decision::Adopt(_) | Decision::Generate) {
            self.check_former_addresses(addresses, &peer_lists)?;
        }
        Ok(decision)
    }
}

fn get_record_path(directory: &Path) -> PathBuf {
    directory.join("identity.json")
}

fn read_record(directory: &Path) -> anyhow::Result<Option<IdentityRecord>> {
    let path = get_record_path(directory);
    tidemark_runtime::fs::exists(&path).then(|| files::read_checked_json(&path)).transpose()
}

/// Returns the identity of the deployment that the node's data directory `directory` belongs to, if it has one.
pub fn read_stored_identity(directory: &Path) -> anyhow::Result<Option<DeploymentIdentity>> {
    Ok(read_record(directory)?.map(|record| record.deployment))
}

async fn query_coordinator(network: &Network, address: &str, query: IdentityQuery) -> anyhow::Result<IdentityResponse> {
    let client = RpcClient::new(network, address, Service::Identity);
    Ok(tokio::time::timeout(QUERY_TIMEOUT, client.call(query)).await??)
}

/// Waits until one of the coordinators at `addresses` has confirmed the deployment's identity, and returns it.
/// It fails if `addresses` is not that coordinator's list.
pub async fn fetch_identity(network: &Network, addresses: &[String]) -> anyhow::Result<DeploymentIdentity> {
    Ok(fetch_confirmation(network, addresses).await?.0)
}

/// Like [`fetch_identity`], and also returns [`IdentityResponse::former_addresses`].
async fn fetch_confirmation(
    network: &Network,
    addresses: &[String],
) -> anyhow::Result<(DeploymentIdentity, Vec<String>)> {
    ensure!(!addresses.is_empty(), "no coordinator address is configured");
    let fetch_from = async |index: usize| {
        let address = &addresses[index];
        let mut retries = Retries::new();
        loop {
            let reason = match query_coordinator(network, address, IdentityQuery::WithoutLineage).await {
                Ok(IdentityResponse {
                    status: IdentityStatus { confirmed: Some(identity), .. },
                    list,
                    former_addresses,
                    cluster_version,
                    ..
                }) => {
                    // A coordinator that lags can name an earlier version, which the registration checks instead.
                    let versions = tidemark_runtime::VersionRange::get_own();
                    versions.check_cluster_version(cluster_version.unwrap_or(0).max(versions.min))?;
                    return check_addresses(&list, addresses, index).map(|()| (identity, former_addresses));
                }
                Ok(_) => format!("the coordinator at {address} waits for the others"),
                Err(error) => format!("the coordinator at {address} does not answer: {error}"),
            };
            retries.wait_for_next(&reason).await;
        }
    };
    futures::future::select_all((0..addresses.len()).map(|index| Box::pin(fetch_from(index)))).await.0
}

/// Spaces the attempts of a starting node, which waits for as long as its coordinators are absent.
struct Retries {
    warning_time: Instant,
}

impl Retries {
    fn new() -> Self {
        Self { warning_time: Instant::now() + WARNING_INTERVAL }
    }

    async fn wait_for_next(&mut self, reason: &str) {
        if Instant::now() >= self.warning_time {
            tracing::warn!("cannot confirm the deployment's identity yet: {reason}");
            *self = Self::new();
        }
        tokio::time::sleep(RETRY_INTERVAL).await;
    }
}
