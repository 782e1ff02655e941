//! Logs that move, are created or lose their quorum while ingest workers are missing.

use tokio_postgres::Client;

use crate::common::{TIMEOUT, TestCluster, query_rows, wait_until_rows};
use crate::operations::{expect_failure, expect_success, wait_until};

/// Starts a cluster with the table `parcels` of 50 rows in log 0. Every read goes to a log's replica.
async fn start_cluster(extra_flags: &[&str]) -> (TestCluster, Client) {
    let flags = ["--coordinators=1", "--frontends=1", "--clusters=1", "--workers-per-cluster=1"];
    let settings = ["--set=frontend.cache-bytes=0", "--restart-delay=1h"];
    let cluster = TestCluster::start(&[&flags[..], &settings, extra_flags].concat());
    let client = cluster.connect(0).await;
    query_rows(&client, "SET statement_timeout = '60s'").await;
    query_rows(&client, "CREATE TABLE parcels (id int PRIMARY KEY)").await;
    query_rows(&client, "INSERT INTO parcels SELECT generate_series(1, 50)").await;
    (cluster, client)
}

#[tokio::test]
async fn the_sole_replica_of_a_log_serves_until_its_replacement_has_caught_up() {
    let (cluster, client) = start_cluster(&["--ingest-workers=2", "--set=coordinator.log-replicas=1"]).await;
    let placement = "SELECT node FROM tidemark.placements WHERE name = 'parcels'";
    let drained = query_rows(&client, placement).await.remove(0);
    let successor = cluster.get_node(if drained == "ingest-0" { "ingest-1" } else { "ingest-0" });
    // The drain is refused once the paused worker counts as down, so it is repeated until it precedes that.
    wait_until(async || {
        successor.send_signal(libc::SIGSTOP);
        let output = cluster.run_tool(&["drain", &drained, "--timeout=1ms"]);
        if String::from_utf8_lossy(&output.stderr).contains("still holds") {
            return Ok(());
        }
        successor.send_signal(libc::SIGCONT);
        let statuses = "SELECT DISTINCT status FROM tidemark.nodes";
        wait_until_rows(&client, statuses, &["up"]).await;
        Err(format!("{output:?}"))
    })
    .await;
    query_rows(&client, "INSERT INTO parcels VALUES (51)").await;
    assert_eq!(query_rows(&client, "SELECT count(*) FROM parcels").await, ["51"]);

    successor.send_signal(libc::SIGCONT);
    expect_success(cluster.run_tool(&["drain", &drained, &format!("--timeout={}s", TIMEOUT.as_secs())]));
    cluster.get_node(&drained).send_signal(libc::SIGKILL);
    query_rows(&client, "INSERT INTO parcels VALUES (52)").await;
    assert_eq!(query_rows(&client, "SELECT count(*) FROM parcels").await, ["52"]);
}

#[tokio::test]
async fn new_tables_and_backups_work_with_one_of_three_ingest_workers_dead() {
    let (mut cluster, client) = start_cluster(&[]).await;
    cluster.get_node("ingest-0").send_signal(libc::SIGKILL);
    // The logs of the first table are placed before the worker counts as down, and those of the second afterwards.
    for (name, partition_count) in [("early", 3), ("late", 5)] {
        let definition = format!("(id int PRIMARY KEY) PARTITION BY HASH (id) PARTITIONS {partition_count}");
        query_rows(&client, &format!("CREATE TABLE {name} {definition}")).await;
        query_rows(&client, &format!("INSERT INTO {name} SELECT generate_series(1, 60)")).await;
        wait_until_rows(&client, "SELECT status FROM tidemark.nodes WHERE name = 'ingest-0'", &["down"]).await;
    }
    expect_success(cluster.run_tool(&["backup", &cluster.get_directory().join("backup").to_string_lossy()]));

    cluster.crash_and_restart();
    let client = cluster.connect(0).await;
    query_rows(&client, "INSERT INTO late SELECT generate_series(61, 120)").await;
    assert_eq!(query_rows(&client, "SELECT count(*) FROM (TABLE early UNION ALL TABLE late) ids").await, ["180"]);
}

#[tokio::test]
async fn a_log_without_a_majority_reports_no_leader_and_refuses_the_override() {
    let (cluster, client) = start_cluster(&[]).await;
    expect_failure(cluster.run_tool(&["drain", "ingest-1"]), "no other ingest worker can take log 0");
    let leader = wait_until(async || {
        let replicas = expect_success(cluster.run_tool(&["logs"]));
        let row = replicas.lines().find(|line| line.trim_end().ends_with("leader"));
        row.map(|row| row.split_whitespace().nth(1).unwrap().to_owned()).ok_or(replicas.clone())
    })
    .await;
    let followers: Vec<_> = ["ingest-0", "ingest-1", "ingest-2"].into_iter().filter(|name| *name != leader).collect();
    let coordinator = cluster.get_node("coordinator-0");
    let wait_for_gauge = async |expected: f64| {
        wait_until(async || match coordinator.fetch_metric("tidemark_log_has_leader{log=\"0\"}").await {
            value if value == expected => Ok(()),
            value => Err(format!("tidemark_log_has_leader is {value}, expected {expected}")),
        })
        .await
    };
    wait_for_gauge(1.0).await;
    followers.iter().for_each(|name| cluster.get_node(name).send_signal(libc::SIGSTOP));
    wait_until_rows(&client, "SELECT count(*) FROM tidemark.nodes WHERE status = 'down'", &["2"]).await;
    wait_for_gauge(0.0).await;
    let arguments = ["force-rejoin", "--without", followers[0], "--without", followers[1]];
    expect_failure(cluster.run_tool(&arguments), "no majority is left of log 0; start these workers");
    cluster.get_node(followers[0]).send_signal(libc::SIGCONT);
    wait_for_gauge(1.0).await;
}
