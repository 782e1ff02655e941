//! Replicas in one process, with real sockets and directories.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use tempfile::TempDir;
use tidemark_consensus::{
    Error, Group, GroupConfig, GroupId, GroupOptions, HostConfig, IncarnationSource, RaftHost, Result, Term,
};
use tidemark_repr::{LogPosition, NodeId};
use tidemark_runtime::{Network, NetworkConfig};

/// Only a test that hangs reaches this timeout.
const TEST_TIMEOUT: Duration = Duration::from_secs(60);

#[derive(Default)]
struct Routes {
    addresses: BTreeMap<u32, String>,
    /// The first node of each pair cannot send requests to the second.
    blocked: BTreeSet<(u32, u32)>,
    /// The only node that a process reaches after its own node has got another address.
    peer_of_detached: Option<u32>,
}

pub struct Cluster {
    pub groups: BTreeMap<u32, Group>,
    pub members: Vec<u32>,
    pub options: GroupOptions,
    pub former_members: Vec<u32>,
    pub may_initialize: bool,
    pub is_founder: bool,
    pub known_committed: Option<LogPosition>,
    pub deployment_id: &'static str,
    hosts: BTreeMap<u32, RaftHost>,
    detached_counts: BTreeMap<u32, usize>,
    routes: Arc<Mutex<Routes>>,
    root: TempDir,
}

impl Cluster {
    /// Returns a cluster of the nodes 1 to `member_count`, none of them started.
    pub fn new(member_count: u32) -> Self {
        Self {
            groups: BTreeMap::new(),
            members: (1..=member_count).collect(),
            options: GroupOptions {
                segment_bytes: 4096,
                cache_bytes: 2048,
                retained_bytes: 0,
                ..GroupOptions::default()
            },
            former_members: Vec::new(),
            may_initialize: true,
            is_founder: false,
            known_committed: None,
            deployment_id: "test",
            hosts: BTreeMap::new(),
            detached_counts: BTreeMap::new(),
            routes: Arc::default(),
            root: tempfile::tempdir().unwrap(),
        }
    }

    pub async fn start(member_count: u32) -> Self {
        let mut cluster = Self::new(member_count);
        cluster.start_members().await;
        cluster
    }

    pub async fn start_members(&mut self) {
        for node in self.members.clone() {
            self.start_node(node).await.unwrap();
        }
    }

    pub async fn start_node(&mut self, node: u32) -> Result<Group> {
        let network = Network::bind(NetworkConfig::for_loopback("node", "test")).await.unwrap();
        let address = network.get_address().to_owned();
        self.routes.lock().addresses.insert(node, address.clone());
        let routes = self.routes.clone();
        let host = RaftHost::start(HostConfig {
            node_id: NodeId(node),
            incarnations: IncarnationSource::Negotiated,
            deployment_id: self.deployment_id.into(),
            network,
            resolve_address: Arc::new(move |NodeId(peer)| {
                let routes = routes.lock();
                let is_open = match routes.addresses.get(&node) == Some(&address) {
                    true => !routes.blocked.contains(&(node, peer)),
                    false => routes.peer_of_detached == Some(peer),
                };
                routes.addresses.get(&peer).filter(|_| is_open).cloned()
            }),
        })?;
        self.hosts.insert(node, host);
        self.open_replica(node).await
    }

    /// Opens the replica of a running node.
    pub async fn open_replica(&mut self, node: u32) -> Result<Group> {
        let config = GroupConfig {
            id: GroupId::Coordinator,
            directory: self.get_directory(node),
            members: to_node_ids(&self.members),
            former_members: to_node_ids(&self.former_members),
            may_initialize: self.may_initialize,
            is_founder: self.is_founder,
            known_committed: self.known_committed,
            options: self.options.clone(),
        };
        let group = self.hosts[&node].open_group(config).await?;
        self.groups.insert(node, group.clone());
        Ok(group)
    }

    /// Closes the replica of `node` as an error would. Its host keeps running.
    pub async fn fail_replica(&mut self, node: u32) {
        self.hosts[&node].set_group_failed(GroupId::Coordinator, true);
        if let Some(group) = self.groups.remove(&node) {
            group.close().await;
        }
    }

    /// Leaves the process of `node` running without any link, and frees the node's address and directory.
    pub fn detach_process(&mut self, node: u32) -> (RaftHost, Group) {
        self.routes.lock().addresses.remove(&node);
        *self.detached_counts.entry(node).or_default() += 1;
        (self.hosts.remove(&node).unwrap(), self.groups.remove(&node).unwrap())
    }

    /// Lets the detached processes send requests to `peer`.
    pub fn connect_detached_processes(&self, peer: u32) {
        self.routes.lock().peer_of_detached = Some(peer);
    }

    pub async fn stop_node(&mut self, node: u32) {
        self.routes.lock().addresses.remove(&node);
        self.groups.remove(&node).unwrap().close().await;
        self.hosts.remove(&node);
    }

    pub async fn stop_all(&mut self) {
        while let Some(&node) = self.groups.keys().next() {
            self.stop_node(node).await;
        }
    }

    pub fn set_members(&mut self, members: &[u32]) {
        self.members = members.to_vec();
        self.groups
            .values()
            .for_each(|group| group.set_members(to_node_ids(members), to_node_ids(&self.former_members)));
    }

    pub fn block_requests(&self, source: u32, target: u32) {
        self.routes.lock().blocked.insert((source, target));
    }

    pub fn isolate_node(&self, node: u32) {
        for &peer in &self.members {
            self.block_requests(node, peer);
            self.block_requests(peer, node);
        }
    }

    pub fn unblock_link(&self, first: u32, second: u32) {
        self.routes.lock().blocked.retain(|pair| ![(first, second), (second, first)].contains(pair));
    }

    pub fn unblock_requests(&self) {
        self.routes.lock().blocked.clear();
    }

    pub fn get_directory(&self, node: u32) -> PathBuf {
        self.root.path().join(format!("{node}-{}", self.detached_counts.get(&node).unwrap_or(&0)))
    }

    /// Returns the node's files with `extension`, sorted.
    pub fn list_files(&self, node: u32, extension: &str) -> Vec<PathBuf> {
        let paths = fs::read_dir(self.get_directory(node)).unwrap().map(|entry| entry.unwrap().path());
        let paths = paths.filter(|path| path.extension().is_some_and(|actual| actual == extension));
        paths.collect::<BTreeSet<_>>().into_iter().collect()
    }

    /// Makes the creation of a segment fail until the returned path is removed. Reads still succeed, as on a full disk.
    pub fn fail_next_segment(&self, node: u32) -> PathBuf {
        let directory = self.get_directory(node);
        let (link_path, mark_path) = (directory.with_extension("link"), directory.join("wal.synced"));
        std::os::unix::fs::symlink(&directory, &link_path).unwrap();
        fs::rename(link_path, &mark_path).unwrap();
        mark_path
    }

    /// Copies the directory of a stopped node.
    pub fn back_up_disk(&self, node: u32) {
        let directory = self.get_directory(node);
        copy_directory(&directory, &directory.with_extension("backup"));
    }

    /// Restores the last backup of a stopped node, or empties its directory if it has none.
    pub fn roll_back_disk(&self, node: u32) {
        let directory = self.get_directory(node);
        copy_directory(&directory.with_extension("backup"), &directory);
    }

    /// Returns the highest term in which a running node leads.
    pub fn find_leading_term(&self) -> Option<Term> {
        self.groups.values().filter_map(|group| group.get_status().leading_term).max()
    }

    pub async fn wait_for_leader(&self) -> Term {
        wait_for_value("a leader", || self.find_leading_term()).await
    }

    /// Returns the two members of a cluster of three that do not lead in `term`.
    pub fn get_followers(&self, term: Term) -> [u32; 2] {
        let followers = self.members.iter().copied().filter(|node| *node != term.leader.0);
        followers.collect::<Vec<_>>().try_into().unwrap()
    }

    /// Commits `entry_count` new payloads and returns them. A payload whose outcome is unknown
    /// is replaced by another one, so the log may hold more.
    pub async fn commit_entries(&self, entry_count: usize) -> Committed {
        let mut committed = Committed::new();
        let appending = async {
            while committed.len() < entry_count {
                let term = self.wait_for_leader().await;
                let payload = Bytes::from(format!("{:0>200}", rand::random::<u64>()));
                match self.groups[&term.leader.0].append(term, payload.clone()).await {
                    Ok(position) => committed.push((position, payload)),
                    Err(Error::NotLeader { .. } | Error::OutcomeUnknown) => sleep_briefly().await,
                    Err(error) => panic!("{error}"),
                }
            }
        };
        run_with_timeout("commits", appending).await;
        committed
    }

    /// Asserts that the log of every running node comes to hold the `expected` entries.
    pub async fn assert_replicated(&self, expected: &[(LogPosition, Bytes)]) {
        for (node, group) in &self.groups {
            for (position, payload) in expected {
                let description = format!("{position:?} on node {node}");
                let entries = run_with_timeout(&description, group.read_entries(position.index, *position)).await;
                assert_eq!(entries.unwrap()[0].payload.as_ref(), Some(payload), "{description}");
            }
        }
    }

    /// Asserts that no node becomes leader during several election timeouts.
    pub async fn assert_no_leader(&self) {
        tokio::time::sleep(self.options.election_timeout * 4).await;
        assert_eq!(self.find_leading_term(), None);
    }
}

pub type Committed = Vec<(LogPosition, Bytes)>;

pub fn to_node_ids(nodes: &[u32]) -> Vec<NodeId> {
    nodes.iter().copied().map(NodeId).collect()
}

fn copy_directory(source: &Path, target: &Path) {
    if target.exists() {
        fs::remove_dir_all(target).unwrap();
    }
    fs::create_dir(target).unwrap();
    for entry in fs::read_dir(source).into_iter().flatten().map(Result::unwrap) {
        // A temporary file belongs to its creator, which may delete it after the replica is closed.
        if entry.path().extension().is_none_or(|extension| extension != "tmp") {
            fs::copy(entry.path(), target.join(entry.file_name())).unwrap();
        }
    }
}

pub async fn sleep_briefly() {
    tokio::time::sleep(Duration::from_millis(5)).await;
}

pub async fn run_with_timeout<T>(description: &str, future: impl Future<Output = T>) -> T {
    let output = tokio::time::timeout(TEST_TIMEOUT, future).await;
    output.unwrap_or_else(|_| panic!("timed out waiting for {description}"))
}

pub async fn wait_for_value<T>(description: &str, mut get_value: impl FnMut() -> Option<T>) -> T {
    let polling = async {
        loop {
            match get_value() {
                Some(value) => break value,
                None => sleep_briefly().await,
            }
        }
    };
    run_with_timeout(description, polling).await
}

pub async fn wait_until(description: &str, mut condition: impl FnMut() -> bool) {
    wait_for_value(description, || condition().then_some(())).await
}
