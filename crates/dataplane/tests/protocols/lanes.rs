//! Lookups in both lanes, prefetches, gateways, and the lanes of streams.

use tidemark_client::{ClusterView, PeekClient, Prefetch, StreamClient};
use tidemark_protocol::peek::Peek;
use tidemark_protocol::stream::{StreamSource, StreamStart};
use tidemark_repr::{NodeId, SqlError, Timestamp, UpdateBatch};
use tidemark_timeline::{Lane, Pace};
use tokio::sync::watch;

use crate::fixture::*;
use crate::peeks::read_rows;

/// Starts worker 1 in the first lane and worker 2 in the second. The first is the gateway of the second.
async fn start_lanes() -> (Deployment, [Worker; 2]) {
    let deployment = Deployment::start().await;
    let workers = [deployment.start_worker(1).await, deployment.start_worker(2).await];
    (1..).zip(Lane::ALL).for_each(|(node, lane)| deployment.assign_lane(node, lane));
    (deployment, workers)
}

/// Returns a client that never hedges, and waits for every reply to a prefetch.
fn create_client_without_timeouts(deployment: &Deployment) -> PeekClient {
    let (_, pace) = watch::channel(Pace { interval_ms: 3_600_000, ..Pace::default() });
    PeekClient::new(ClusterView { pace, ..deployment.client_view.clone() })
}

/// Returns the values that `prefetch` has for `peek` at `timestamp`.
async fn read_values(
    deployment: &Deployment,
    prefetch: &Prefetch,
    timestamp: Timestamp,
    peek: Peek,
) -> Option<Vec<i64>> {
    let (catalog, mut answers) = (&deployment.client_view.get_metadata().catalog, [None]);
    run_with_timeout(prefetch.wait_for_answers(catalog, timestamp, &[peek], &mut answers)).await;
    Some(unpack_rows(answers[0].as_ref()?).into_iter().map(|(row, _)| row[1]).collect())
}

#[tokio::test]
async fn the_other_lane_answers_a_lookup_without_a_hedge() {
    let (deployment, workers) = start_lanes().await;
    let partition = deployment.create_view("loads", &[1, 2]);
    let hosted = workers.each_ref().map(|worker| load_partition(worker, partition, 1));
    rewrite_rows(&hosted[1], 110, 1);
    let client = create_client_without_timeouts(&deployment);
    assert_eq!(read_rows(&client, 110, build_lookup(partition, 0)).await, Ok(vec![(vec![0, 110], 1)]));
}

#[tokio::test]
async fn a_prefetch_answers_only_its_own_peeks_within_the_interval_of_one_reply() {
    let (deployment, workers) = start_lanes().await;
    let partition = deployment.create_view("loads", &[1, 2]);
    let hosted = workers.each_ref().map(|worker| load_partition(worker, partition, 1));
    rewrite_rows(&hosted[0], 110, 1);
    rewrite_rows(&hosted[1], 110, 1);
    rewrite_rows(&hosted[1], 120, 2);
    let replacement = deployment.create_view("replacement", &[1, 2]);
    let peeks = vec![build_lookup(partition, 0), build_lookup(partition, 1)];
    let client = create_client_without_timeouts(&deployment);
    let prefetch = client.prefetch_peeks(105, peeks).unwrap();
    for (timestamp, key, expected) in [
        (104, 0, None),
        (105, 0, Some(vec![100])),
        (110, 0, Some(vec![110])),
        (119, 1, Some(vec![])),
        (120, 1, Some(vec![120])),
        (121, 1, None),
        (110, 2, None),
    ] {
        assert_eq!(
            read_values(&deployment, &prefetch, timestamp, build_lookup(partition, key)).await,
            expected,
            "key {key} at {timestamp}"
        );
    }
    assert_eq!(read_values(&deployment, &prefetch, 110, build_lookup(replacement, 0)).await, None);
}

#[tokio::test]
async fn a_prefetch_has_no_rows_for_a_time_at_which_another_key_fails_the_view() {
    let (deployment, workers) = start_lanes().await;
    let partition = deployment.create_view("loads", &[2]);
    let hosted = load_partition(&workers[1], partition, 1);
    hosted.append(UpdateBatch {
        timestamp: 110,
        errors: vec![(SqlError::internal("failed"), 1)],
        ..UpdateBatch::default()
    });
    hosted.advance_upper(120);
    let client = create_client_without_timeouts(&deployment);
    let prefetch = client.prefetch_peeks(105, vec![build_lookup(partition, 0)]).unwrap();
    assert_eq!(read_values(&deployment, &prefetch, 110, build_lookup(partition, 0)).await, None);
}

#[tokio::test]
async fn a_stream_leaves_its_lane_only_while_that_replica_is_silent() {
    let (deployment, workers) = start_lanes().await;
    let partition = deployment.create_view("loads", &[1, 2]);
    let hosted = workers.each_ref().map(|worker| load_partition(worker, partition, 1));
    let streams = StreamClient::new(ClusterView { node_id: NodeId(2), ..deployment.client_view.clone() });
    let mut stream = streams.open(vec![StreamSource { partition, mfp: None }], StreamStart::After { time: AS_OF });
    // Only the replica that advances can deliver, and only the second time has the stream a reason to leave its lane.
    for (index, timestamp, published) in [(1, 110, 100), (0, 120, 120), (1, 130, 120)] {
        hosted[index].advance_upper(timestamp + 1);
        deployment.publish_timestamp(published);
        assert_eq!(run_with_timeout(stream.recv()).await.unwrap().upper, timestamp + 1);
    }
}
