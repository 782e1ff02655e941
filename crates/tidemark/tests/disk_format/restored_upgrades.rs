//! No subscription mixes the rows that two builds have computed for a view, also after a restore.

use std::path::Path;

use serde::Serialize;
use serde_json::{Value, json};
use tidemark_repr::{Datum, Row, RowBatch};

use crate::common::{TestCluster, query_error, query_integer, query_rows};
use crate::disk_format::format_1::{TOPOLOGY, extract_archive_directory};
use crate::disk_format::format_2::ARCHIVE;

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

/// The stored form of the updates of one timestamp.
#[derive(Serialize)]
struct StoredBatch<Parts> {
    #[serde(rename = "t")]
    timestamp: i64,
    #[serde(rename = "r")]
    rows: Parts,
}

/// Returns a history file for the times from `lower` through `timestamp`, whose only updates are `rows` at `timestamp`.
pub(super) fn encode_history_file(
    (collection, index): (u32, u32),
    lower: i64,
    timestamp: i64,
    rows: RowBatch,
) -> Vec<u8> {
    const FORMAT_VERSION: u32 = 2;
    let block = rmp_serde::to_vec_named(&[StoredBatch { timestamp, rows: rows.into_parts() }]).unwrap();
    let checksum = crc32fast::hash(&block);
    let blocks = json!([{ "offset": 0, "length": block.len(), "checksum": checksum, "first_timestamp": timestamp }]);
    let footer =
        json!({ "collection": collection, "index": index, "lower": lower, "upper": timestamp + 1, "blocks": blocks });
    let footer = rmp_serde::to_vec_named(&footer).unwrap();
    let trailer = [footer.len() as u32, crc32fast::hash(&footer), FORMAT_VERSION].map(u32::to_le_bytes);
    [&block, &footer, trailer.as_flattened()].concat()
}

/// Replaces the backup's only archive with one that starts at `start`, and that a new build continues from `continued_at`
/// with other labels for the ids 2 and 3. The ids 1 and 2 are deleted at `deleted_at`, the last time before the upgrade.
fn simulate_upgrade(backup_directory: &Path, [start, continued_at, deleted_at]: [i64; 3]) {
    let manifest_path = backup_directory.join("manifest.json");
    let mut manifest: Value = serde_json::from_slice(&std::fs::read(&manifest_path).unwrap()).unwrap();
    let files = manifest["files"].as_object_mut().unwrap();
    let original_name = files.keys().find(|name| name.ends_with(".history")).unwrap();
    let collection = original_name.split('-').next().unwrap().parse().unwrap();
    files.retain(|name, _| !name.ends_with(".history"));
    for (lower, timestamp, last_id, label, diff) in [
        (0, start, 3, "old", 1),
        (0, continued_at, 3, "new", 1),
        (start + 1, deleted_at, 2, "new", -1),
        // No stream starts at the last time before a gap, so an empty file follows.
        (deleted_at + 1, deleted_at + 1, 0, "", 0),
    ] {
        let pack_row = |id| Row::pack([Datum::Int(id), if id == 1 { Datum::Null } else { Datum::Text(label) }]);
        let rows = (1..=last_id).map(|id| (pack_row(id), diff)).collect();
        let bytes = encode_history_file((collection, 0), lower, timestamp, rows);
        let name = format!("{collection}-0-{lower}-{}-00000000.history", timestamp + 1);
        std::fs::write(backup_directory.join(&name), &bytes).unwrap();
        files.insert(name, json!({ "byte_count": bytes.len(), "crc32": crc32fast::hash(&bytes) }));
    }
    manifest["upgrades"] = json!([deleted_at + 1]);
    manifest.as_object_mut().unwrap().remove("checksum");
    std::fs::write(manifest_path, manifest.to_string()).unwrap();
}

#[tokio::test]
async fn a_subscription_that_ends_before_an_upgrade_gets_no_change_of_the_new_build() {
    let (original, backup_directory) = (TestCluster::start_small(), tempfile::tempdir().unwrap());
    let client = original.connect(0).await;
    let schema = "CREATE TABLE parts (id int PRIMARY KEY, label text);
        INSERT INTO parts VALUES (1, NULL), (2, 'new'), (3, 'new');
        CREATE MATERIALIZED VIEW labels WITH (RETAIN HISTORY FOR '1h') AS TABLE parts";
    query_rows(&client, schema).await;
    let start = query_integer(&client, "SELECT mz_now() FROM labels LIMIT 1").await;
    query_rows(&client, &format!("SET min_timestamp = {}; DELETE FROM parts WHERE id < 3", start + 1)).await;
    let deleted_at = query_integer(&client, "SHOW last_commit_timestamp").await;
    query_rows(&client, "INSERT INTO parts VALUES (4)").await;
    run_tool(&original, "backup", backup_directory.path());
    drop(original);
    simulate_upgrade(backup_directory.path(), [start, start + 1, deleted_at]);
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

fn record_upgrade(backup_directory: &Path, upgraded_at: i64) {
    let manifest_path = backup_directory.join("manifest.json");
    let mut manifest: Value = serde_json::from_slice(&std::fs::read(&manifest_path).unwrap()).unwrap();
    manifest["upgrades"] = json!([upgraded_at]);
    manifest.as_object_mut().unwrap().remove("checksum");
    std::fs::write(manifest_path, manifest.to_string()).unwrap();
}

/// The rename makes the subscription run in the catalog of its start, in which the view retains no history.
#[tokio::test]
async fn a_subscription_from_before_the_retention_of_a_view_does_not_cross_an_upgrade() {
    let original = TestCluster::start(&[&TOPOLOGY[..], &["--set=coordinator.default-history=1h"]].concat());
    let (client, backup_directory) = (original.connect(0).await, tempfile::tempdir().unwrap());
    query_rows(&client, "CREATE TABLE parts (id int); CREATE MATERIALIZED VIEW labels AS TABLE parts").await;
    query_rows(&client, "INSERT INTO parts VALUES (1)").await;
    let start = query_integer(&client, "SELECT mz_now() FROM labels").await;
    query_rows(&client, "ALTER MATERIALIZED VIEW labels SET (RETAIN HISTORY FOR '1h')").await;
    query_rows(&client, "INSERT INTO parts VALUES (2)").await;
    let upgraded_at = query_integer(&client, "SHOW last_commit_timestamp").await;
    query_rows(&client, "ALTER MATERIALIZED VIEW labels RENAME TO names").await;
    run_tool(&original, "backup", backup_directory.path());
    drop(original);
    record_upgrade(backup_directory.path(), upgraded_at);
    let restored = TestCluster::start_small();
    run_tool(&restored, "restore", backup_directory.path());
    let client = restored.connect(0).await;
    let subscription = format!("SUBSCRIBE labels AS OF {start} UP TO {upgraded_at}");
    assert_eq!(query_rows(&client, &subscription).await, [format!("{start}|1|1")]);
    let (state, message) = query_error(&client, &format!("{subscription} + 1")).await;
    assert!(state == "72000" && message.contains("precedes an upgrade"), "{message}");
}

#[tokio::test]
async fn a_replay_before_an_upgrade_needs_no_memory_for_the_rows_of_its_last_time() {
    let (original, backup_directory) = (TestCluster::start_small(), tempfile::tempdir().unwrap());
    let client = original.connect(0).await;
    let schema = "CREATE TABLE parts (id int PRIMARY KEY);
        CREATE MATERIALIZED VIEW labels WITH (RETAIN HISTORY FOR '1h') AS SELECT id, repeat('x', 2000) FROM parts";
    query_rows(&client, schema).await;
    let start = query_integer(&client, "SELECT mz_now()::bigint + count(*) FROM labels").await;
    for first_id in (0..1000).step_by(100) {
        query_rows(&client, &format!("INSERT INTO parts SELECT generate_series({first_id}, {first_id} + 99)")).await;
    }
    let upgraded_at = query_integer(&client, "SHOW last_commit_timestamp").await + 1;
    query_rows(&client, &format!("SET min_timestamp = {upgraded_at}; INSERT INTO parts VALUES (1000)")).await;
    run_tool(&original, "backup", backup_directory.path());
    drop(original);
    record_upgrade(backup_directory.path(), upgraded_at);
    let restored = TestCluster::start(&[&TOPOLOGY[..], &["--set=frontend.max-result-bytes=1000000"]].concat());
    run_tool(&restored, "restore", backup_directory.path());
    let subscription = format!("SUBSCRIBE labels AS OF {start} UP TO {upgraded_at}");
    assert_eq!(query_rows(&restored.connect(0).await, &subscription).await.len(), 1000);
}
