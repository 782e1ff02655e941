//! Directories that are durable and that only their owner can read.

use std::fs::{self, DirBuilder, Permissions};
use std::io::{self, ErrorKind};
use std::os::unix::fs::{DirBuilderExt, PermissionsExt};
use std::path::{Path, PathBuf};

use super::File;
#[cfg(feature = "simulation")]
use crate::simulation::disk;

const OWNER_MODE: u32 = 0o700;

/// Creates `directory` and its missing ancestors with mode 0700, and makes their names durable. An existing directory
/// keeps its mode.
pub fn create_private_directory(directory: &Path) -> io::Result<()> {
    return_if_simulated!(disk::create_directory(directory));
    let directory = std::path::absolute(directory)?;
    let missing_count = directory.ancestors().take_while(|ancestor| !ancestor.exists()).count();
    DirBuilder::new().recursive(true).mode(OWNER_MODE).create(&directory)?;
    // One more, because a process that was killed, or another thread, may have created that one and not synced it.
    for parent in fs::canonicalize(directory)?.ancestors().skip(1).take(missing_count + 1) {
        match sync_directory(parent) {
            // An administrator has prepared a parent that this user cannot read, or that is on a read-only file system.
            Err(error)
                if matches!(
                    error.kind(),
                    ErrorKind::PermissionDenied | ErrorKind::ReadOnlyFilesystem | ErrorKind::InvalidInput
                ) => {}
            result => result?,
        }
    }
    Ok(())
}

/// Removes the permissions of the group and of others from `directory` and its files.
pub fn restrict_permissions(directory: &Path) -> io::Result<()> {
    return_if_simulated!(Ok(()));
    let restrict_path = |path: &Path| {
        let mode = fs::metadata(path)?.permissions().mode();
        fs::set_permissions(path, Permissions::from_mode(mode & OWNER_MODE))
    };
    restrict_path(directory)?;
    fs::read_dir(directory)?.try_for_each(|entry| restrict_path(&entry?.path()))
}

/// Returns the paths of the entries of `directory`, sorted.
pub fn list_directory(directory: impl AsRef<Path>) -> io::Result<Vec<PathBuf>> {
    return_if_simulated!(disk::list_directory(directory.as_ref()));
    let mut paths = fs::read_dir(directory)?.map(|entry| Ok(entry?.path())).collect::<io::Result<Vec<_>>>()?;
    paths.sort_unstable();
    Ok(paths)
}

/// Makes the creations, renames and deletions in `directory` durable.
pub fn sync_directory(directory: &Path) -> io::Result<()> {
    File::open(directory)?.sync_all()
}
