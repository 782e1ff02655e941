//! The size of a data directory.

use std::path::Path;

use super::wait_until;

fn measure_directory_bytes(path: &Path) -> u64 {
    let entries = std::fs::read_dir(path).into_iter().flatten().flatten();
    entries
        .map(|entry| entry.metadata().map_or(0, |metadata| metadata.len()) + measure_directory_bytes(&entry.path()))
        .sum()
}

pub async fn wait_for_size(directory: &Path, expected_bytes: std::ops::Range<u64>) {
    wait_until(async || {
        let byte_count = measure_directory_bytes(directory);
        expected_bytes.contains(&byte_count).then_some(()).ok_or(format!("{directory:?} has {byte_count} bytes"))
    })
    .await
}
