//! A data directory and a backup of a32ec70, which added fields to format 2, must open whole.
//!
//! `fixtures/format-2-extended/generate.py` wrote both with that build, and `queries.tsv` has its answers. They never
//! change. Edit an answer only when it is corrected on purpose.

use crate::common::{TestCluster, format_rows, query_error, query_rows};
use crate::disk_format::format_1::{TOPOLOGY, check_objects, connect_as, extract_archive_directory};
use crate::disk_format::format_2::check_history;

pub const ARCHIVE: &str = "../format-2-extended/files.tar.gz";
const EXPECTED_FILE: &str = "../format-2-extended/expected.tsv";

/// Runs the query at the start of each line of `recorded_queries`, and compares its rows with the rest of the line.
pub async fn check_recorded_queries(cluster: &TestCluster, recorded_queries: &str) {
    let (client, mut mismatches) = (cluster.connect(0).await, Vec::new());
    for line in recorded_queries.lines() {
        let fields = Vec::from_iter(line.split('\t'));
        let (mut rows, error) = match client.simple_query(fields[0]).await {
            Ok(messages) => (format_rows(&messages), None),
            Err(error) => (vec![format!("error {}", error.code().unwrap().code())], Some(error)),
        };
        rows.sort();
        if rows != fields[1..] {
            mismatches.push(format!("{fields:?} returned {rows:?} {error:?}"));
        }
    }
    assert!(mismatches.is_empty(), "{}", mismatches.join("\n"));
}

async fn check_deployment(cluster: &TestCluster) {
    check_history(cluster).await;
    check_recorded_queries(cluster, include_str!("../fixtures/format-2-extended/queries.tsv")).await;
    // The deployment of the fixture started with a restore.
    assert!(cluster.run_tool(&["confirm-passwords", "--all"]).status.success());
    for schema in ["checkpointed", "logged"] {
        let reader = connect_as(cluster, &format!("{schema}_reader"), "fixture").await.unwrap();
        assert_eq!(query_rows(&reader, &format!("TABLE {schema}.replaced")).await, ["2"]);
        assert_eq!(query_error(&reader, &format!("TABLE {schema}.loads")).await.0, "42501");
        assert!(connect_as(cluster, &format!("{schema}_reader"), "incorrect").await.is_err());
        // A role without a password logs in on a loopback address with any.
        let former = connect_as(cluster, &format!("{schema}_former"), "incorrect").await.unwrap();
        assert_eq!(query_error(&former, &format!("TABLE {schema}.replaced")).await.0, "42501");
    }
}

#[tokio::test]
async fn a_data_directory_opens_whole() {
    let topology = [&TOPOLOGY[..], &["--serving-workers=1"]].concat();
    let mut cluster = TestCluster::start_in(extract_archive_directory(ARCHIVE, "data"), &topology);
    check_deployment(&cluster).await;
    check_objects(&cluster, EXPECTED_FILE).await;
    cluster.crash_and_restart();
    check_deployment(&cluster).await;
}

#[tokio::test]
async fn a_backup_restores_whole() {
    let backup_directory = extract_archive_directory(ARCHIVE, "backup");
    let cluster = TestCluster::start(&TOPOLOGY);
    let output = cluster.run_tool(&["restore", backup_directory.path().to_str().unwrap()]);
    assert!(output.status.success() && output.stderr.is_empty(), "{}", String::from_utf8_lossy(&output.stderr));
    check_deployment(&cluster).await;
    check_objects(&cluster, EXPECTED_FILE).await;
}
