//! Compaction, snapshot holds and the history budget.

use tidemark_client::{IntrospectionClient, PeekClient, StreamClient, StreamError};
use tidemark_dataplane::HostConfig;
use tidemark_protocol::stream::{StreamSource, StreamStart};
use tidemark_repr::SqlState;
use tidemark_timeline::{Compaction, Hold, HoldKind};

use crate::fixture::*;
use crate::peeks::read_rows;

#[tokio::test]
async fn compaction_keeps_held_times_and_refuses_the_others() {
    let deployment = Deployment::start().await;
    let worker = deployment.start_worker(1).await;
    let partition = deployment.create_view("orders", &[1]);
    let hosted = load_partition(&worker, partition, 10);
    (101..=120).for_each(|timestamp| rewrite_rows(&hosted, timestamp, 10));
    deployment.allow_compaction(110, 120, vec![105]);
    wait_until(|| hosted.get_store().get_since() == 110).await;

    let client = PeekClient::new(deployment.client_view.clone());
    for timestamp in [105, 110, 115, 120] {
        assert_eq!(
            read_rows(&client, timestamp, build_lookup(partition, 3)).await,
            Ok(vec![(vec![3, timestamp as i64], 1)])
        );
    }
    let error = read_rows(&client, 106, build_lookup(partition, 3)).await.unwrap_err();
    assert_eq!(error.state, SqlState::SNAPSHOT_TOO_OLD);
    assert_eq!(error.message, "timestamp 106 is no longer readable in \"orders\", whose since is 110");

    let streams = StreamClient::new(deployment.client_view.clone());
    let open_stream = |time| streams.open(vec![StreamSource { partition, mfp: None }], StreamStart::After { time });
    assert_eq!(run_with_timeout(open_stream(110).recv()).await.unwrap().updates[0].batch.timestamp, 111);
    let expected = StreamError::Compacted { collection: partition.collection, timestamp: 109, since: 110 };
    assert_eq!(run_with_timeout(open_stream(109).recv()).await, Err(expected));

    deployment.allow_compaction(120, 120, vec![]);
    wait_until(|| hosted.get_store().get_stats().get_history_bytes() == 0).await;
    let introspection = IntrospectionClient::new(deployment.client_view.clone());
    let status = run_with_timeout(async {
        loop {
            if let Some(status) = introspection.fetch_statuses().await.pop() {
                break status;
            }
        }
    });
    let status = status.await;
    assert_eq!((status.since, status.upper, status.row_count, status.history_bytes), (120, 121, 10, 0));
}

#[tokio::test]
async fn requests_wait_for_history_that_is_being_restored() {
    let deployment = Deployment::start().await;
    let worker = deployment.start_worker(1).await;
    let partition = deployment.create_view("a", &[1]);
    let hosted = load_partition(&worker, partition, 1);
    hosted.set_restoring_history(true);
    let mut call = PeekClient::new(deployment.client_view.clone()).peek_all(95, vec![build_lookup(partition, 0)]);
    let streams = StreamClient::new(deployment.client_view.clone());
    let mut stream = streams.open(vec![StreamSource { partition, mfp: None }], StreamStart::After { time: 95 });
    assert_pending(call.wait()).await;
    assert_pending(stream.recv()).await;

    let change = build_batch(98, &[(0, 7, -1), (0, 100, 1)]);
    hosted.get_store().restore_history(90, vec![change.clone()]);
    hosted.set_restoring_history(false);
    assert_eq!(unpack_rows(&run_with_timeout(call.wait()).await.unwrap()[0]), [(vec![0, 7], 1)]);
    assert_eq!(run_with_timeout(stream.recv()).await.unwrap().updates[0].batch, change);
}

#[tokio::test]
async fn the_budget_revokes_the_snapshot_that_frees_the_most_and_not_the_oldest() {
    const BUDGET_BYTES: usize = 200_000;
    const END: u64 = 100_000;
    let mut deployment = Deployment::start().await;
    let compaction = tokio::sync::watch::Sender::default();
    deployment.client_view.compaction = compaction.subscribe();
    let config = HostConfig { history_budget_bytes: BUDGET_BYTES, ..HostConfig::default() };
    let worker = deployment.start_worker_with_config(1, config).await;
    let partition = deployment.create_view("queue", &[1]);
    let hosted = load_partition(&worker, partition, 10);
    // Only a snapshot between these two times sees the further rows.
    for (timestamp, diff) in [(3000, 1), (5000, -1)] {
        hosted.append(build_batch(timestamp, &Vec::from_iter((10..50_000).map(|key| (key, 7, diff)))));
    }
    hosted.advance_upper(END + 1);
    let mut holds = Vec::from([2000, 4000, 6000].map(|timestamp| Hold::new_global(HoldKind::Snapshot, timestamp)));
    holds.push(Hold::new_global(HoldKind::Standing, END));
    compaction.send_replace(std::sync::Arc::new(Compaction::new(holds, END - 2000)));
    deployment.publish_timestamp(END);
    wait_until(|| hosted.get_store().get_stats().get_history_bytes() <= BUDGET_BYTES).await;

    let client = PeekClient::new(deployment.client_view.clone());
    let error = read_rows(&client, 4000, build_lookup(partition, 0)).await.unwrap_err();
    assert_eq!(error.state, SqlState::SNAPSHOT_TOO_OLD);
    for timestamp in [2000, 6000] {
        assert_eq!(
            read_rows(&client, timestamp, build_lookup(partition, 0)).await,
            Ok(vec![(vec![0, AS_OF as i64], 1)])
        );
    }
}
