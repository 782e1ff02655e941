//! The admission of snapshots before their timestamp is chosen.

use futures::future::join_all;
use tidemark_client::StreamClient;
use tidemark_dataplane::HostConfig;
use tidemark_protocol::stream::StreamSource;
use tidemark_repr::PartitionId;

use crate::fixture::*;

/// A smaller partition needs no admission.
const ROW_COUNT: i64 = 30_000;

fn list_sources(partitions: &[PartitionId]) -> Vec<StreamSource> {
    partitions.iter().map(|partition| StreamSource { partition: *partition, mfp: None }).collect()
}

fn build_config() -> HostConfig {
    HostConfig { scan_threads: 1, ..HostConfig::default() }
}

#[tokio::test]
async fn waiting_snapshots_share_the_time_of_their_admission_and_small_ones_do_not_wait() {
    let deployment = Deployment::start().await;
    let worker = deployment.start_worker_with_config(1, build_config()).await;
    let [large, small] = ["a", "b"].map(|name| deployment.create_view(name, &[1]));
    let _hosted = [load_partition(&worker, large, ROW_COUNT), load_partition(&worker, small, 1)];
    let (client, sources) = (StreamClient::new(deployment.client_view.clone()), list_sources(&[large]));
    deployment.publish_timestamp(200);
    let first = run_with_timeout(client.wait_for_admission(&sources)).await.unwrap();
    assert_eq!((first.min_as_of, first.published), (AS_OF, 200));
    let mut waiting = join_all([(); 3].map(|()| client.wait_for_admission(&sources)));
    assert_pending(&mut waiting).await;
    run_with_timeout(client.wait_for_admission(&list_sources(&[small]))).await.unwrap();
    assert_pending(&mut waiting).await;
    deployment.publish_timestamp(900);
    drop(first);
    assert!(run_with_timeout(waiting).await.into_iter().map(|admission| admission.unwrap().published).eq([900; 3]));
}

/// A holder of the second worker that waited for the first could deadlock with one that does the opposite.
#[tokio::test]
async fn a_request_holds_no_later_worker_while_it_waits_and_none_before_its_sources_are_hydrated() {
    let deployment = Deployment::start().await;
    let workers = join_all([1, 2].map(|node| deployment.start_worker_with_config(node, build_config()))).await;
    let [first, second, hydrating] =
        [("a", 1), ("b", 2), ("c", 2)].map(|(name, node)| deployment.create_view(name, &[node]));
    let _hosted = [load_partition(&workers[0], first, ROW_COUNT), load_partition(&workers[1], second, ROW_COUNT)];
    let late_partition = workers[1].host.create_partition(hydrating, vec![0], 500);
    let client = StreamClient::new(deployment.client_view.clone());
    let request =
        async |partitions: Vec<_>| run_with_timeout(client.wait_for_admission(&list_sources(&partitions))).await;

    let mut needs_hydration = Box::pin(request(vec![first, hydrating]));
    assert_pending(&mut needs_hydration).await;
    let holder = request(vec![first]).await;
    let mut needs_both = Box::pin(request(vec![second, first]));
    assert_pending(&mut needs_both).await;
    drop(request(vec![second]).await);
    // If that had waited for an expiry, the earlier admission of `holder` would have expired too.
    assert_pending(&mut needs_both).await;
    drop(holder);
    assert_eq!(needs_both.await.unwrap().min_as_of, AS_OF);
    late_partition.advance_upper(501);
    assert_eq!(needs_hydration.await.unwrap().min_as_of, 500);
}
