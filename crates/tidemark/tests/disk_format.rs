//! A data directory that an earlier build wrote must still start.
//!
//! If this test fails, the on-disk format has changed. Restore it, or raise the format version, and
//! then replace the fixture with `cargo test --test disk_format -- --ignored`.

mod common;

use std::path::{Path, PathBuf};
use std::time::Duration;

use common::{TestCluster, query_error, query_rows};

const TOPOLOGY: [&str; 5] =
    ["--coordinators=1", "--frontends=1", "--ingest-workers=1", "--clusters=1", "--workers-per-cluster=1"];

const SCHEMA: &str = "
    CREATE TABLE typed (
        id int PRIMARY KEY, flag boolean, small smallint, ratio double precision, price numeric(10, 2) CHECK (price > 0),
        name text DEFAULT 'none', day date, moment timestamptz, span interval, token uuid, document jsonb);
    CREATE TABLE scans (dock text, id bigint, weight int, PRIMARY KEY (dock, id)) PARTITION BY HASH (dock) PARTITIONS 2;
    CREATE INDEX scans_by_weight ON scans (weight);
    CREATE MATERIALIZED VIEW dock_load AS SELECT upper(dock) AS dock, count(*), sum(weight) FROM scans GROUP BY dock";

/// Large enough to cause a checkpoint of each log.
const CHECKPOINTED_WRITES: &str = "
    INSERT INTO typed VALUES (1, true, -2, 0.5, 12.34, repeat('x', 2000), '2024-02-29', '2024-02-29 12:00:00+00',
        '1 day 02:00:00', '00000000-0000-0000-0000-00000000002a', '{\"a\": [1, null]}');
    INSERT INTO scans SELECT 'dock ' || n % 4, n, n FROM generate_series(1, 400) AS n";

/// These remain in the logs: a single-log and a cross-log transaction.
const LOGGED_WRITES: &str = "
    INSERT INTO typed (id) VALUES (2);
    DELETE FROM scans WHERE id <= 4";

fn get_fixture_directory() -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/fixtures/format-1")
}

/// Copies the files that a restart needs. The zero padding of a segment is left out.
fn copy_data_files(source: &Path, target: &Path) {
    for entry in source.read_dir().unwrap().map(Result::unwrap) {
        let (path, target_path) = (entry.path(), target.join(entry.file_name()));
        let extension = path.extension().and_then(|extension| extension.to_str());
        if path.is_dir() {
            copy_data_files(&path, &target_path);
        } else if matches!(extension, Some("wal" | "snapshot" | "manifest")) || path.ends_with("deployment.json") {
            let mut bytes = std::fs::read(&path).unwrap();
            if extension == Some("wal") {
                // The margin keeps any zero bytes with which the last record ends.
                bytes.truncate(bytes.iter().rposition(|byte| *byte != 0).unwrap_or(0) + 256);
            }
            std::fs::create_dir_all(target).unwrap();
            std::fs::write(target_path, bytes).unwrap();
        }
    }
}

#[tokio::test]
async fn a_data_directory_of_format_version_1_starts() {
    let directory = tempfile::tempdir().unwrap();
    copy_data_files(&get_fixture_directory(), directory.path());
    let cluster = TestCluster::start_in(directory, &TOPOLOGY);
    let client = cluster.connect(0).await;
    let columns = "id, flag, small, ratio, price, length(name), day, moment, span, token, document";
    let expected_rows = [
        "1|t|-2|0.5|12.34|2000|2024-02-29|2024-02-29 12:00:00+00|1 day 02:00:00\
            |00000000-0000-0000-0000-00000000002a|{\"a\": [1, null]}",
        "2|NULL|NULL|NULL|NULL|4|NULL|NULL|NULL|NULL|NULL",
    ];
    assert_eq!(query_rows(&client, &format!("SELECT {columns} FROM typed ORDER BY id")).await, expected_rows);
    assert_eq!(query_error(&client, "INSERT INTO typed (id, price) VALUES (3, 0)").await.0, "23514");
    // A lookup by key depends on the key encoding and on the partition hash.
    for id in 5..9 {
        let lookup = format!("SELECT weight FROM scans WHERE dock = 'dock {}' AND id = {id}", id % 4);
        assert_eq!(query_rows(&client, &lookup).await, [id.to_string()]);
    }
    query_rows(&client, "INSERT INTO scans VALUES ('dock 0', 1000, 4)").await;
    assert_eq!(
        query_rows(&client, "SELECT * FROM dock_load ORDER BY dock").await,
        ["DOCK 0|100|20200", "DOCK 1|99|19899", "DOCK 2|99|19998", "DOCK 3|99|20097"]
    );
}

#[tokio::test]
#[ignore = "replaces the fixture"]
async fn write_fixture() {
    let cluster = TestCluster::start(&[&TOPOLOGY[..], &["--set=ingest.checkpoint-bytes=1000"]].concat());
    let client = cluster.connect(0).await;
    for statement in [SCHEMA, CHECKPOINTED_WRITES, LOGGED_WRITES].iter().flat_map(|script| script.split(';')) {
        query_rows(&client, statement).await;
        tokio::time::sleep(Duration::from_millis(100)).await;
    }
    cluster.list_nodes().iter().for_each(|node| node.send_signal(libc::SIGSTOP));
    std::fs::remove_dir_all(get_fixture_directory()).ok();
    copy_data_files(cluster.get_directory(), &get_fixture_directory());
}
