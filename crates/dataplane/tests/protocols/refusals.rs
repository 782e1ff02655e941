//! A time counts as compacted only if no other worker can have it.

use tidemark_catalog::metadata::{LayoutChange, MetadataChange, NodeStatus};
use tidemark_catalog::{CatalogOp, ItemKind, QualifiedName, Table};
use tidemark_client::{ClusterView, HistoryClient, HistorySource, StreamClient, StreamError};
use tidemark_protocol::history::Extent;
use tidemark_protocol::replica::Refusal;
use tidemark_protocol::stream::{StreamSource, StreamStart};
use tidemark_repr::{Column, NodeId, PartitionId, Row, ScalarType};
use tokio::sync::watch;

use crate::fixture::*;

fn create_table(deployment: &Deployment) -> PartitionId {
    let table = Table {
        columns: ["key", "value"].map(|name| Column::new(name, ScalarType::Int8)).into(),
        key_columns: vec![0],
        hidden_key: None,
        dropped_columns: Default::default(),
        formerly_nullable_columns: Default::default(),
        partition_columns: Vec::new(),
        partition_count: None,
        defaults: vec![None, None],
        checks: Vec::new(),
        key_name: "scans_pkey".into(),
        padding: Row::EMPTY,
        column_timestamps: Vec::new(),
        retain_history_ms: 0,
    };
    deployment.apply_operation(CatalogOp::CreateItem {
        name: QualifiedName { schema: "public".into(), item: "scans".into() },
        owner: "postgres".into(),
        create_sql: String::new(),
        dependencies: Default::default(),
        kind: Box::new(ItemKind::Table(table)),
        if_not_exists: false,
    });
    PartitionId::new(deployment.client_view.get_metadata().catalog.find_item("public", "scans").unwrap().id, 0)
}

#[tokio::test]
async fn a_stream_waits_for_the_majority_of_a_log_while_its_time_is_held() {
    let deployment = Deployment::start().await;
    let new_worker = deployment.start_worker(3).await;
    for node in [1, 2] {
        drop(deployment.start_worker(node).await);
        deployment.set_status(node, NodeStatus::Down);
    }
    deployment.place_default_log(&[1, 2, 3]);
    deployment.allow_compaction(110, 110, Vec::new());
    let partition = create_table(&deployment);
    let new_replica = new_worker.host.create_partition(partition, vec![0], 200);
    rewrite_rows(&new_replica, 200, 1);
    let client = StreamClient::new(deployment.client_view.clone());
    let open_stream = |time| client.open(vec![StreamSource { partition, mfp: None }], StreamStart::After { time });
    let [mut held_stream, mut expired_stream] = [110, 109].map(open_stream);
    let expected = StreamError::Compacted { collection: partition.collection, timestamp: 109, since: 200 };
    assert_eq!(run_with_timeout(expired_stream.recv()).await, Err(expected));
    assert_pending(held_stream.recv()).await;

    let old_worker = deployment.start_worker(2).await;
    let old_replica = load_partition(&old_worker, partition, 1);
    rewrite_rows(&old_replica, 120, 1);
    assert_eq!(run_with_timeout(held_stream.recv()).await.unwrap().upper, 121);
}

#[tokio::test]
async fn a_former_archiver_reports_no_time_as_compacted() {
    let deployment = Deployment::start().await;
    let _workers = (deployment.start_worker(1).await, deployment.start_worker(2).await);
    let view = deployment.create_view("totals", &[]);
    deployment.retain_history(view, &[2], AS_OF);
    let client = HistoryClient::new(deployment.client_view.clone());
    let fetch_refusal = async |node| client.fetch_changes(HistorySource::new(NodeId(node), view), 110).await.err();
    assert_eq!(fetch_refusal(1).await, Some(Refusal::Unavailable));
    assert!(matches!(fetch_refusal(2).await, Some(Refusal::Compacted { .. })));
}

#[tokio::test]
async fn a_retired_generation_reports_no_archived_time_as_compacted() {
    let deployment = Deployment::start().await;
    let (worker, _archiver) = (deployment.start_worker(1).await, deployment.start_worker(2).await);
    let view = deployment.create_view("totals", &[1]);
    deployment.retain_history(view, &[2], AS_OF);
    let client = HistoryClient::new(deployment.client_view.clone());
    let (changes, extent) = (vec![build_batch(115, &[(0, 115, 1)])], Extent::new_changes(111..201));
    client.write_file(HistorySource::new(NodeId(2), view), None, changes, Some(extent)).await.unwrap();
    let replace_generation = |generation| {
        for change in [
            LayoutChange::Add { generation, range_count: 1, plan: None },
            LayoutChange::SetReplicas { generation, index: 0, nodes: vec![NodeId(1)] },
            LayoutChange::Switch,
            LayoutChange::Retire,
        ] {
            deployment.apply_change(MetadataChange::ChangeLayout(view.collection, change));
        }
        let replica = worker.host.create_partition(PartitionId { generation, ..view }, vec![0], 200);
        rewrite_rows(&replica, 200, 1);
        replica
    };
    let _retired_replica = replace_generation(1);
    let delayed_metadata = watch::Sender::new(deployment.client_view.get_metadata());
    let _current_replica = replace_generation(2);
    let client =
        StreamClient::new(ClusterView { metadata: delayed_metadata.subscribe(), ..deployment.client_view.clone() });
    let mut stream = client.open(vec![StreamSource { partition: view, mfp: None }], StreamStart::After { time: 110 });
    assert_pending(stream.recv()).await;
    delayed_metadata.send_replace(deployment.client_view.get_metadata());
    assert_eq!(run_with_timeout(stream.recv()).await.unwrap().updates[0].batch.timestamp, 115);
}
