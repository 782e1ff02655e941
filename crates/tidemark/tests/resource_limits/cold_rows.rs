//! Tables whose rows are mostly in files.

use std::os::unix::fs::FileExt;
use std::path::PathBuf;

use tokio_postgres::Client;

use crate::common::{TestCluster, query_integer, query_rows, wait_until};
use crate::resource_limits::{build_flags, wait_for_metric};

const FLAGS: [&str; 3] =
    ["--set=ingest.table-memory-bytes=0", "--set=ingest.checkpoint-bytes=100000", "--set=frontend.cache-bytes=0"];
const SUMS: &str = "SELECT count(*), sum(id), sum(dock) FROM scans";

async fn start_with_cold_rows(ingest_flag: &str) -> (TestCluster, Client) {
    let cluster = TestCluster::start(&build_flags(&[&FLAGS[..], &[ingest_flag]].concat()));
    let client = cluster.connect(0).await;
    query_rows(&client, "CREATE TABLE scans (id int PRIMARY KEY, dock int, note text); CREATE INDEX ON scans (dock)")
        .await;
    query_rows(&client, "INSERT INTO scans SELECT id, id % 1000, md5(id::text) FROM generate_series(1, 20000) id")
        .await;
    for node in cluster.list_nodes().iter().filter(|node| node.name.starts_with("ingest")) {
        wait_for_metric(&cluster, &node.name, "tidemark_cold_rows", |count| count == 20_000.0).await;
    }
    (cluster, client)
}

/// Lists the size and the path of each table file of the node `name`.
fn list_table_files(cluster: &TestCluster, name: &str) -> Vec<(u64, PathBuf)> {
    let paths = cluster.get_node(name).data_dir.join("logs/0").read_dir().unwrap().map(|entry| entry.unwrap().path());
    let paths = paths.filter(|path| path.extension().is_some_and(|extension| extension == "table"));
    paths.filter_map(|path| Some((path.metadata().ok()?.len(), path))).collect()
}

#[tokio::test]
async fn cold_rows_are_read_changed_recovered_and_freed() {
    let (mut cluster, client) = start_with_cold_rows("--ingest-workers=1").await;
    let initial_files = list_table_files(&cluster, "ingest-0");
    let reader = cluster.connect(0).await;
    let old_sums = query_rows(&reader, &format!("BEGIN; {SUMS}")).await;
    query_rows(&client, &format!("CREATE MATERIALIZED VIEW sums (a, b, c) AS {SUMS}")).await;
    for sql in [
        "UPDATE scans SET dock = 7 WHERE id = 5",
        "DELETE FROM scans WHERE dock = 7 AND id > 2000",
        "INSERT INTO scans VALUES (1007, 8, ''), (0, 7, '') ON CONFLICT (id) DO UPDATE SET dock = excluded.dock",
    ] {
        query_rows(&client, sql).await;
    }
    assert_eq!(query_rows(&reader, &format!("{SUMS}; COMMIT")).await, old_sums);
    let check_rows = async |client: &Client| {
        assert_eq!(query_rows(client, "SELECT id FROM scans WHERE dock = 7 ORDER BY id").await, ["0", "5", "7"]);
        let range = "SELECT id FROM scans WHERE id < 3009 ORDER BY id DESC LIMIT 2";
        assert_eq!(query_rows(client, range).await, ["3008", "3006"]);
        assert_eq!(query_rows(client, "SELECT note = md5('1007') FROM scans WHERE id = 1007").await, ["t"]);
        assert_eq!(query_integer(client, "SELECT count(*) FROM scans").await, 19_983);
        assert_eq!(query_rows(client, SUMS).await, query_rows(client, "TABLE sums").await);
    };
    check_rows(&client).await;
    wait_for_metric(&cluster, "ingest-0", "tidemark_cold_rows", |count| count == 19_983.0).await;
    let files = list_table_files(&cluster, "ingest-0");
    assert_eq!(files.iter().max(), initial_files.iter().max(), "the checkpoint has rewritten the table");
    cluster.crash_and_restart();
    let client = cluster.connect(0).await;
    check_rows(&client).await;

    query_rows(&client, "DELETE FROM scans WHERE id > 100").await;
    wait_until(async || {
        let byte_count: u64 = list_table_files(&cluster, "ingest-0").iter().map(|(length, _)| length).sum();
        (byte_count < 20_000).then_some(()).ok_or(format!("the files have {byte_count} bytes"))
    })
    .await;
    assert_eq!(query_integer(&client, "SELECT count(*) FROM scans").await, 101);
}

#[tokio::test]
async fn a_replica_with_a_corrupt_file_of_cold_rows_recovers_from_its_peers() {
    let (cluster, client) = start_with_cold_rows("--ingest-workers=3").await;
    let (length, path) = list_table_files(&cluster, "ingest-0").into_iter().max().unwrap();
    std::fs::File::options().write(true).open(&path).unwrap().write_all_at(b"damage", length / 2).unwrap();
    query_rows(&client, "UPDATE scans SET dock = 1").await;
    let copy_path = path.with_added_extension("corrupt");
    wait_until(async || (copy_path.exists() && !path.exists()).then_some(()).ok_or("the file is in use".into())).await;
    wait_for_metric(&cluster, "ingest-0", "tidemark_cold_rows", |count| count == 20_000.0).await;
    ["ingest-1", "ingest-2"].iter().for_each(|name| cluster.get_node(name).send_signal(libc::SIGSTOP));
    assert_eq!(query_rows(&client, SUMS).await, ["20000|200010000|20000"]);
}
