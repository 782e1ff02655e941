//! Small files in data directories.

use std::io::Write;
use std::path::Path;

use anyhow::Context;
use tidemark_runtime::fs::{self, File, NamedTempFile};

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
