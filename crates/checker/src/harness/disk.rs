//! Changes to the data directory of a node that is not running.

use std::fs;
use std::path::{Path, PathBuf};

use anyhow::Context;
use rand::RngExt;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;

/// Damage falls within this many bytes of the end of a log.
const TAIL_BYTES: usize = 2000;
const SECTOR_BYTES: usize = 512;

fn list_files(directory: &Path) -> std::io::Result<Vec<PathBuf>> {
    let mut files = Vec::new();
    for entry in fs::read_dir(directory)? {
        let path = entry?.path();
        if path.is_dir() { files.extend(list_files(&path)?) } else { files.push(path) }
    }
    files.sort();
    Ok(files)
}

/// Returns the files under `directory` that have `extension`, sorted by path.
pub fn list_files_with_extension(directory: &Path, extension: &str) -> std::io::Result<Vec<PathBuf>> {
    let mut files = list_files(directory)?;
    files.retain(|path| path.extension().is_some_and(|found| found == extension));
    Ok(files)
}

/// Copies all files under `source` to the new directory `target`.
pub fn copy_directory(source: &Path, target: &Path) -> anyhow::Result<()> {
    fs::create_dir(target)?;
    for path in list_files(source)? {
        let copy = target.join(path.strip_prefix(source)?);
        fs::create_dir_all(copy.parent().context("a file has no parent directory")?)?;
        fs::copy(&path, copy).with_context(|| format!("cannot copy {}", path.display()))?;
    }
    Ok(())
}

/// Cuts off the end of each log's last segment if `is_torn`, and else inverts one byte near it.
/// The damage can hit acknowledged entries.
pub fn damage_log_tails(directory: &Path, is_torn: bool, random: &mut StdRng) -> anyhow::Result<()> {
    let mut segments = list_files_with_extension(directory, "wal")?;
    segments.reverse();
    segments.dedup_by(|left, right| left.parent() == right.parent());
    for path in segments {
        let mut bytes = fs::read(&path)?;
        // Segments are padded with zeros.
        let Some(last_index) = bytes.iter().rposition(|byte| *byte != 0) else { continue };
        let index = last_index - random.random_range(0..=TAIL_BYTES.min(last_index / 2));
        match (is_torn, random.random()) {
            (true, true) => bytes.truncate(index),
            (true, false) => bytes[index..].fill(0),
            (false, _) => bytes[index] = !bytes[index],
        }
        fs::write(&path, bytes)?;
    }
    Ok(())
}

/// In each log, zeroes a sector or inverts a bit in the first half of one file with `extension`, so that valid data
/// follows the damage. Returns the number of files that changed.
pub fn corrupt_files(directory: &Path, extension: &str, random: &mut StdRng) -> anyhow::Result<usize> {
    let mut changed_count = 0;
    for files in
        list_files_with_extension(directory, extension)?.chunk_by(|left, right| left.parent() == right.parent())
    {
        let path = files.choose(random).context("a log has no file")?;
        let mut bytes = fs::read(path)?;
        let length = bytes.iter().rposition(|byte| *byte != 0).unwrap_or(0);
        // A shorter file can consist of one interrupted write.
        if length < 2 * TAIL_BYTES {
            continue;
        }
        let index = random.random_range(0..length / 2);
        if bytes[index] != 0 && random.random() {
            bytes[index - index % SECTOR_BYTES..][..SECTOR_BYTES].fill(0);
        } else {
            bytes[index] ^= 1 << random.random_range(0..u8::BITS);
        }
        fs::write(path, bytes)?;
        changed_count += 1;
    }
    Ok(changed_count)
}
