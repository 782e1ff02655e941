//! A loss of power that also damages a batch which the disk had confirmed. The replica takes it for a torn end.

use std::fs;
use std::path::{Path, PathBuf};

use crate::common::query_rows;
use crate::fencing::deployment::Deployment;

const NOTE: &str = "the last acknowledged write";

pub fn find_file(directory: &Path, extension: &str) -> Option<PathBuf> {
    let paths = directory.read_dir().unwrap().map(|entry| entry.unwrap().path());
    paths.filter(|path| path.extension().is_some_and(|actual| actual == extension)).max()
}

/// Flips a bit of [`NOTE`] in the log in `directory` and removes its sync mark. Returns whether the log had the note.
fn damage_note(directory: &Path) -> bool {
    let Some(path) = find_file(directory, "wal") else { return false };
    let mut bytes = fs::read(&path).unwrap();
    let Some(offset) = bytes.windows(NOTE.len()).position(|window| window == NOTE.as_bytes()) else { return false };
    bytes[offset] ^= 1;
    fs::write(path, bytes).unwrap();
    fs::remove_file(directory.join("wal.synced")).ok();
    true
}

#[tokio::test]
async fn a_damaged_last_batch_is_copied_from_a_peer_or_stops_its_log() {
    for replica_count in [1, 3] {
        let mut deployment = Deployment::start(1, replica_count).await;
        let client = deployment.connect("frontend-0").await;
        query_rows(&client, "ALTER TABLE items ADD note text").await;
        query_rows(&client, &format!("INSERT INTO items VALUES (21, '{NOTE}')")).await;
        deployment.kill_processes("").await;
        let mut directories =
            deployment.list_nodes("ingest").into_iter().map(|name| deployment.get_path(&name).join("logs/0"));
        let damaged_directory = directories.find(|directory| damage_note(directory)).unwrap();

        deployment.start_nodes("").await;
        if replica_count == 1 {
            deployment.wait_for_log_line("ingest-0", "log-0 is behind its cuts").await;
            assert!(find_file(&damaged_directory, "torn").is_some());
        } else {
            deployment.wait_until_all_ready().await;
            let client = deployment.connect("frontend-0").await;
            assert_eq!(query_rows(&client, "SELECT note FROM items WHERE id = 21").await, [NOTE]);
        }
    }
}
