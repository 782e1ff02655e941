//! Stored definitions that this build cannot load.

use std::fs;
use std::path::Path;

use crate::common::{TestCluster, query_error, query_rows, wait_until_rows};
use crate::disk_format::format_1::{TOPOLOGY, extract_archive_directory, extract_directory};

/// Renames a function, also in one query, and a plan node in the format 1 snapshot in `directory`, and updates its checksums.
fn rename_stored_symbols(directory: &Path) {
    let path = crate::disk_format::list_files(directory, "snapshot").remove(0);
    let mut bytes = fs::read(&path).unwrap();
    let encode_checksum = |bytes: &[u8]| postcard::to_stdvec(&crc32fast::hash(bytes)).unwrap();
    let old_checksum = encode_checksum(&bytes);
    for (old_name, new_name) in
        [("upper(text)", "other(text)"), ("upper(dock)", "other(dock)"), ("Threshold", "OtherNode")]
    {
        for offset in 0..bytes.len() {
            if bytes[offset..].starts_with(old_name.as_bytes()) {
                bytes[offset..][..new_name.len()].copy_from_slice(new_name.as_bytes());
            }
        }
    }
    let manifest_path = directory.join("snapshot.manifest");
    let manifest = fs::read(&manifest_path).unwrap();
    let body = [manifest[8..].strip_suffix(&old_checksum[..]).unwrap(), &encode_checksum(&bytes)].concat();
    let prefix = [body.len() as u32, crc32fast::hash(&body)].map(u32::to_le_bytes);
    fs::write(manifest_path, [prefix.as_flattened(), &body].concat()).unwrap();
    fs::write(path, bytes).unwrap();
}

#[tokio::test]
async fn a_view_that_cannot_be_loaded_fails_alone_and_can_be_replaced() {
    let directory = extract_directory("data");
    rename_stored_symbols(&directory.path().join("coordinator-0/coordinator"));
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
