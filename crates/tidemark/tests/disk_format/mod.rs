//! Tests of the files on disk: earlier formats, damaged files, and backups.

mod definitions;
mod dropped_inputs;
#[cfg(target_os = "linux")]
mod durability;
mod format_1;
mod format_2;
mod format_2_extended;
mod format_3;
mod passwords;
mod permissions;
mod recovery;
mod replanning;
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

/// Applies `replacements`, which keep lengths, to the file at `path`. Returns its old and its new checksum.
fn replace_texts(path: &Path, replacements: &[(&str, &str)]) -> [u32; 2] {
    let mut bytes = std::fs::read(path).unwrap();
    let old_checksum = crc32fast::hash(&bytes);
    for (old_text, new_text) in replacements {
        for offset in 0..bytes.len() {
            if bytes[offset..].starts_with(old_text.as_bytes()) {
                bytes[offset..][..new_text.len()].copy_from_slice(new_text.as_bytes());
            }
        }
    }
    std::fs::write(path, &bytes).unwrap();
    [old_checksum, crc32fast::hash(&bytes)]
}

/// Applies `replacements` to the coordinator's snapshot in `data_directory`, and updates the checksums of its manifest.
fn replace_in_snapshot(data_directory: &Path, replacements: &[(&str, &str)], encode_checksum: fn(u32) -> Vec<u8>) {
    let directory = data_directory.join("coordinator-0/coordinator");
    let [old_checksum, new_checksum] =
        replace_texts(&list_files(&directory, "snapshot")[0], replacements).map(encode_checksum);
    let manifest_path = directory.join("snapshot.manifest");
    let manifest = std::fs::read(&manifest_path).unwrap();
    let body = [manifest[8..].strip_suffix(&old_checksum[..]).unwrap(), &new_checksum].concat();
    let prefix = [body.len() as u32, crc32fast::hash(&body)].map(u32::to_le_bytes);
    std::fs::write(manifest_path, [prefix.as_flattened(), &body].concat()).unwrap();
}
