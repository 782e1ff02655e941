//! `/readyz` of a node that runs but cannot do its work.

use std::time::Duration;

use tokio::task::JoinSet;

use crate::SMALL_CLUSTER;
use crate::common::http::HttpClient;
use crate::common::proxied_frontend::ProxiedFrontend;
use crate::common::{TestCluster, query_rows, wait_until};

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
    let client = cluster.connect(0).await;
    // After an election, the frontend reaches the new leader, so each iteration blocks the link to the current one.
    wait_until(async || {
        let leader_index = fetch_leader_index(&cluster)?;
        for index in 0..3 {
            frontend.set_link_blocked(index, index == leader_index);
        }
        let node_status = query_rows(&client, "SELECT status FROM tidemark.nodes WHERE name = 'proxied'").await;
        if node_status != ["down"] {
            return Err(format!("the status of the frontend is {node_status:?}, expected down"));
        }

        // Each attempt to connect gets a new read timestamp from the other coordinators, then waits for its catalog.
        let mut attempts = JoinSet::new();
        for _ in 0..4 {
            let url = frontend.url.clone();
            attempts.spawn(async move { tokio_postgres::connect(&url, tokio_postgres::NoTls).await.is_ok() });
            tokio::time::sleep(Duration::from_millis(300)).await;
            let status_code = frontend.http.fetch_path("/readyz").await.0;
            if status_code == 200 && fetch_leader_index(&cluster)? != leader_index {
                return Err(format!("coordinator-{leader_index} is no longer the leader"));
            }
            assert_eq!(status_code, 503);
        }
        Ok(())
    })
    .await;
}

/// Returns the index of the coordinator leader, or the output of `tidemark status` if it names none.
fn fetch_leader_index(cluster: &TestCluster) -> Result<usize, String> {
    let output = cluster.run_tool(&["status"]);
    let status = String::from_utf8_lossy(&output.stdout);
    let leader_line = status.lines().find(|line| line.ends_with("coordinators")).unwrap_or_default();
    (0..3).find(|index| leader_line.contains(&format!("coordinator-{index}"))).ok_or_else(|| format!("{output:?}"))
}
