//! Two processes of one member.

use crate::cluster::{Cluster, run_with_timeout, wait_until};

#[tokio::test]
async fn superseded_member_wins_no_election_with_a_lagging_one() {
    let mut cluster = Cluster::start(3).await;
    cluster.assert_replicated(&cluster.commit_entries(5).await).await;
    let [replaced, lagging] = cluster.get_followers(cluster.wait_for_leader().await);
    let (old_host, old_group) = cluster.detach_process(replaced);
    let successor = cluster.start_node(replaced).await.unwrap();
    wait_until("the catch-up", || successor.get_status().is_caught_up).await;
    cluster.isolate_node(lagging);
    let committed = cluster.commit_entries(5).await;

    cluster.connect_detached_processes(lagging);
    run_with_timeout("the refusal", old_host.wait_until_superseded()).await;
    assert_eq!(old_group.get_status().leading_term, None);
    cluster.unblock_requests();
    cluster.assert_replicated(&committed).await;
}
