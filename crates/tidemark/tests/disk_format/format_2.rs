//! A data directory and a backup of the released format 2 must open whole.
//!
//! `fixtures/format-1/generate.py` wrote both with the build 0efc66b. They have the objects of the fixture of format 1,
//! and those of `fixtures/format-2/history.sql`: archives, an added column and partitioned views. They never change.

use crate::common::{TestCluster, query_error, query_integer, query_rows};
use crate::disk_format::format_1::{TOPOLOGY, check_objects, extract_archive_directory};

pub const ARCHIVE: &str = "../format-2/files.tar.gz";
const EXPECTED_FILE: &str = "../format-2/expected.tsv";
/// The rows of `loads` and of `dock_weights` at each time in `marks`.
const HISTORY: [(&[&str], [&str; 2]); 3] = [
    (&["1|10", "2|20", "3|30", "4|40"], ["0|60", "1|40"]),
    (&["1|10", "2|20", "3|31", "4|41"], ["0|61", "1|41"]),
    (&["2|20", "3|31", "4|41", "5|69"], ["0|61", "1|100"]),
];

pub async fn check_history(cluster: &TestCluster) {
    let client = cluster.connect(0).await;
    let times = query_rows(&client, "SELECT time FROM past.marks ORDER BY step").await;
    assert_eq!(times.len(), HISTORY.len());
    for (time, (loads, weights)) in times.iter().zip(HISTORY) {
        let sql = format!("SELECT id, weight FROM past.loads ORDER BY id AS OF {time}");
        assert_eq!(query_rows(&client, &sql).await, loads);
        let sql = format!("SELECT * FROM past.dock_weights ORDER BY dock AS OF {time}");
        assert_eq!(query_rows(&client, &sql).await, weights);
    }
    let sql = "SELECT carrier, share FROM past.loads JOIN past.dock_shares s USING (id) WHERE s.dock = 1 ORDER BY id";
    assert_eq!(query_rows(&client, sql).await, ["unknown|0.31", "north|0.69"]);
    let sql = "SELECT count FROM past.subtotals WHERE is_heavy IS NULL ORDER BY dock";
    assert_eq!(query_rows(&client, sql).await, ["2", "2", "4"]);
    let sql = "SELECT partitions FROM tidemark.view_statistics WHERE name = 'dock_shares'";
    assert_eq!(query_rows(&client, sql).await, ["3"]);
    assert_eq!(query_error(&client, "INSERT INTO past.loads VALUES (6, 0, 0)").await.0, "23514");
}

#[tokio::test]
async fn a_data_directory_opens_whole() {
    let mut cluster = TestCluster::start_in(extract_archive_directory(ARCHIVE, "data"), &TOPOLOGY);
    check_history(&cluster).await;
    check_objects(&cluster, EXPECTED_FILE).await;
    cluster.crash_and_restart();
    check_history(&cluster).await;
}

#[tokio::test]
async fn a_backup_restores_whole() {
    let backup_directory = extract_archive_directory(ARCHIVE, "backup");
    let cluster = TestCluster::start(&TOPOLOGY);
    let output = cluster.run_tool(&["restore", backup_directory.path().to_str().unwrap()]);
    assert!(output.status.success() && output.stderr.is_empty(), "{}", String::from_utf8_lossy(&output.stderr));
    check_history(&cluster).await;
    check_objects(&cluster, EXPECTED_FILE).await;
}

#[tokio::test]
async fn only_stored_values_are_followed_across_the_upgrade() {
    let mut cluster = TestCluster::start_in(extract_archive_directory(ARCHIVE, "data"), &TOPOLOGY);
    let client = cluster.connect(0).await;
    let old_time = query_integer(&client, "SELECT max(time) FROM past.marks").await;
    query_rows(&client, "INSERT INTO past.loads VALUES (6, 2, 7)").await;
    let time = query_integer(&client, "SHOW last_commit_timestamp").await;
    let format_resume =
        |query: &str, position| format!("SUBSCRIBE {query} WITH (SNAPSHOT = false) AS OF {position} UP TO {time} + 1");
    // A restart neither forgets the upgrade nor counts as another one.
    cluster.crash_and_restart();
    let client = cluster.connect(0).await;
    let computed = "(SELECT weight + 1 FROM past.loads)";
    let folded = "(SELECT id FROM past.loads WHERE 1 IN (1.0, 2))";
    for query in [computed, folded, "past.subtotals", "past.dock_weights"] {
        let (state, message) = query_error(&client, &format_resume(query, old_time)).await;
        assert!(state == "72000" && message.contains("upgrade"), "{query}: {message}");
    }
    assert_eq!(query_rows(&client, &format_resume(computed, time - 1)).await, [format!("{time}|1|8")]);
    for query in [
        "past.loads",
        "(SELECT weight AS load, id, id FROM (SELECT * FROM past.loads) nested)",
        "past.loads ENVELOPE UPSERT (KEY (id))",
    ] {
        assert_eq!(query_rows(&client, &format_resume(query, old_time)).await.len(), 1, "{query}");
    }
    let sql = format_resume("(SELECT id FROM past.loads)", old_time);
    assert_eq!(query_rows(&client, &sql).await, [format!("{time}|1|6")]);
    assert_eq!(query_rows(&client, &format!("SUBSCRIBE {computed} AS OF {old_time} UP TO {time} + 1")).await.len(), 5);

    let format_snapshot = |as_of, up_to| format!("SUBSCRIBE past.dock_weights AS OF {as_of} UP TO {up_to}");
    let error = client.simple_query(&format_snapshot(old_time, time + 1)).await.unwrap_err();
    let hint = error.as_db_error().and_then(|error| error.hint()).unwrap();
    let upgraded_at: i64 = hint.split([' ', ',']).find_map(|word| word.parse().ok()).unwrap();
    assert_eq!(query_rows(&client, &format_snapshot(old_time, upgraded_at)).await.len(), 2);
    assert_eq!(query_rows(&client, &format_snapshot(upgraded_at, time + 1)).await.len(), 3);
}

#[tokio::test]
async fn a_new_backup_has_a_version_that_earlier_releases_refuse() {
    let (cluster, directory) = (TestCluster::start_small(), tempfile::tempdir().unwrap());
    let output = cluster.run_tool(&["backup", directory.path().to_str().unwrap()]);
    assert!(output.status.success(), "{output:?}");
    let manifest = std::fs::read(directory.path().join("manifest.json")).unwrap();
    let manifest: serde_json::Value = serde_json::from_slice(&manifest).unwrap();
    assert!(manifest["format_version"].as_u64() > Some(4), "{manifest}");
}

#[test]
fn a_directory_is_refused_by_releases_before_its_last_one() {
    let cluster = TestCluster::start_in(extract_archive_directory(ARCHIVE, "data"), &TOPOLOGY);
    let mut record = serde_json::Map::new();
    for node in cluster.list_nodes() {
        record = serde_json::from_slice(&std::fs::read(node.data_dir.join("identity.json")).unwrap()).unwrap();
        assert!(!record.contains_key("deployment"), "the release of format 2 would start {}", node.name);
        assert!(record["version"].as_u64() > Some(2), "86331099 would start {}", node.name);
    }
    record.remove("checksum");
    record["version"] = (record["version"].as_u64().unwrap() + 1).into();
    let directory = tempfile::tempdir().unwrap();
    std::fs::write(directory.path().join("identity.json"), serde_json::to_vec(&record).unwrap()).unwrap();
    let (address, _socket) = crate::common::reserve_address();
    let mut command = std::process::Command::new(crate::common::get_binary_path());
    command.args(["node", "--role=compute", "--name=later", "--listen=127.0.0.1:0", "--http-listen=127.0.0.1:0"]);
    let output = command.args(["--coordinators", &address, "--data-dir"]).arg(directory.path()).output().unwrap();
    assert!(String::from_utf8_lossy(&output.stderr).contains("a later release has used"), "{output:?}");
}

/// Only a new `RESULTS_VERSION` makes the coordinators record an upgrade and plan the views again.
#[test]
fn a_release_that_changes_results_has_a_new_results_version() {
    let releases: Vec<_> = include_str!("../../../../CHANGELOG.md").split("\n## ").skip(1).collect();
    let parse_version = |release: &str| -> u32 {
        let (_, text) = release.split_once("The results version is ").expect("each release states it");
        text.split([',', '.', ' ']).next().unwrap().parse().unwrap()
    };
    assert_eq!(parse_version(releases[0]), tidemark_runtime::RESULTS_VERSION);
    assert!(!releases[0].contains("\n### Results") || tidemark_runtime::RESULTS_VERSION > parse_version(releases[1]));
}

#[test]
fn a_damaged_timestamp_in_a_manifest_without_a_checksum_is_refused() {
    let directory = extract_archive_directory(ARCHIVE, "backup");
    let manifest_path = directory.path().join("manifest.json");
    let manifest = std::fs::read_to_string(&manifest_path).unwrap();
    for (timestamp, flags, expected) in [
        ("9799416178429", &[][..], "far ahead of the clock"),
        ("1599416178429", &[], "precedes the creation"),
        ("9799416178429", &["--min-timestamp=9799416178429"], "is intact"),
    ] {
        let field = format!("\"timestamp\": {timestamp}");
        std::fs::write(&manifest_path, manifest.replace("\"timestamp\": 1799416178429", &field)).unwrap();
        let mut command = std::process::Command::new(crate::common::get_binary_path());
        let output = command.args(["restore", "--verify-only"]).args(flags).arg(directory.path()).output().unwrap();
        let text = String::from_utf8([output.stdout, output.stderr].concat()).unwrap();
        assert!(text.contains(expected) && output.status.success() == (expected == "is intact"), "{text}");
    }
}
