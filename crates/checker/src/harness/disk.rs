//! Changes to the data directory of a node that is not running.

use std::path::{Path, PathBuf};

use anyhow::Context;
use rand::RngExt;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;

use super::platform::Platform;

/// Damage falls within this many bytes of the end of a log.
const TAIL_BYTES: usize = 2000;
const SECTOR_BYTES: usize = 512;

impl dyn Platform {
    /// Returns the files under `directory` that have `extension`, sorted by path.
    pub(super) fn list_files_with_extension(&self, directory: &Path, extension: &str) -> std::io::Result<Vec<PathBuf>> {
        let mut files = self.list_files(directory)?;
        files.retain(|path| path.extension().is_some_and(|found| found == extension));
        Ok(files)
    }

    /// Copies all files under `source` to the new directory `target`.
    pub(super) fn copy_directory(&self, source: &Path, target: &Path) -> anyhow::Result<()> {
        for path in self.list_files(source)? {
            let copy = target.join(path.strip_prefix(source)?);
            self.write_file(&copy, &self.read_file(&path)?)
                .with_context(|| format!("cannot copy {}", path.display()))?;
        }
        Ok(())
    }

    /// Cuts off the end of each log's last segment if `is_torn`, and else inverts one byte near it.
    /// The damage can hit acknowledged entries.
    pub(super) fn damage_log_tails(&self, directory: &Path, is_torn: bool, random: &mut StdRng) -> anyhow::Result<()> {
        let mut segments = self.list_files_with_extension(directory, "wal")?;
        segments.reverse();
        segments.dedup_by(|left, right| left.parent() == right.parent());
        for path in segments {
            let mut bytes = self.read_file(&path)?;
            // Segments are padded with zeros.
            let Some(last_index) = bytes.iter().rposition(|byte| *byte != 0) else { continue };
            let index = last_index - random.random_range(0..=TAIL_BYTES.min(last_index / 2));
            match (is_torn, random.random()) {
                (true, true) => bytes.truncate(index),
                (true, false) => bytes[index..].fill(0),
                (false, _) => bytes[index] = !bytes[index],
            }
            self.write_file(&path, &bytes)?;
        }
        Ok(())
    }

    /// In each log, zeroes a sector or inverts a bit in the first half of one file with `extension`, so that valid data
    /// follows the damage. Returns the number of files that changed.
    pub(super) fn corrupt_files(
        &self,
        directory: &Path,
        extension: &str,
        random: &mut StdRng,
    ) -> anyhow::Result<usize> {
        let mut changed_count = 0;
        for files in self
            .list_files_with_extension(directory, extension)?
            .chunk_by(|left, right| left.parent() == right.parent())
        {
            let path = files.choose(random).context("a log has no file")?;
            let mut bytes = self.read_file(path)?;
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
            self.write_file(path, &bytes)?;
            changed_count += 1;
        }
        Ok(changed_count)
    }
}
