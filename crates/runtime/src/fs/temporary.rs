//! A file that gets its final name only when it is complete.

use std::io::{self, Write};
use std::path::{Path, PathBuf};

use super::File;

/// Removes the file at its path, if it still has one.
struct RemoveOnDrop(Option<PathBuf>);

impl Drop for RemoveOnDrop {
    fn drop(&mut self) {
        if let Some(path) = &self.0 {
            // After a failure the file remains, as it does after a crash.
            super::remove_file(path).ok();
        }
    }
}

/// A file with a random name, which is removed when this is dropped.
pub struct NamedTempFile {
    file: File,
    path: PathBuf,
    cleanup: RemoveOnDrop,
}

impl NamedTempFile {
    /// The extension of the name, by which a later process finds the files that a crash has left.
    pub const EXTENSION: &str = "tmp";

    /// Creates an empty file in `directory`.
    pub fn new_in(directory: &Path) -> io::Result<Self> {
        let path = directory.join(format!(".{:016x}.{}", rand::random::<u64>(), Self::EXTENSION));
        Ok(Self { file: File::create_new(&path)?, cleanup: RemoveOnDrop(Some(path.clone())), path })
    }

    /// Returns the open file.
    pub fn as_file(&self) -> &File {
        &self.file
    }

    /// Removes the name. The content lasts until the file is closed.
    pub fn into_file(self) -> File {
        self.file
    }

    /// Opens the file for reading, with a cursor of its own.
    pub fn reopen(&self) -> io::Result<File> {
        File::open(&self.path)
    }

    /// Renames the file to `path`, without an fsync.
    pub fn persist(mut self, path: impl AsRef<Path>) -> io::Result<File> {
        self.persist_in_place(path.as_ref())?;
        Ok(self.file)
    }

    /// Like [`NamedTempFile::persist`], but can be repeated after a failure or a success.
    pub fn persist_in_place(&mut self, path: &Path) -> io::Result<()> {
        if self.path != path {
            super::rename(&self.path, path)?;
            (self.path, self.cleanup.0) = (path.into(), None);
        }
        Ok(())
    }
}

impl Write for NamedTempFile {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.file.write(bytes)
    }

    fn flush(&mut self) -> io::Result<()> {
        self.file.flush()
    }
}
