//! A deployment of workers that each run on their own thread, so that a test can pause one.

use std::collections::BTreeMap;
use std::sync::{Arc, mpsc};
use std::time::Duration;

use tidemark_catalog::metadata::{LogDescriptor, Metadata, MetadataChange, NodeDescriptor, NodeStatus, Role};
use tidemark_catalog::{CatalogOp, ItemKind, MaterializedView, QualifiedName};
use tidemark_client::ClusterView;
use tidemark_dataplane::{HostConfig, HostedPartition, PartitionHost};
use tidemark_expr::RelationExpr;
use tidemark_protocol::peek::Peek;
use tidemark_repr::{
    CollectionId, Column, Datum, Diff, Key, NodeId, PartitionId, Row, RowBatch, ScalarType, Timestamp, UpdateBatch,
};
use tidemark_runtime::{Network, NetworkConfig};
use tidemark_store::Selection;
use tidemark_timeline::{Compaction, FrontierSummary, Hold, HoldKind, OracleValue};
use tokio::runtime::Handle;
use tokio::sync::{oneshot, watch};

pub const AS_OF: Timestamp = 100;
const TEST_TIMEOUT: Duration = Duration::from_secs(60);

pub struct Worker {
    pub host: PartitionHost,
    runtime: Handle,
    _stop: oneshot::Sender<()>,
}

impl Worker {
    /// Stops the worker's network thread until the result is dropped.
    pub async fn pause(&self) -> mpsc::Sender<()> {
        let ((resume, resumed), (report_pause, has_paused)) = (mpsc::channel(), oneshot::channel());
        self.runtime.spawn(async move {
            report_pause.send(()).unwrap();
            resumed.recv().ok();
        });
        has_paused.await.unwrap();
        resume
    }
}

pub struct Deployment {
    pub client_view: ClusterView,
    metadata: watch::Sender<Arc<Metadata>>,
    published: watch::Sender<OracleValue>,
    pace: watch::Sender<tidemark_timeline::Pace>,
    compaction: watch::Sender<Arc<Compaction>>,
    pub summary: watch::Sender<Arc<FrontierSummary>>,
}

pub async fn bind_network() -> Network {
    Network::bind(NetworkConfig::for_loopback("node", "test")).await.unwrap()
}

impl Deployment {
    pub async fn start() -> Self {
        let (metadata, published, compaction, summary) =
            (watch::Sender::default(), watch::Sender::default(), watch::Sender::default(), watch::Sender::default());
        let pace = watch::Sender::default();
        let client_view = ClusterView {
            pace: pace.subscribe(),
            fallbacks: Arc::default(),
            upgraded_at: 0,
            node_id: NodeId(0),
            network: bind_network().await,
            metadata: metadata.subscribe(),
            published: published.subscribe(),
            compaction: compaction.subscribe(),
            summary: summary.subscribe(),
        };
        let deployment = Self { client_view, metadata, published, compaction, summary, pace };
        deployment.apply_operation(CatalogOp::CreateCluster {
            name: "main".into(),
            replication_factor: 2,
            if_not_exists: false,
        });
        deployment
    }

    pub fn apply_change(&self, change: MetadataChange) {
        self.metadata.send_modify(|metadata| {
            let metadata = Arc::make_mut(metadata);
            metadata.version += 1;
            metadata.apply_change(&change, AS_OF).unwrap();
        });
    }

    pub fn apply_operation(&self, operation: CatalogOp) {
        self.apply_change(MetadataChange::Catalog(vec![operation]));
    }

    pub async fn start_worker(&self, node: u32) -> Worker {
        self.start_worker_with_config(node, HostConfig::default()).await
    }

    /// Starts the worker `node`, or a new incarnation of it. Dropping the result kills it.
    pub async fn start_worker_with_config(&self, node: u32, config: HostConfig) -> Worker {
        let ((stop, stopped), (report_start, has_started)) = (oneshot::channel(), oneshot::channel());
        let view = self.client_view.clone();
        let run_worker = async move {
            let network = bind_network().await;
            let address = network.get_address().to_owned();
            let directory = tempfile::tempdir().unwrap();
            let host =
                PartitionHost::start(ClusterView { node_id: NodeId(node), network, ..view }, config, directory.path())
                    .unwrap();
            report_start.send((host, address, Handle::current())).ok();
            stopped.await.ok();
        };
        std::thread::spawn(|| {
            tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap().block_on(run_worker)
        });
        let (host, address, runtime) = has_started.await.unwrap();
        self.register_node(node, address);
        Worker { host, runtime, _stop: stop }
    }

    /// Adds the worker `node` at `address` to the metadata.
    pub fn register_node(&self, node: u32, address: String) {
        let incarnation = self.metadata.borrow().version;
        self.apply_change(MetadataChange::SetNode(NodeDescriptor {
            id: NodeId(node),
            name: format!("compute-{node}"),
            role: Role::Compute,
            address,
            cluster: None,
            incarnation,
            has_stored_identity: true,
            lost_cut: None,
            process_id_range: None,
            zone: None,
            max_protocol_version: 0,
            memory_limit_bytes: None,
            status: NodeStatus::Up,
            is_draining: false,
            lane: None,
        }));
    }

    /// Creates a view `(key, value)` that is placed on `nodes`.
    pub fn create_view(&self, name: &str, nodes: &[u32]) -> PartitionId {
        let cluster = self.metadata.borrow().catalog.find_cluster("main").unwrap().id;
        let view = MaterializedView {
            column_timestamps: Vec::new(),
            has_replaced_key: false,
            columns: ["key", "value"].map(|name| Column::new(name, ScalarType::Int8)).into(),
            key_columns: vec![0],
            plan: RelationExpr::Get { collection: CollectionId(0), arity: 2, padding: Row::EMPTY },
            query_sql: String::new(),
            environment: None,
            is_temporal: false,
            cluster,
            retain_history_ms: 0,
            partition_count: None,
        };
        self.apply_operation(CatalogOp::CreateItem {
            name: QualifiedName { schema: "public".into(), item: name.into() },
            owner: "postgres".into(),
            create_sql: String::new(),
            dependencies: Default::default(),
            kind: Box::new(ItemKind::MaterializedView(view)),
            if_not_exists: false,
        });
        let partition = PartitionId::new(self.metadata.borrow().catalog.find_item("public", name).unwrap().id, 0);
        self.place_view(partition, nodes);
        partition
    }

    pub fn assign_lane(&self, node: u32, lane: tidemark_timeline::Lane) {
        let node = self.metadata.borrow().get_node(NodeId(node)).unwrap().clone();
        self.apply_change(MetadataChange::SetNode(NodeDescriptor { lane: Some(lane), ..node }));
    }

    pub fn set_status(&self, node: u32, status: NodeStatus) {
        let node = self.metadata.borrow().get_node(NodeId(node)).unwrap().clone();
        self.apply_change(MetadataChange::SetNode(NodeDescriptor { status, ..node }));
    }

    pub fn place_default_log(&self, nodes: &[u32]) {
        let log = LogDescriptor { replicas: nodes.iter().copied().map(NodeId).collect(), ..LogDescriptor::default() };
        self.apply_change(MetadataChange::SetLog(Metadata::DEFAULT_LOG, log));
    }

    pub fn place_view(&self, partition: PartitionId, nodes: &[u32]) {
        self.apply_change(MetadataChange::SetPlacement(
            partition.collection,
            nodes.iter().copied().map(NodeId).collect(),
        ));
    }

    pub fn drop_view(&self, partition: PartitionId) {
        self.apply_operation(CatalogOp::DropItems {
            ids: vec![partition.collection],
            if_exists: false,
            cascade: false,
        });
        self.place_view(partition, &[]);
    }

    pub fn publish_timestamp(&self, timestamp: Timestamp) {
        self.published.send_modify(|published| published.timestamp = timestamp);
        self.pace.send_modify(|pace| (pace.latest, pace.overdue) = (timestamp, timestamp.saturating_sub(100)));
    }

    /// Gives the view `partition` an archive on `nodes`, and holds its times from `since` on.
    pub fn retain_history(&self, partition: PartitionId, nodes: &[u32], since: Timestamp) {
        self.apply_operation(CatalogOp::SetRetainHistory { id: partition.collection, retain_history_ms: 1000 });
        self.place_default_log(nodes);
        let retention = Hold::new(HoldKind::Retention, partition.collection, since);
        let holds = vec![Hold::new_global(HoldKind::Standing, since), retention];
        self.compaction.send_replace(Arc::new(Compaction::new(holds, 0)));
    }

    pub fn allow_compaction(&self, since: Timestamp, index_since: Timestamp, snapshots: Vec<Timestamp>) {
        let mut holds =
            vec![Hold::new_global(HoldKind::Standing, index_since), Hold::new_global(HoldKind::Default, since)];
        holds.extend(snapshots.into_iter().map(|timestamp| Hold::new_global(HoldKind::Snapshot, timestamp)));
        self.compaction.send_replace(Arc::new(Compaction::new(holds, 0)));
    }
}

pub fn pack_row(key: i64, value: i64) -> Row {
    Row::pack([Datum::Int(key), Datum::Int(value)])
}

/// Registers `partition` with the rows `(key, AS_OF)` for the first `row_count` keys.
pub fn load_partition(worker: &Worker, partition: PartitionId, row_count: i64) -> HostedPartition {
    let hosted = worker.host.create_partition(partition, vec![0], AS_OF);
    rewrite_rows(&hosted, AS_OF, row_count);
    hosted
}

/// Sets the value of the first `row_count` keys to `timestamp`, and completes that time.
pub fn rewrite_rows(hosted: &HostedPartition, timestamp: Timestamp, row_count: i64) {
    let rows: Vec<_> = (0..row_count).map(|key| pack_row(key, timestamp as i64)).collect();
    hosted.apply_upserts(timestamp, rows.iter().map(|row| tidemark_store::Change::Upsert(row)));
    hosted.advance_upper(timestamp + 1);
}

pub fn build_batch(timestamp: Timestamp, rows: &[(i64, i64, Diff)]) -> UpdateBatch {
    UpdateBatch::new(timestamp, rows.iter().map(|(key, value, diff)| (pack_row(*key, *value), *diff)).collect())
}

pub fn build_peek(partition: PartitionId, selection: Selection) -> Peek {
    Peek { partition, unchanged_since: None, selection, plan: None, max_bytes: usize::MAX, max_state_bytes: None }
}

pub fn build_lookup(partition: PartitionId, key: i64) -> Peek {
    build_peek(partition, Selection::for_key(&[0], Key::pack([Datum::Int(key)])))
}

pub fn unpack_rows(batch: &RowBatch) -> Vec<(Vec<i64>, Diff)> {
    batch.iter().map(|(row, diff)| (row.iter().map(|datum| datum.as_int().unwrap()).collect(), diff)).collect()
}

pub fn add_rows(contents: &mut BTreeMap<Vec<i64>, Diff>, batch: &RowBatch) {
    for (row, diff) in unpack_rows(batch) {
        let count = contents.remove(&row).unwrap_or(0) + diff;
        contents.extend((count != 0).then_some((row, count)));
    }
}

/// Fails the test instead of hanging.
pub async fn run_with_timeout<T>(future: impl Future<Output = T>) -> T {
    tokio::time::timeout(TEST_TIMEOUT, future).await.expect("the operation did not finish")
}

/// Polls `future` for a while, and checks that it does not finish.
pub async fn assert_pending(future: impl Future) {
    assert!(tokio::time::timeout(Duration::from_millis(60), future).await.is_err());
}

pub async fn wait_until(mut condition: impl FnMut() -> bool) {
    run_with_timeout(async {
        while !condition() {
            tokio::time::sleep(Duration::from_millis(5)).await;
        }
    })
    .await;
}
