//! A data directory and a backup of the released format 2 must open whole.
//!
//! `fixtures/format-1/generate.py` wrote both with the build 0efc66b. They have the objects of the fixture of format 1,
//! and those of `fixtures/format-2/history.sql`: archives, an added column and partitioned views. They never change.

use crate::common::{TestCluster, query_error, query_rows};
use crate::format_1::{TOPOLOGY, check_objects, extract_archive_directory};

const ARCHIVE: &str = "../format-2/files.tar.gz";
const EXPECTED_FILE: &str = "../format-2/expected.tsv";
/// The rows of `loads` and of `dock_weights` at each time in `marks`.
const HISTORY: [(&[&str], [&str; 2]); 3] = [
    (&["1|10", "2|20", "3|30", "4|40"], ["0|60", "1|40"]),
    (&["1|10", "2|20", "3|31", "4|41"], ["0|61", "1|41"]),
    (&["2|20", "3|31", "4|41", "5|69"], ["0|61", "1|100"]),
];

async fn check_history(cluster: &TestCluster) {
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
