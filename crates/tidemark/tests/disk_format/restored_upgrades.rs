//! No subscription mixes the rows that two builds have computed for a view, also after a restore.

use std::path::Path;

use serde_json::{Value, json};

use crate::common::{TestCluster, query_error, query_integer, query_rows};
use crate::format_1::{TOPOLOGY, extract_archive_directory};
use crate::format_2::ARCHIVE;

fn run_tool(cluster: &TestCluster, command: &str, backup_directory: &Path) {
    let output = cluster.run_tool(&[command, backup_directory.to_str().unwrap()]);
    assert!(output.status.success(), "{output:?}");
}

#[tokio::test]
async fn a_restore_keeps_the_time_of_an_upgrade() {
    let mut cluster = TestCluster::start_in(extract_archive_directory(ARCHIVE, "data"), &TOPOLOGY);
    let client = cluster.connect(0).await;
    let old_time = query_integer(&client, "SELECT max(time) FROM past.marks").await;
    let up_to = query_integer(&client, "SELECT mz_now()::bigint + 1 FROM past.dock_weights LIMIT 1").await;
    let subscription = format!("SUBSCRIBE past.dock_weights AS OF {old_time} UP TO {up_to}");
    // The second backup comes from a deployment that has had no upgrade itself.
    for _ in 0..2 {
        let backup_directory = tempfile::tempdir().unwrap();
        run_tool(&cluster, "backup", backup_directory.path());
        cluster = TestCluster::start(&TOPOLOGY);
        run_tool(&cluster, "restore", backup_directory.path());
        let (state, message) = query_error(&cluster.connect(0).await, &subscription).await;
        assert!(state == "72000" && message.contains("upgrade"), "{message}");
    }
}

/// Replaces `new build` with `old build` in the history file at `path`, which has one block, a footer and a trailer.
fn rewrite_snapshot(path: &Path) {
    let bytes = std::fs::read(path).unwrap();
    let (body, trailer) = bytes.split_at(bytes.len() - 12);
    let footer_length = u32::from_le_bytes(trailer[..4].try_into().unwrap());
    let (block, footer) = body.split_at(body.len() - footer_length as usize);
    let (mut block, mut footer) = (block.to_vec(), rmp_serde::from_slice::<Value>(footer).unwrap());
    while let Some(offset) = block.windows(9).position(|bytes| bytes == b"new build") {
        block[offset..offset + 3].copy_from_slice(b"old");
    }
    footer["blocks"][0]["checksum"] = crc32fast::hash(&block).into();
    let footer = rmp_serde::to_vec_named(&footer).unwrap();
    let [length, checksum] = [footer.len() as u32, crc32fast::hash(&footer)].map(u32::to_le_bytes);
    std::fs::write(path, [&block, &footer, &length[..], &checksum, &trailer[8..]].concat()).unwrap();
}

/// Makes the first snapshot of the backup's archive that of an earlier build, and records an upgrade at `upgraded_at`.
fn simulate_upgrade(backup_directory: &Path, upgraded_at: i64) {
    let manifest_path = backup_directory.join("manifest.json");
    let mut manifest: Value = serde_json::from_slice(&std::fs::read(&manifest_path).unwrap()).unwrap();
    let is_snapshot = |name: &&String| name.ends_with(".history") && name.split('-').nth(2) == Some("0");
    let snapshots = Vec::from_iter(manifest["files"].as_object().unwrap().keys().filter(is_snapshot).cloned());
    assert!(snapshots.len() > 1, "{snapshots:?}");
    let name = snapshots.iter().min().unwrap();
    rewrite_snapshot(&backup_directory.join(name));
    let bytes = std::fs::read(backup_directory.join(name)).unwrap();
    manifest["files"][name] = json!({ "byte_count": bytes.len(), "crc32": crc32fast::hash(&bytes) });
    manifest["upgrades"] = json!([upgraded_at]);
    manifest.as_object_mut().unwrap().remove("checksum");
    std::fs::write(manifest_path, manifest.to_string()).unwrap();
}

#[tokio::test]
async fn a_subscription_that_ends_before_an_upgrade_gets_no_change_of_the_new_build() {
    let (original, backup_directory) = (TestCluster::start_small(), tempfile::tempdir().unwrap());
    let client = original.connect(0).await;
    let schema = "CREATE TABLE parts (id int PRIMARY KEY, label text);
        INSERT INTO parts VALUES (1, NULL), (2, 'new build'), (3, 'new build')";
    query_rows(&client, schema).await;
    query_rows(&client, "CREATE MATERIALIZED VIEW labels WITH (RETAIN HISTORY FOR '1h') AS TABLE parts").await;
    let start = query_integer(&client, "SELECT mz_now() FROM labels LIMIT 1").await;
    // Each of these rows fills a file, so the archive gets a second snapshot, as it does from a new build.
    for id in [4, 5] {
        query_rows(&client, &format!("INSERT INTO parts VALUES ({id}, repeat('x', 4500000))")).await;
    }
    query_rows(&client, "DELETE FROM parts WHERE id < 3").await;
    let deleted_at = query_integer(&client, "SHOW last_commit_timestamp").await;
    run_tool(&original, "backup", backup_directory.path());
    drop(original);
    simulate_upgrade(backup_directory.path(), deleted_at + 1);
    let restored = TestCluster::start_small();
    run_tool(&restored, "restore", backup_directory.path());
    let client = restored.connect(0).await;
    let format_subscription =
        |id| format!("SUBSCRIBE (SELECT * FROM labels WHERE id = {id}) AS OF {start} UP TO {}", deleted_at + 1);
    for id in [2, 3] {
        let (state, message) = query_error(&client, &format_subscription(id)).await;
        assert!(state == "72000" && message.contains("upgrade"), "{message}");
    }
    let expected = [format!("{start}|1|1|NULL"), format!("{deleted_at}|-1|1|NULL")];
    assert_eq!(query_rows(&client, &format_subscription(1)).await, expected);
}
