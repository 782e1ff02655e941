//! Files and directories. An item with a name from `std::fs` has the behaviour that is documented there.

mod directory;
mod file;
mod full_disk;
mod temporary;

use std::io::{self, Read, Write};
use std::path::Path;

pub use directory::{create_private_directory, list_directory, restrict_permissions, sync_directory};
pub use file::{File, OpenOptions};
pub use full_disk::{is_disk_full, retry_while_disk_is_full};
pub use temporary::NamedTempFile;

#[cfg(feature = "simulation")]
use crate::simulation::disk;

/// Returns the content of a file.
pub fn read(path: impl AsRef<Path>) -> io::Result<Vec<u8>> {
    let mut file = File::open(path)?;
    let mut bytes = Vec::with_capacity(file.get_length()? as usize);
    file.read_to_end(&mut bytes)?;
    Ok(bytes)
}

/// Returns the content of a file in UTF-8.
pub fn read_to_string(path: impl AsRef<Path>) -> io::Result<String> {
    io::read_to_string(File::open(path)?)
}

/// Creates or replaces a file, without an fsync.
pub fn write(path: impl AsRef<Path>, content: impl AsRef<[u8]>) -> io::Result<()> {
    File::create(path)?.write_all(content.as_ref())
}

/// Returns whether `path` is known to exist.
pub fn exists(path: impl AsRef<Path>) -> bool {
    return_if_simulated!(disk::exists(path.as_ref()));
    path.as_ref().exists()
}

/// Moves a file or a directory, and replaces a file at `target`.
pub fn rename(source: impl AsRef<Path>, target: impl AsRef<Path>) -> io::Result<()> {
    return_if_simulated!(disk::rename(source.as_ref(), target.as_ref()));
    std::fs::rename(source, target)
}

/// Gives a file a second name.
pub fn hard_link(source: impl AsRef<Path>, target: impl AsRef<Path>) -> io::Result<()> {
    return_if_simulated!(disk::hard_link(source.as_ref(), target.as_ref()));
    std::fs::hard_link(source, target)
}

/// Copies a file with its permissions, and returns its length.
pub fn copy(source: impl AsRef<Path>, target: impl AsRef<Path>) -> io::Result<u64> {
    return_if_simulated!(io::copy(&mut File::open(source)?, &mut File::create(target)?));
    std::fs::copy(source, target)
}

/// Removes a name of a file.
pub fn remove_file(path: impl AsRef<Path>) -> io::Result<()> {
    return_if_simulated!(disk::remove_file(path.as_ref()));
    std::fs::remove_file(path)
}

/// Removes a directory with its content.
pub fn remove_dir_all(path: impl AsRef<Path>) -> io::Result<()> {
    return_if_simulated!(disk::remove_dir_all(path.as_ref()));
    std::fs::remove_dir_all(path)
}

/// Returns the bytes that this process can still write to the file system of `directory`, if that reports a size.
pub fn measure_free_bytes(directory: &Path) -> Option<u64> {
    return_if_simulated!(Some(disk::measure_free_bytes(directory)));
    let status = rustix::fs::statvfs(directory).ok().filter(|status| status.f_blocks > 0)?;
    Some(status.f_bavail.saturating_mul(status.f_frsize))
}

/// Returns the size of the file system of `directory`, if that reports one.
pub fn measure_total_bytes(directory: &Path) -> Option<u64> {
    return_if_simulated!(None);
    let status = rustix::fs::statvfs(directory).ok().filter(|status| status.f_blocks > 0)?;
    Some(status.f_blocks.saturating_mul(status.f_frsize))
}
