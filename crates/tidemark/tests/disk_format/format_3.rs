//! A data directory and a backup of 86331099 must open whole.
//!
//! `fixtures/format-3/generate.py` wrote both with that build, and `queries.tsv` has its answers. They never change.
//! Edit an answer only when it is corrected on purpose. The upstream of the fixture's sources does not resolve.

use crate::common::{TestCluster, evict_catalog_history, query_error, query_rows, wait_until_rows};
use crate::disk_format::format_1::{TOPOLOGY, check_objects, connect_as, extract_archive_directory};
use crate::disk_format::format_2_extended::check_recorded_queries;
use crate::disk_format::replace_in_snapshot;

/// The last time that the archive of `checkpointed_live.largest` has in the fixture.
const LAST_ARCHIVED_TIME: i64 = 1799547212594;

pub const ARCHIVE: &str = "../format-3/files.tar.gz";
const EXPECTED_FILE: &str = "../format-3/expected.tsv";

async fn check_deployment(cluster: &TestCluster) {
    check_recorded_queries(cluster, include_str!("../fixtures/format-3/queries.tsv")).await;
    let client = cluster.connect(0).await;
    for schema in ["checkpointed_live", "logged_live"] {
        let analyst = connect_as(cluster, &format!("{schema}_analyst"), "fixture").await.unwrap();
        assert_eq!(query_rows(&analyst, "SHOW TimeZone").await, ["Asia/Tokyo"]);
        assert_eq!(query_error(&analyst, &format!("TABLE {schema}.loads")).await.0, "42501");
        query_rows(&client, &format!("CREATE TABLE {schema}.later AS SELECT 2")).await;
        assert_eq!(query_rows(&analyst, &format!("SELECT * FROM {schema}.granted, {schema}.later")).await, ["1|2"]);
        query_rows(&client, &format!("DROP TABLE {schema}.later")).await;
    }
}

/// Checks that the replaced views of the fixture follow the inputs of their last definitions.
async fn check_maintenance(cluster: &TestCluster) {
    let client = cluster.connect(0).await;
    for schema in ["checkpointed_live", "logged_live"] {
        query_rows(&client, &format!("INSERT INTO {schema}.returns VALUES (3, 7, 100)")).await;
        let views = format!("{schema}.dock_totals, {schema}.largest, {schema}.heavy_count");
        assert_eq!(query_rows(&client, &format!("SELECT * FROM {views} WHERE dock = 7")).await, ["7|220|3|220|3"]);
    }
}

#[tokio::test]
async fn a_data_directory_opens_whole() {
    let mut cluster = TestCluster::start_in(extract_archive_directory(ARCHIVE, "data"), &TOPOLOGY);
    check_deployment(&cluster).await;
    check_objects(&cluster, EXPECTED_FILE).await;
    cluster.crash_and_restart();
    check_deployment(&cluster).await;
    check_maintenance(&cluster).await;
}

#[tokio::test]
async fn a_backup_restores_whole() {
    let backup_directory = extract_archive_directory(ARCHIVE, "backup");
    let cluster = TestCluster::start(&TOPOLOGY);
    let output = cluster.run_tool(&["restore", backup_directory.path().to_str().unwrap()]);
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    check_deployment(&cluster).await;
    check_objects(&cluster, EXPECTED_FILE).await;
    check_maintenance(&cluster).await;
}

#[tokio::test]
async fn a_restore_keeps_the_history_of_a_replaced_view_beyond_an_eviction() {
    let backup_directory = extract_archive_directory(ARCHIVE, "backup");
    let cluster = TestCluster::start(&TOPOLOGY);
    assert!(cluster.run_tool(&["restore", backup_directory.path().to_str().unwrap()]).status.success());
    let client = cluster.connect(0).await;
    evict_catalog_history(&client).await;
    assert_eq!(query_rows(&client, "TABLE checkpointed_live.heavy_count AS OF 1799547157246").await, ["2"]);
}

/// The edited query makes the upgrade change the last row of `largest` from 120 to 1.
#[tokio::test]
async fn archived_times_keep_the_rows_of_the_earlier_build() {
    let directory = extract_archive_directory(ARCHIVE, "data");
    let replacements = [("max(total) FROM checkpointed_live", "min(total) FROM checkpointed_live")];
    replace_in_snapshot(directory.path(), &replacements, |checksum| rmp_serde::to_vec(&checksum).unwrap());
    // The view starts before the end of its archive, as after a short outage.
    let flags = ["--set=compute.rebuild-lookback=36500d", "--set=coordinator.default-history=1h"];
    let cluster = TestCluster::start_in(directory, &[&TOPOLOGY[..], &flags].concat());
    let client = cluster.connect(0).await;
    let sql = format!("SELECT min(upper) > {LAST_ARCHIVED_TIME} + 1 FROM tidemark.archives WHERE name = 'largest'");
    wait_until_rows(&client, &sql, &["t"]).await;
    for (offset, expected) in [(-1000, "120"), (0, "120"), (1, "1")] {
        let timestamp = LAST_ARCHIVED_TIME + offset;
        let sql = format!("TABLE checkpointed_live.largest AS OF {timestamp}");
        assert_eq!(query_rows(&client, &sql).await, [expected], "{offset}");
        let sql = format!("SUBSCRIBE checkpointed_live.largest AS OF {timestamp} UP TO {timestamp} + 1");
        match offset {
            1 => assert_eq!(query_rows(&client, &sql).await, [format!("{timestamp}|1|1")]),
            _ => assert_eq!(query_error(&client, &sql).await.0, "72000"),
        }
    }
}

#[tokio::test]
async fn a_view_that_the_upgrade_fails_keeps_its_unarchived_times() {
    let directory = extract_archive_directory(ARCHIVE, "data");
    let replacements = [("max(total) FROM checkpointed_live", "mux(total) FROM checkpointed_live")];
    replace_in_snapshot(directory.path(), &replacements, |checksum| rmp_serde::to_vec(&checksum).unwrap());
    let cluster = TestCluster::start_in(directory, &TOPOLOGY);
    let client = cluster.connect(0).await;
    assert_eq!(query_error(&client, "TABLE checkpointed_live.largest").await.0, "0A000");
    let replacement = "CREATE OR REPLACE MATERIALIZED VIEW checkpointed_live.largest AS
        SELECT min(total) AS max FROM checkpointed_live.dock_totals";
    query_rows(&client, replacement).await;
    assert_eq!(query_rows(&client, "TABLE checkpointed_live.largest").await, ["1"]);
    let sql = "SELECT min(upper) > min(replaced_at) FROM tidemark.archives JOIN tidemark.objects o USING (name)
        WHERE o.schema = 'checkpointed_live' AND name = 'largest'";
    wait_until_rows(&client, sql, &["t"]).await;
    for timestamp in [LAST_ARCHIVED_TIME, LAST_ARCHIVED_TIME + 1] {
        assert_eq!(query_rows(&client, &format!("TABLE checkpointed_live.largest AS OF {timestamp}")).await, ["120"]);
    }
}

/// The expected failure of C59. The edited text stands for a constraint to which this build gives another meaning.
#[tokio::test]
async fn a_stored_row_can_violate_a_check_after_an_upgrade() {
    let directory = extract_archive_directory(ARCHIVE, "data");
    replace_in_snapshot(directory.path(), &[("weight_kg > 0", "weight_kg < 0")], |checksum| {
        rmp_serde::to_vec(&checksum).unwrap()
    });
    let cluster = TestCluster::start_in(directory, &TOPOLOGY);
    let update = "UPDATE checkpointed_live.loads SET dock = dock";
    assert_eq!(query_error(&cluster.connect(0).await, update).await.0, "23514");
}
