//! Small files in data directories.

use std::io::Write;
use std::path::Path;

use anyhow::Context;
use serde_json::Value;
use tidemark_runtime::fs::{self, File, NamedTempFile};

/// The field of a JSON object that holds the CRC-32 of its other fields.
const CHECKSUM_FIELD: &str = "checksum";

/// The error for a file that was read, but is not what was written.
#[derive(Debug, thiserror::Error)]
#[error("{path} is corrupt: {cause}")]
pub struct CorruptFile {
    path: String,
    cause: String,
}

/// Replaces `path` durably, so that a reader or a crash sees the old or the new JSON, never a part.
pub fn write_json(path: &Path, value: &impl serde::Serialize) -> anyhow::Result<()> {
    let write = || -> anyhow::Result<()> {
        let directory = path.parent().context("the path has no parent")?;
        let mut file = NamedTempFile::new_in(directory)?;
        writeln!(file, "{}", serde_json::to_string_pretty(value)?)?;
        file.as_file().sync_all()?;
        file.persist(path)?;
        Ok(fs::sync_directory(directory)?)
    };
    write().with_context(|| format!("cannot write {}", path.display()))
}

/// Reads the JSON file at `path`.
pub fn read_json<T: serde::de::DeserializeOwned>(path: &Path) -> anyhow::Result<T> {
    let read = || -> anyhow::Result<T> { Ok(serde_json::from_slice(&fs::read(path)?)?) };
    read().with_context(|| format!("cannot read {}", path.display()))
}

fn compute_checksum(object: &Value) -> u32 {
    let mut sorted = object.clone();
    sorted.sort_all_objects();
    crc32fast::hash(sorted.to_string().as_bytes())
}

/// Like [`write_json`], and adds a checksum to the fields of the struct `value`.
pub fn write_checked_json(path: &Path, value: &impl serde::Serialize) -> anyhow::Result<()> {
    let mut object = serde_json::to_value(value)?;
    object[CHECKSUM_FIELD] = compute_checksum(&object).into();
    write_json(path, &object)
}

/// Reads a file of [`write_checked_json`], or one of an earlier release, which has no checksum. Damage is a [`CorruptFile`].
pub fn read_checked_json<T: serde::de::DeserializeOwned>(path: &Path) -> anyhow::Result<T> {
    let bytes = fs::read(path).with_context(|| format!("cannot read {}", path.display()))?;
    let decode = || -> anyhow::Result<T> {
        let mut object: Value = serde_json::from_slice(&bytes)?;
        if let Some(expected) = object.as_object_mut().and_then(|fields| fields.remove(CHECKSUM_FIELD)) {
            let actual = compute_checksum(&object);
            anyhow::ensure!(expected == actual, "its checksum is {actual}, expected {expected}");
        }
        Ok(serde_json::from_value(object)?)
    };
    Ok(decode().map_err(|cause| CorruptFile { path: path.display().to_string(), cause: cause.to_string() })?)
}

/// Creates a file that only its owner can read. It fails if `path` exists.
pub fn create_private_file(path: &Path) -> anyhow::Result<File> {
    File::create_new(path).with_context(|| format!("cannot create {}", path.display()))
}

/// Creates `directory` and locks it against other processes until the returned file is closed.
pub fn lock_directory(directory: &Path) -> anyhow::Result<File> {
    let name = directory.display();
    fs::create_private_directory(directory).with_context(|| format!("cannot create {name}"))?;
    let file = File::open(directory).with_context(|| format!("cannot open {name}"))?;
    file.try_lock().with_context(|| format!("another process is using {name}"))?;
    Ok(file)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_flipped_bit_changes_the_value_of_a_checked_file() {
        #[derive(Debug, PartialEq, serde::Serialize, serde::Deserialize)]
        struct Record {
            name: String,
            #[serde(default)]
            times: Vec<u64>,
        }
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("record.json");
        let expected = Record { name: "ingest-1".into(), times: vec![7, u64::MAX] };
        write_json(&path, &expected).unwrap();
        assert_eq!(read_checked_json::<Record>(&path).unwrap(), expected);
        write_checked_json(&path, &expected).unwrap();
        assert_eq!(read_checked_json::<Record>(&path).unwrap(), expected);
        let bytes = std::fs::read(&path).unwrap();
        for bit in 0..8 * bytes.len() {
            let mut damaged = bytes.clone();
            damaged[bit / 8] ^= 1 << (bit % 8);
            std::fs::write(&path, damaged).unwrap();
            match read_checked_json::<Record>(&path) {
                Ok(actual) => assert_eq!(actual, expected),
                Err(error) => assert!(error.is::<CorruptFile>(), "{error}"),
            }
        }
    }
}
