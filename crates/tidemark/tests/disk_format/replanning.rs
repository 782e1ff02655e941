//! An upgrade or a restore gives every materialized view, and its stages, the plan of its query.
//!
//! The tests edit the stored query of a view in the fixture of a32ec70, so that its stored plan is a wrong one.

use crate::common::{TestCluster, query_rows};
use crate::disk_format::format_1::{TOPOLOGY, connect_as, extract_archive_directory};
use crate::disk_format::format_2_extended::ARCHIVE;
use crate::disk_format::{replace_in_snapshot, replace_texts};

const REPLACEMENTS: [(&str, &str); 1] = [("sum(weight) FROM checkpointed.", "max(weight) FROM checkpointed.")];

async fn check_replanned_view(cluster: &TestCluster) {
    assert!(cluster.run_tool(&["confirm-passwords", "--all"]).status.success());
    let reader = connect_as(cluster, "checkpointed_reader", "fixture").await.unwrap();
    assert_eq!(query_rows(&reader, "TABLE checkpointed.totals ORDER BY 1").await, ["east|51", "south|21", "west|61"]);
    assert_eq!(query_rows(&reader, "SELECT name FROM checkpointed.totals WHERE sum = 61").await, ["west"]);
    let client = cluster.connect(0).await;
    let partition_counts = "SELECT DISTINCT partitions FROM tidemark.view_statistics WHERE name = 'totals'";
    assert_eq!(query_rows(&client, partition_counts).await, ["2"]);
    query_rows(&client, "INSERT INTO checkpointed.loads VALUES (7, 2, 30)").await;
    assert_eq!(query_rows(&client, "SELECT sum FROM checkpointed.totals WHERE name = 'south'").await, ["30"]);
}

#[tokio::test]
async fn an_upgrade_replaces_a_wrong_plan() {
    let directory = extract_archive_directory(ARCHIVE, "data");
    replace_in_snapshot(directory.path(), &REPLACEMENTS, |checksum| rmp_serde::to_vec(&checksum).unwrap());
    let mut cluster = TestCluster::start_in(directory, &[&TOPOLOGY[..], &["--serving-workers=1"]].concat());
    cluster.crash_and_restart();
    check_replanned_view(&cluster).await;
}

#[tokio::test]
async fn a_restore_replaces_a_wrong_plan() {
    let directory = extract_archive_directory(ARCHIVE, "backup");
    let [catalog_path, manifest_path] = ["catalog.bin", "manifest.json"].map(|name| directory.path().join(name));
    let [_, checksum] = replace_texts(&catalog_path, &REPLACEMENTS);
    let mut manifest: serde_json::Value = serde_json::from_slice(&std::fs::read(&manifest_path).unwrap()).unwrap();
    manifest["files"]["catalog.bin"]["crc32"] = checksum.into();
    manifest.as_object_mut().unwrap().remove("checksum");
    std::fs::write(manifest_path, manifest.to_string()).unwrap();
    let cluster = TestCluster::start(&TOPOLOGY);
    let output = cluster.run_tool(&["restore", directory.path().to_str().unwrap()]);
    assert!(output.status.success(), "{output:?}");
    check_replanned_view(&cluster).await;
}
