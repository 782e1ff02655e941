//! File descriptors of workers and frontends.

use tokio_postgres::NoTls;
use tokio_postgres::error::SqlState;

use crate::common::{TIMEOUT, TestCluster, query_integer, query_rows, wait_until};
use crate::resource_limits::{build_flags, read_process_status, restart_node};

fn count_open_segments(pid: i32) -> usize {
    let descriptors = std::fs::read_dir(format!("/proc/{pid}/fd")).unwrap();
    let paths = descriptors.filter_map(|entry| std::fs::read_link(entry.ok()?.path()).ok());
    paths.filter(|path| path.extension().is_some_and(|extension| extension == "wal")).count()
}

#[tokio::test]
async fn restarts_leave_one_open_segment_per_log() {
    let cluster = TestCluster::start_small();
    let client = cluster.connect(0).await;
    query_rows(&client, "CREATE TABLE events (id int PRIMARY KEY)").await;
    for id in 0..4 {
        restart_node(&cluster, "ingest-0").await;
        query_rows(&client, &format!("INSERT INTO events VALUES ({id})")).await;
    }
    assert_eq!(query_integer(&client, "SELECT count(*) FROM events").await, 4);
    let worker = cluster.get_node("ingest-0");
    let log_count = std::fs::read_dir(worker.data_dir.join("logs")).unwrap().count();
    assert_eq!(count_open_segments(worker.pid), log_count);
}

#[tokio::test]
async fn clients_cannot_take_the_last_descriptors_of_a_frontend() {
    const DESCRIPTOR_LIMIT: u64 = 512;
    let cluster = TestCluster::start(&build_flags(&["--ingest-workers=1", "--set=frontend.session-threads=2"]));
    // The supervisor passes its limit to the restarted frontend.
    let supervisor_pid = read_process_status(cluster.get_node("frontend-0").pid, "PPid:") as i32;
    rlimit::prlimit(supervisor_pid, rlimit::Resource::NOFILE, Some((DESCRIPTOR_LIMIT, DESCRIPTOR_LIMIT)), None)
        .unwrap();
    restart_node(&cluster, "frontend-0").await;
    let url = cluster.get_url(0);
    let connect_client = async || {
        let attempt = tokio::time::timeout(TIMEOUT, tokio_postgres::connect(&url, NoTls)).await;
        let (client, connection) = attempt.expect("the connection was neither accepted nor refused")?;
        tokio::spawn(connection);
        Ok::<_, tokio_postgres::Error>(client)
    };

    let mut clients = Vec::new();
    let error = loop {
        match connect_client().await {
            Ok(client) => clients.push(client),
            Err(error) => break error,
        }
    };
    assert_eq!(error.code(), Some(&SqlState::TOO_MANY_CONNECTIONS), "{error:?}");
    assert!(clients.len() >= 100, "only {} sessions were admitted", clients.len());

    query_rows(&clients[0], "CREATE TABLE events (id int PRIMARY KEY)").await;
    restart_node(&cluster, "ingest-0").await;
    query_rows(&clients[0], "INSERT INTO events VALUES (1)").await;
    assert_eq!(query_integer(&clients[1], "SELECT count(*) FROM events").await, 1);
    clients.pop();
    wait_until(async || connect_client().await.map_err(|error| format!("{error:?}"))).await;
}
