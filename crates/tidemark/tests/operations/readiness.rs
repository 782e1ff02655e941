//! `/readyz` of a node that runs but cannot do its work.

use std::time::Duration;

use tokio::task::JoinSet;

use crate::common::http::HttpClient;
use crate::common::proxied_frontend::ProxiedFrontend;
use crate::common::{TestCluster, wait_until_rows};
use crate::{SMALL_CLUSTER, expect_success};

#[cfg(target_os = "linux")]
#[tokio::test]
async fn a_coordinator_that_cannot_write_is_not_ready() {
    // SAFETY: ignoring a signal has no preconditions. The nodes inherit it, so a file size limit gives them errors.
    unsafe { libc::signal(libc::SIGXFSZ, libc::SIG_IGN) };
    let cluster = TestCluster::start(&SMALL_CLUSTER[1..]);
    let node = cluster.get_node("coordinator-2");
    let http = HttpClient::new(&node.http_address);
    let limit_file_size = |limit_bytes| {
        rlimit::prlimit(node.pid, rlimit::Resource::FSIZE, Some((limit_bytes, rlimit::INFINITY)), None).unwrap();
    };
    http.wait_for_response("/readyz", 200, "").await;
    limit_file_size(0);
    http.wait_for_response("/readyz", 503, "cannot write to the disk").await;
    limit_file_size(rlimit::INFINITY);
    http.wait_for_response("/readyz", 200, "").await;
}

#[tokio::test]
async fn a_frontend_that_is_cut_off_from_the_leader_is_not_ready() {
    let cluster = TestCluster::start(&SMALL_CLUSTER[1..]);
    let frontend = ProxiedFrontend::start(&cluster).await;
    let status = expect_success(cluster.run_tool(&["status"]));
    let mut coordinator_lines = status.lines().filter(|line| line.contains("coordinator-"));
    frontend.set_link_blocked(coordinator_lines.position(|line| line.ends_with("coordinators")).unwrap(), true);
    wait_until_rows(&cluster.connect(0).await, "SELECT status FROM tidemark.nodes WHERE name = 'proxied'", &["down"])
        .await;

    // Each attempt to connect gets a new read timestamp from the other coordinators, and then waits for its catalog.
    let mut attempts = JoinSet::new();
    for _ in 0..4 {
        let url = frontend.url.clone();
        attempts.spawn(async move { tokio_postgres::connect(&url, tokio_postgres::NoTls).await.is_ok() });
        tokio::time::sleep(Duration::from_millis(300)).await;
        assert_eq!(frontend.http.fetch_path("/readyz").await.0, 503);
    }
}
