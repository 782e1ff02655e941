//! The life cycle of a local cluster, and its tools.

use std::process::Command;

use crate::common::*;

async fn read_timestamp(client: &tokio_postgres::Client) -> u64 {
    query_rows(client, "SELECT mz_now()").await[0].parse().unwrap()
}

#[tokio::test]
async fn killing_every_process_loses_no_acknowledged_write() {
    let mut cluster = TestCluster::start(&[]);
    let client = cluster.connect(0).await;
    query_rows(&client, "CREATE TABLE loads (id int PRIMARY KEY, weight int) PARTITION BY HASH (id) PARTITIONS 2")
        .await;
    query_rows(&client, "CREATE MATERIALIZED VIEW totals AS SELECT count(*), sum(weight) FROM loads").await;
    for round in 1..=3 {
        let client = cluster.connect(round % 2).await;
        for index in 0..20 {
            let id = round * 100 + index * 2;
            query_rows(&client, &format!("INSERT INTO loads VALUES ({id}, 1), ({id} + 1, 2)")).await;
        }
        let timestamp = read_timestamp(&client).await;
        cluster.crash_and_restart();
        let client = cluster.connect(0).await;
        assert!(read_timestamp(&client).await >= timestamp);
        assert_eq!(query_rows(&client, "SELECT * FROM totals").await, [format!("{}|{}", round * 40, round * 60)]);
    }
}

#[tokio::test]
async fn a_drained_worker_hands_its_views_over() {
    let cluster = TestCluster::start(&["--clusters=1", "--coordinators=1", "--frontends=1", "--ingest-workers=4"]);
    let client = cluster.connect(0).await;
    query_rows(&client, "CREATE TABLE t (a int PRIMARY KEY) PARTITION BY HASH (a) PARTITIONS 4").await;
    query_rows(&client, "INSERT INTO t SELECT generate_series(1, 100)").await;
    for name in ["v1", "v2"] {
        query_rows(&client, &format!("CREATE MATERIALIZED VIEW {name} AS SELECT sum(a) FROM t")).await;
    }
    for node in ["compute-0", "ingest-1"] {
        let output = cluster.run_tool(&["drain", node]);
        assert!(output.status.success(), "{output:?}");
    }
    let drained = "SELECT count(*) FROM tidemark.placements WHERE node IN ('compute-0', 'ingest-1')";
    wait_until_rows(&client, drained, &["0"]).await;
    query_rows(&client, "INSERT INTO t SELECT generate_series(101, 200)").await;
    assert_eq!(query_rows(&client, "SELECT * FROM v1, v2").await, ["20100|20100"]);
    let status = String::from_utf8(cluster.run_tool(&["status"]).stdout).unwrap();
    assert!(status.lines().any(|line| line.contains("compute-0") && line.contains("draining")), "{status}");
    let error = String::from_utf8(cluster.run_tool(&["drain", "nobody"]).stderr).unwrap();
    assert!(error.contains("node \"nobody\" does not exist"), "{error}");
}

#[test]
fn a_node_port_off_loopback_requires_certificates() {
    let directory = tempfile::tempdir().unwrap();
    let arguments =
        ["node", "--role=ingest", "--name=a", "--listen=0.0.0.0:0", "--coordinators=127.0.0.1:1", "--data-dir"];
    let output = Command::new(get_binary_path()).args(arguments).arg(directory.path()).output().unwrap();
    assert!(String::from_utf8(output.stderr).unwrap().contains("requires --certificates-dir"));
}

#[test]
fn the_demo_checks_its_answers() {
    let flags = [
        "demo",
        "--seconds=4",
        "--warmup-seconds=0",
        "--rows=20000",
        "--changes-per-second=2000",
        "--check-interval-ms=20",
    ];
    let output = Command::new(get_binary_path()).args(flags).output().unwrap();
    let report = String::from_utf8_lossy(&output.stdout);
    assert!(output.status.success() && report.contains(": 0 wrong"), "{output:?}");
}
