//! Stored definitions that this build cannot load.

use crate::common::{TestCluster, query_error, query_rows, wait_until_rows};
use crate::disk_format::format_1::{TOPOLOGY, extract_archive_directory, extract_directory};

#[tokio::test]
async fn a_view_that_cannot_be_loaded_fails_alone_and_can_be_replaced() {
    let directory = extract_directory("data");
    // This renames a function, also in one query, and a plan node.
    let replacements = [("upper(text)", "other(text)"), ("upper(dock)", "other(dock)"), ("Threshold", "OtherNode")];
    super::replace_in_snapshot(directory.path(), &replacements, |checksum| postcard::to_stdvec(&checksum).unwrap());
    let cluster = TestCluster::start_in(directory, &TOPOLOGY);
    let client = cluster.connect(0).await;
    for view in ["dock_load", "plan_view_input"] {
        let (state, message) = query_error(&client, &format!("SELECT count(*) FROM {view}")).await;
        assert!(state == "0A000" && message.contains("other(text)"), "{view}: {state} {message}");
    }
    assert_eq!(query_rows(&client, "SELECT count(*) FROM scans, plan_let").await, ["396"]);
    // The query of this view still binds.
    assert_eq!(query_rows(&client, "TABLE plan_threshold ORDER BY 1").await, ["1", "NULL"]);

    query_rows(&client, "CREATE OR REPLACE MATERIALIZED VIEW plan_view_input AS SELECT count(*) FROM scans").await;
    assert_eq!(query_rows(&client, "TABLE plan_view_input").await, ["396"]);
}

/// `fixtures/oversized-metadata/generate.py` describes the deployment, which the build that wrote it cannot start.
#[tokio::test]
async fn a_deployment_with_oversized_stages_and_catalog_starts_with_all_rows() {
    let directory = extract_archive_directory("../oversized-metadata/files.tar.gz", "data");
    let cluster = TestCluster::start_in(directory, &TOPOLOGY);
    let client = cluster.connect(0).await;
    assert_eq!(query_rows(&client, "SELECT count(*), sum(id), min(note) FROM scans").await, ["101|5151|last"]);
    query_rows(&client, "INSERT INTO scans VALUES (102, 9, 'new')").await;
    assert_eq!(query_rows(&client, "TABLE docks ORDER BY 1").await, ["0|33", "1|34", "2|33", "7|1", "9|1"]);
    assert_eq!(query_rows(&client, "TABLE wide ORDER BY 1").await, ["0|231", "1|238", "2|231", "7|7", "9|7"]);
    assert_eq!(query_rows(&client, "TABLE deep").await, ["9"]);
    let partition_counts = "SELECT name, partitions FROM tidemark.view_statistics WHERE name <> 'deep' ORDER BY 1";
    wait_until_rows(&client, partition_counts, &["docks|2", "wide|1"]).await;

    // The catalog is above its limit, so it can only shrink.
    for sql in ["CREATE TABLE added (n int)", "CREATE TABLE added (n int); INSERT INTO added VALUES (1)"] {
        assert_eq!(query_error(&client, sql).await.0, "54000", "{sql}");
    }
    query_rows(&client, "DROP MATERIALIZED VIEW deep, wide; DROP VIEW filler_0, filler_1").await;
    query_rows(&client, "CREATE TABLE added (n int); INSERT INTO added VALUES (1)").await;
}
