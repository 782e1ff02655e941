//! Routing, parking, failover and pushdown of peeks.

use std::ops::Bound;
use std::sync::Arc;

use tidemark_client::PeekClient;
use tidemark_dataplane::HostConfig;
use tidemark_expr::{AggregateExpr, AggregateKind, ColumnOrder, Comparison, Mfp, ScalarExpr};
use tidemark_protocol::peek::{Peek, PeekPlan, Reduction};
use tidemark_repr::{Datum, Diff, Key, NodeId, SqlError, SqlResult, SqlState, Timestamp, UpdateBatch};
use tidemark_store::{KeyRange, ScanOrder, Selection};

use crate::fixture::*;

pub async fn read_rows(client: &PeekClient, timestamp: Timestamp, peek: Peek) -> SqlResult<Vec<(Vec<i64>, Diff)>> {
    Ok(unpack_rows(&run_with_timeout(client.peek_all(timestamp, vec![peek]).wait()).await?[0]))
}

#[tokio::test]
async fn a_call_reads_several_workers_and_parks_only_incomplete_peeks() {
    let deployment = Deployment::start().await;
    let workers = [deployment.start_worker(1).await, deployment.start_worker(2).await];
    let partitions =
        [deployment.create_view("a", &[1]), deployment.create_view("b", &[2]), deployment.create_view("c", &[1])];
    let hosted = [0, 1, 2].map(|index| load_partition(&workers[index % 2], partitions[index], 3));
    let client = PeekClient::new(deployment.client_view.clone());
    rewrite_rows(&hosted[0], 105, 3);
    hosted[1].advance_upper(110);

    let mut call =
        client.peek_all(105, (0..).zip(partitions).map(|(key, partition)| build_lookup(partition, key)).collect());
    while call.get_pending().len() > 1 {
        assert_pending(call.wait()).await;
    }
    assert_eq!(call.get_pending(), [(partitions[2], Some(NodeId(1)))]);
    assert_eq!(read_rows(&client, AS_OF, build_lookup(partitions[2], 7)).await, Ok(vec![]));
    let unchanged = Peek { unchanged_since: Some(AS_OF), ..build_lookup(partitions[2], 2) };
    assert_eq!(read_rows(&client, 105, unchanged).await, Ok(vec![(vec![2, 100], 1)]));

    rewrite_rows(&hosted[2], 104, 3);
    assert_pending(call.wait()).await;
    rewrite_rows(&hosted[2], 106, 3);
    let results: Vec<_> = run_with_timeout(call.wait()).await.unwrap().iter().flat_map(unpack_rows).collect();
    assert_eq!(results, [(vec![0, 105], 1), (vec![1, 100], 1), (vec![2, 104], 1)]);
}

#[tokio::test]
async fn reads_continue_whichever_replica_is_paused_behind_or_dead() {
    for faulty in 0..2 {
        let deployment = Deployment::start().await;
        let mut workers = vec![deployment.start_worker(1).await, deployment.start_worker(2).await];
        let partition = deployment.create_view("a", &[1, 2]);
        let hosted = [0, 1].map(|index| load_partition(&workers[index], partition, 2000));
        let check_reads = async |client: &PeekClient, timestamp: Timestamp| {
            assert_eq!(
                read_rows(client, timestamp, build_lookup(partition, 1)).await,
                Ok(vec![(vec![1, timestamp as i64], 1)])
            );
            assert_eq!(read_rows(client, timestamp, build_peek(partition, Selection::All)).await.unwrap().len(), 2000);
        };
        let clients = [(); 3].map(|()| PeekClient::new(deployment.client_view.clone()));
        for client in &clients {
            check_reads(client, AS_OF).await;
        }

        let pause = workers[faulty].pause().await;
        check_reads(&clients[0], AS_OF).await;
        drop(pause);
        rewrite_rows(&hosted[1 - faulty], 101, 2);
        check_reads(&clients[1], 101).await;
        workers.remove(faulty);
        check_reads(&clients[2], 101).await;
    }
}

#[tokio::test]
async fn a_peek_waits_through_restart_and_replacement_until_the_view_is_dropped() {
    let deployment = Deployment::start().await;
    let partition = deployment.create_view("a", &[]);
    let client = PeekClient::new(deployment.client_view.clone());
    let mut call = client.peek_all(AS_OF, vec![build_lookup(partition, 0)]);
    assert_pending(call.wait()).await;

    let worker = deployment.start_worker(1).await;
    deployment.place_view(partition, &[1]);
    let hydrating = worker.host.create_partition(partition, vec![0], AS_OF);
    assert_pending(call.wait()).await;
    drop((worker, hydrating));
    assert_pending(call.wait()).await;

    let worker = deployment.start_worker(1).await;
    let replaced = worker.host.create_partition(partition, vec![0], AS_OF);
    assert_pending(call.wait()).await;
    let _hosted = load_partition(&worker, partition, 1);
    drop(replaced);
    assert_eq!(unpack_rows(&run_with_timeout(call.wait()).await.unwrap()[0]), [(vec![0, 100], 1)]);

    let mut call = client.peek_all(200, vec![build_lookup(partition, 0)]);
    assert_pending(call.wait()).await;
    deployment.drop_view(partition);
    assert_eq!(run_with_timeout(call.wait()).await.unwrap_err().state, SqlState::UNDEFINED_TABLE);
}

#[tokio::test]
async fn a_peek_of_an_unchanged_view_waits_for_hydration() {
    let deployment = Deployment::start().await;
    let worker = deployment.start_worker(1).await;
    let partition = deployment.create_view("a", &[1]);
    let hosted = worker.host.create_partition(partition, vec![0], AS_OF);
    let peek = Peek { unchanged_since: Some(AS_OF - 50), ..build_lookup(partition, 0) };
    let mut call = PeekClient::new(deployment.client_view.clone()).peek_all(200, vec![peek]);
    assert_pending(call.wait()).await;
    rewrite_rows(&hosted, AS_OF, 1);
    assert_eq!(unpack_rows(&run_with_timeout(call.wait()).await.unwrap()[0]), [(vec![0, 100], 1)]);
}

#[tokio::test]
async fn parked_peeks_are_bounded_and_a_cancel_frees_them() {
    let deployment = Deployment::start().await;
    let worker =
        deployment.start_worker_with_config(1, HostConfig { max_parked_peeks: 2, ..HostConfig::default() }).await;
    let partition = deployment.create_view("a", &[1]);
    let _hosted = load_partition(&worker, partition, 1);
    let client = PeekClient::new(deployment.client_view.clone());
    let error = run_with_timeout(client.peek_all(200, vec![build_lookup(partition, 0); 3]).wait()).await.unwrap_err();
    assert_eq!(error.state, SqlState::INSUFFICIENT_RESOURCES);
    for _ in 0..3 {
        // Two round trips order the cancellation of the previous call before the next one.
        for _ in 0..2 {
            read_rows(&client, AS_OF, build_lookup(partition, 0)).await.unwrap();
        }
        assert_pending(client.peek_all(200, vec![build_lookup(partition, 0); 2]).wait()).await;
    }
}

#[tokio::test]
async fn evaluation_errors_fail_reads_until_they_are_retracted() {
    let deployment = Deployment::start().await;
    let worker = deployment.start_worker(1).await;
    let partition = deployment.create_view("a", &[1]);
    let hosted = load_partition(&worker, partition, 1);
    let error = SqlError::new(SqlState::DIVISION_BY_ZERO, "division by zero");
    for (timestamp, diff) in [(101, 1), (102, -1)] {
        hosted.append(UpdateBatch { errors: vec![(error.clone(), diff)], ..build_batch(timestamp, &[]) });
    }
    hosted.advance_upper(103);
    let client = PeekClient::new(deployment.client_view.clone());
    for (timestamp, expected) in [(100, Ok(1)), (101, Err(error)), (102, Ok(1))] {
        assert_eq!(read_rows(&client, timestamp, build_lookup(partition, 0)).await.map(|rows| rows.len()), expected);
    }
}

#[tokio::test]
async fn filters_limits_and_aggregates_run_on_the_worker() {
    let deployment = Deployment::start().await;
    let worker = deployment.start_worker(1).await;
    let partition = deployment.create_view("a", &[1]);
    let hosted = worker.host.create_partition(partition, vec![0], AS_OF);
    hosted.append(build_batch(AS_OF, &Vec::from_iter((0..5000).map(|key| (key, key % 3, 2)))));
    hosted.advance_upper(AS_OF + 1);
    let client = PeekClient::new(deployment.client_view.clone());
    let is_nonzero =
        ScalarExpr::new_comparison(Comparison::Gt, ScalarExpr::Column(1), ScalarExpr::new_literal(Datum::Int(0)));
    let read_reduced = async |selection, reduction, max_bytes| {
        let plan = Some(Arc::new(PeekPlan { mfp: Mfp::new(2).filter([is_nonzero.clone()]), reduction }));
        read_rows(&client, AS_OF, Peek { plan, max_bytes, ..build_peek(partition, selection) }).await
    };

    let upper = Bound::Excluded(Key::pack([Datum::Int(4000)]));
    let range = KeyRange { columns: [0][..].into(), lower: Bound::Unbounded, upper, order: ScanOrder::Descending };
    let rows = read_reduced(Selection::Range(Box::new(range)), Reduction::Limit(5), 1000).await;
    assert_eq!(rows, Ok(vec![(vec![3998, 2], 2), (vec![3997, 1], 2), (vec![3995, 2], 1)]));

    let order =
        [(1, false), (0, true)].map(|(column, descending)| ColumnOrder { column, descending, nulls_first: false });
    let rows = read_reduced(Selection::All, Reduction::TopK { order: order.into(), limit: 3 }, 10_000).await;
    assert_eq!(rows, Ok(vec![(vec![4999, 1], 2), (vec![4996, 1], 1)]));

    let aggregates = [AggregateKind::Count, AggregateKind::Max].map(|kind| AggregateExpr {
        function: kind.into(),
        arguments: vec![ScalarExpr::Column(0)],
        is_distinct: false,
        filter: None,
    });
    let reduction = Reduction::Aggregate { group_key: vec![ScalarExpr::Column(1)], aggregates: aggregates.into() };
    let mut rows = read_reduced(Selection::All, reduction, 10_000).await.unwrap();
    rows.sort();
    assert_eq!(rows, [(vec![1, 3334, 4999], 1), (vec![2, 3332, 4997], 1)]);

    assert_eq!(read_reduced(Selection::All, Reduction::None, 1000).await.unwrap_err().state, SqlState::OUT_OF_MEMORY);
}
