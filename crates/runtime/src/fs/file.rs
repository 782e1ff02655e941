//! An open file.

use std::fs::TryLockError;
use std::io::{self, Read, Seek, SeekFrom, Write};
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::Path;

#[cfg(feature = "simulation")]
use crate::simulation::disk;

/// How [`OpenOptions::open`] opens a file. Every file can be read.
#[derive(Clone, Copy, Default)]
pub struct OpenOptions {
    pub(crate) is_writable: bool,
    pub(crate) may_create: bool,
    pub(crate) must_create: bool,
    pub(crate) should_truncate: bool,
}

impl OpenOptions {
    /// Allows writes.
    pub fn write(self, is_writable: bool) -> Self {
        Self { is_writable, ..self }
    }

    /// Creates the file if it is missing.
    pub fn create(self, may_create: bool) -> Self {
        Self { may_create, ..self }
    }

    /// Creates the file, and fails if it exists.
    pub fn create_new(self, must_create: bool) -> Self {
        Self { must_create, ..self }
    }

    /// Empties an existing file.
    pub fn truncate(self, should_truncate: bool) -> Self {
        Self { should_truncate, ..self }
    }

    /// Opens the file at `path`. Only its owner can read a new one.
    pub fn open(self, path: impl AsRef<Path>) -> io::Result<File> {
        return_if_simulated!(Ok(File(Backend::Simulated(disk::File::open(path.as_ref(), self)?.into()))));
        let mut options = std::fs::File::options();
        options.read(true).write(self.is_writable).truncate(self.should_truncate).mode(0o600);
        Ok(File(Backend::System(options.create(self.may_create).create_new(self.must_create).open(path)?)))
    }
}

#[derive(Debug)]
enum Backend {
    System(std::fs::File),
    #[cfg(feature = "simulation")]
    Simulated(Box<disk::File>),
}

/// An open file or directory.
#[derive(Debug)]
pub struct File(Backend);

impl File {
    /// Returns the options for reading an existing file.
    pub fn options() -> OpenOptions {
        OpenOptions::default()
    }

    /// Opens a file for reading.
    pub fn open(path: impl AsRef<Path>) -> io::Result<Self> {
        Self::options().open(path)
    }

    /// Creates a file, or empties an existing one.
    pub fn create(path: impl AsRef<Path>) -> io::Result<Self> {
        Self::options().write(true).create(true).truncate(true).open(path)
    }

    /// Creates a file, and fails if it exists.
    pub fn create_new(path: impl AsRef<Path>) -> io::Result<Self> {
        Self::options().write(true).create_new(true).open(path)
    }

    /// Returns the size in bytes.
    pub fn get_length(&self) -> io::Result<u64> {
        match &self.0 {
            Backend::System(file) => Ok(file.metadata()?.len()),
            #[cfg(feature = "simulation")]
            Backend::Simulated(file) => Ok(file.get_length()),
        }
    }

    /// Truncates the file or extends it with zeros.
    pub fn set_len(&self, length: u64) -> io::Result<()> {
        dispatch!(&self.0, file => file.set_len(length))
    }

    /// Makes the content and the metadata durable.
    pub fn sync_all(&self) -> io::Result<()> {
        dispatch!(&self.0, file => file.sync_all())
    }

    /// Makes the content and the length durable.
    pub fn sync_data(&self) -> io::Result<()> {
        dispatch!(&self.0, file => file.sync_data())
    }

    /// Takes an exclusive advisory lock, which ends when the file is closed.
    pub fn try_lock(&self) -> Result<(), TryLockError> {
        dispatch!(&self.0, file => file.try_lock())
    }

    /// Releases the lock.
    pub fn unlock(&self) -> io::Result<()> {
        dispatch!(&self.0, file => file.unlock())
    }

    /// Drops the cached pages of the first `length` bytes, which must be synced. The next writes then reuse those
    /// pages; in a virtual machine, a page that was never used costs a fault in the host.
    #[cfg_attr(not(target_os = "linux"), expect(unused_variables))]
    pub fn release_page_cache(&self, length: u64) {
        #[cfg(target_os = "linux")]
        if let (Backend::System(file), Some(length)) = (&self.0, std::num::NonZero::new(length)) {
            // It is a hint, so its result does not matter.
            rustix::fs::fadvise(file, 0, Some(length), rustix::fs::Advice::DontNeed).ok();
        }
    }
}

impl FileExt for File {
    fn read_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<usize> {
        dispatch!(&self.0, file => file.read_at(buffer, offset))
    }

    fn write_at(&self, bytes: &[u8], offset: u64) -> io::Result<usize> {
        dispatch!(&self.0, file => file.write_at(bytes, offset))
    }
}

impl Read for File {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        dispatch!(&mut self.0, file => file.read(buffer))
    }
}

impl Write for File {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        dispatch!(&mut self.0, file => file.write(bytes))
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

impl Seek for File {
    fn seek(&mut self, position: SeekFrom) -> io::Result<u64> {
        dispatch!(&mut self.0, file => file.seek(position))
    }
}
