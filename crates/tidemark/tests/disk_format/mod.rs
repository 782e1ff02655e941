//! Tests of the files on disk: earlier formats, damaged files, and backups.

mod definitions;
#[cfg(target_os = "linux")]
mod durability;
mod format_1;
mod format_2;
mod format_2_extended;
mod permissions;
mod recovery;
mod restore;
mod restored_upgrades;
mod undated_changes;
mod upgrade;
mod view_inputs;

use std::path::{Path, PathBuf};

/// Lists the files in `directory` that have `extension`, sorted.
fn list_files(directory: &Path, extension: &str) -> Vec<PathBuf> {
    let paths = directory.read_dir().into_iter().flatten().map(|entry| entry.unwrap().path());
    let mut paths: Vec<_> = paths.filter(|path| path.extension().is_some_and(|actual| actual == extension)).collect();
    paths.sort();
    paths
}
