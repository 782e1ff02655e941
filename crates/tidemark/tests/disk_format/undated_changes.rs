//! Release 0efc66b stored no times for its DDL and restores. A read whose answer depends on one gives 72000.

use std::fs;
use std::path::Path;

use tidemark_repr::{Datum, Row};
use tokio_postgres::Client;

use crate::common::{TestCluster, query_error, query_integer, query_rows};
use crate::disk_format::format_1::extract_archive_directory;
use crate::disk_format::format_2::ARCHIVE;
use crate::disk_format::restored_upgrades::encode_history_file;

/// Restores the backup in `directory`, and returns a retained time before its `ADD COLUMN`.
async fn restore_backup(directory: &Path) -> (TestCluster, Client, i64) {
    let cluster = TestCluster::start_small();
    let output = cluster.run_tool(&["restore", directory.to_str().unwrap()]);
    assert!(output.status.success(), "{output:?}");
    let client = cluster.connect(0).await;
    let timestamp = query_integer(&client, "SELECT min(time) FROM past.marks").await;
    (cluster, client, timestamp)
}

/// Overwrites each MessagePack integer field `name` in `bytes` with `value`, apart from the first `skipped_count`.
fn overwrite_fields(bytes: &mut [u8], name: &str, value: &[u8], skipped_count: usize) {
    let key = [&[0xa0 | name.len() as u8], name.as_bytes()].concat();
    let is_integer = |offset: usize| matches!(bytes[offset], 0..0x80 | 0xcf);
    let offsets = Vec::from_iter(
        (0..bytes.len()).filter(|offset| bytes[*offset..].starts_with(&key) && is_integer(offset + key.len())),
    );
    assert!(offsets.len() > skipped_count, "{name}");
    for offset in &offsets[skipped_count..] {
        bytes[offset + key.len()..][..value.len()].copy_from_slice(value);
    }
}

/// Gives the backup in `directory` the catalog of a restored deployment that created its views only at the backup's
/// timestamp, which it returns.
fn mark_as_restored(directory: &Path) -> u64 {
    let (catalog_path, manifest_path) = (directory.join("catalog.bin"), directory.join("manifest.json"));
    let mut manifest: serde_json::Value = serde_json::from_slice(&fs::read(&manifest_path).unwrap()).unwrap();
    let (mut bytes, timestamp) = (fs::read(&catalog_path).unwrap(), manifest["timestamp"].as_u64().unwrap());
    overwrite_fields(&mut bytes, "first_new_item_id", &[127], 0);
    overwrite_fields(&mut bytes, "created_at", &[&[0xcf], &timestamp.to_be_bytes()[..]].concat(), 1);
    manifest["files"]["catalog.bin"]["crc32"] = crc32fast::hash(&bytes).into();
    fs::write(catalog_path, bytes).unwrap();
    fs::write(manifest_path, manifest.to_string()).unwrap();
    timestamp
}

#[tokio::test]
async fn only_the_reads_that_depend_on_undated_ddl_are_refused() {
    let (_cluster, client, timestamp) = restore_backup(extract_archive_directory(ARCHIVE, "backup").path()).await;
    for (search_path, query, expected) in [
        ("past, public", "SELECT max(id) FROM loads", Some("4")),
        ("\"$user\", past", "SELECT count(*) FROM loads", Some("4")),
        ("scratch, past", "SELECT max(id) FROM past.loads", Some("4")),
        ("scratch, past", "SELECT max(id) FROM loads", None),
        ("scratch, past", "SELECT current_schema()", None),
        ("past", "SELECT carrier FROM loads", None),
        ("past", "TABLE loads", None),
    ] {
        query_rows(&client, &format!("SET search_path = {search_path}; {query}")).await;
        let sql = format!("{query} AS OF {timestamp}");
        match expected {
            Some(row) => assert_eq!(query_rows(&client, &sql).await, [row]),
            None => assert_eq!(query_error(&client, &sql).await.0, "72000", "{sql}"),
        }
    }
}

#[tokio::test]
async fn no_time_is_readable_at_which_an_undated_restore_can_have_been_loading() {
    let directory = extract_archive_directory(ARCHIVE, "backup");
    let loaded_at = mark_as_restored(directory.path());
    let (_cluster, client, timestamp) = restore_backup(directory.path()).await;
    let (state, message) = query_error(&client, &format!("SELECT id FROM past.loads AS OF {timestamp}")).await;
    assert!(state == "72000" && message.contains("restore"), "{message}");
    assert_eq!(query_rows(&client, &format!("SELECT max(id) FROM past.loads AS OF {loaded_at}")).await, ["5"]);
}

/// Prepends this history to the archives of `past.loads` in `directory`: two rows at time 1000, a gap, a load of one row
/// each at 2001 and 2002, and a delete at 2003.
fn prepend_restore(directory: &Path) {
    const LOADS_ID: u32 = 940;
    let manifest_path = directory.join("manifest.json");
    let mut manifest: serde_json::Value = serde_json::from_slice(&fs::read(&manifest_path).unwrap()).unwrap();
    let files: [(_, _, &[i64], _); 6] = [
        (0, 999, &[1, 2], 1),
        (1000, 1000, &[], 1),
        (0, 2000, &[], 1),
        (2001, 2001, &[1], 1),
        (2002, 2002, &[2], 1),
        (2003, 2003, &[1], -1),
    ];
    for (index, (lower, timestamp, ids, diff)) in (0..2).flat_map(|index| files.map(|file| (index, file))) {
        let rows = ids.iter().map(|id| (Row::pack([Datum::Int(*id), Datum::Null, Datum::Null]), diff)).collect();
        let bytes = encode_history_file((LOADS_ID, index), lower, timestamp, rows);
        let name = format!("{LOADS_ID}-{index}-{lower}-{}-00000000.history", timestamp + 1);
        fs::write(directory.join(&name), &bytes).unwrap();
        manifest["files"][name] = serde_json::json!({ "byte_count": bytes.len(), "crc32": crc32fast::hash(&bytes) });
    }
    fs::write(manifest_path, manifest.to_string()).unwrap();
}

#[tokio::test]
async fn a_gap_in_an_archive_reveals_the_first_of_two_restores() {
    let directory = extract_archive_directory(ARCHIVE, "backup");
    mark_as_restored(directory.path());
    prepend_restore(directory.path());
    let (_cluster, client, _) = restore_backup(directory.path()).await;
    assert_eq!(query_rows(&client, "SELECT count(*) FROM past.loads AS OF 1000").await, ["4"]);
    for timestamp in [2000, 2001] {
        let (state, message) = query_error(&client, &format!("SELECT id FROM past.loads AS OF {timestamp}")).await;
        assert!(state == "72000" && message.contains("restore"), "{message}");
    }
    assert_eq!(query_rows(&client, "SELECT count(*) FROM past.loads AS OF 2003").await, ["2"]);
}
