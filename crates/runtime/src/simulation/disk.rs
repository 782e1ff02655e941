//! One file system in memory, in which each machine has a directory. Paths are absolute.
//!
//! A write to a file is durable after an fsync of that file, and a change of a file's name after one of its directory.
//! Changes of directories' names are durable at once.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::TryLockError;
use std::io::{self, ErrorKind, SeekFrom};
use std::path::{Path, PathBuf};
use std::sync::{Arc, Weak};

use parking_lot::Mutex;

use super::inode::Content;
use super::{Process, block_on, get_config, record_event};
use crate::fs::OpenOptions;

#[derive(Debug, Default)]
struct Inode {
    is_directory: bool,
    content: Mutex<Content>,
    /// The process of the open file that has the lock.
    lock: Mutex<Weak<&'static Process>>,
}

/// The earlier meaning of the names that one atomic operation has changed.
type NameChange = Vec<(PathBuf, Option<Arc<Inode>>)>;

struct FileSystem {
    names: BTreeMap<PathBuf, Arc<Inode>>,
    /// The changes in each directory since its last fsync, in order.
    unsynced_changes: BTreeMap<PathBuf, Vec<NameChange>>,
    mount_points: BTreeSet<PathBuf>,
}

static FILE_SYSTEM: Mutex<FileSystem> =
    Mutex::new(FileSystem { names: BTreeMap::new(), unsynced_changes: BTreeMap::new(), mount_points: BTreeSet::new() });

impl FileSystem {
    fn find_inode(&self, path: &Path) -> io::Result<Arc<Inode>> {
        self.names.get(path).cloned().ok_or(ErrorKind::NotFound.into())
    }

    /// Returns `path` and everything under it.
    fn list_tree(&self, path: &Path) -> Vec<(PathBuf, Arc<Inode>)> {
        let entries = self.names.range(path.to_owned()..).take_while(|(name, _)| name.starts_with(path));
        entries.map(|(name, inode)| (name.clone(), inode.clone())).collect()
    }

    fn set_name(&mut self, path: &Path, inode: Option<Arc<Inode>>) -> Option<Arc<Inode>> {
        match inode {
            Some(inode) => self.names.insert(path.into(), inode),
            None => self.names.remove(path),
        }
    }

    /// Applies `changes` atomically. An fsync of the directory of the first makes them durable.
    fn change_names(&mut self, changes: &[(&Path, Option<Arc<Inode>>)]) -> io::Result<()> {
        let directory = changes[0].0.parent().ok_or(ErrorKind::InvalidInput)?;
        self.find_inode(directory)?;
        let change = changes.iter().map(|(path, inode)| (path.into(), self.set_name(path, inode.clone()))).collect();
        self.unsynced_changes.entry(directory.into()).or_default().push(change);
        Ok(())
    }
}

/// Discards a random part of what is not durable under `directory`: any of the written sectors, and in each directory
/// the last changes of names. Returns the number of sectors and of name changes that were lost.
pub fn lose_power(directory: &Path) -> usize {
    let mut file_system = FILE_SYSTEM.lock();
    let mut lost_count = 0;
    for (path, _) in file_system.list_tree(directory) {
        let changes = file_system.unsynced_changes.remove(&path).unwrap_or_default();
        let lost_changes = &changes[rand::random_range(0..=changes.len())..];
        lost_count += lost_changes.len();
        for (path, inode) in lost_changes.iter().flatten().rev() {
            file_system.set_name(path, inode.clone());
        }
    }
    let loss_probability = if rand::random() { 1.0 } else { rand::random() };
    let inodes = file_system.list_tree(directory).into_iter();
    lost_count + inodes.map(|(_, inode)| inode.content.lock().lose_unsynced_writes(loss_probability)).sum::<usize>()
}

/// Returns the files under `directory`, sorted by path.
pub fn list_files(directory: &Path) -> Vec<PathBuf> {
    let entries = FILE_SYSTEM.lock().list_tree(directory).into_iter();
    entries.filter(|(_, inode)| !inode.is_directory).map(|(path, _)| path).collect()
}

/// Creates or replaces the file at `path` and its directories durably, and in no time.
pub fn write_durably(path: &Path, bytes: &[u8]) -> io::Result<()> {
    let directory = path.parent().ok_or(ErrorKind::InvalidInput)?;
    create_directory(directory)?;
    let file = File::open(path, OpenOptions::default().write(true).create(true).truncate(true))?;
    file.write_at(bytes, 0)?;
    file.inode.content.lock().mark_synced();
    FILE_SYSTEM.lock().unsynced_changes.remove(directory);
    Ok(())
}

pub(crate) fn exists(path: &Path) -> bool {
    FILE_SYSTEM.lock().names.contains_key(path)
}

pub(crate) fn create_directory(path: &Path) -> io::Result<()> {
    let mut file_system = FILE_SYSTEM.lock();
    for ancestor in path.ancestors() {
        let create_inode = || Arc::new(Inode { is_directory: true, ..Inode::default() });
        let inode = file_system.names.entry(ancestor.into()).or_insert_with(create_inode);
        if !inode.is_directory {
            return Err(ErrorKind::NotADirectory.into());
        }
    }
    Ok(())
}

pub(crate) fn list_directory(directory: &Path) -> io::Result<Vec<PathBuf>> {
    let file_system = FILE_SYSTEM.lock();
    file_system.find_inode(directory)?;
    let paths = file_system.list_tree(directory).into_iter().map(|(path, _)| path);
    Ok(paths.filter(|path| path.parent() == Some(directory)).collect())
}

pub(crate) fn rename(source: &Path, target: &Path) -> io::Result<()> {
    let mut file_system = FILE_SYSTEM.lock();
    let inode = file_system.find_inode(source)?;
    if !inode.is_directory {
        return file_system.change_names(&[(target, Some(inode)), (source, None)]);
    }
    if file_system.list_tree(target).len() > 1 {
        return Err(ErrorKind::DirectoryNotEmpty.into());
    }
    for (path, inode) in file_system.list_tree(source) {
        let suffix = path.components().skip(source.components().count());
        file_system.names.insert(target.components().chain(suffix).collect(), inode);
    }
    drop(file_system);
    remove_dir_all(source)
}

pub(crate) fn hard_link(source: &Path, target: &Path) -> io::Result<()> {
    let mut file_system = FILE_SYSTEM.lock();
    let inode = file_system.find_inode(source)?;
    if file_system.names.contains_key(target) {
        return Err(ErrorKind::AlreadyExists.into());
    }
    file_system.change_names(&[(target, Some(inode))])
}

pub(crate) fn remove_file(path: &Path) -> io::Result<()> {
    let mut file_system = FILE_SYSTEM.lock();
    if file_system.find_inode(path)?.is_directory {
        return Err(ErrorKind::IsADirectory.into());
    }
    file_system.change_names(&[(path, None)])
}

pub(crate) fn remove_dir_all(directory: &Path) -> io::Result<()> {
    let mut file_system = FILE_SYSTEM.lock();
    file_system.find_inode(directory)?;
    file_system.names.retain(|path, _| !path.starts_with(directory));
    file_system.unsynced_changes.retain(|path, _| !path.starts_with(directory));
    Ok(())
}

/// Makes `directory` a disk, whose files reduce the free space that it reports.
pub fn add_mount_point(directory: PathBuf) {
    FILE_SYSTEM.lock().mount_points.insert(directory);
}

pub(crate) fn measure_free_bytes(directory: &Path) -> u64 {
    if Process::get_current().is_disk_full() {
        return 0;
    }
    let file_system = FILE_SYSTEM.lock();
    let mount_point = directory.ancestors().find(|path| file_system.mount_points.contains(*path));
    let inodes = file_system.list_tree(mount_point.unwrap_or(directory)).into_iter();
    let used_bytes: usize = inodes.map(|(_, inode)| inode.content.lock().get_bytes().len()).sum();
    get_config().free_disk_bytes.saturating_sub(used_bytes as u64)
}

/// An open file or directory.
#[derive(Debug)]
pub(crate) struct File {
    path: PathBuf,
    inode: Arc<Inode>,
    is_writable: bool,
    cursor: u64,
    /// The inode's lock refers to this.
    #[expect(clippy::redundant_allocation, reason = "the allocation identifies the open file")]
    process: Arc<&'static Process>,
}

impl File {
    pub fn open(path: &Path, options: OpenOptions) -> io::Result<Self> {
        let (mut file_system, process) = (FILE_SYSTEM.lock(), Process::get_current());
        let inode = match file_system.find_inode(path) {
            Ok(_) if options.must_create => return Err(ErrorKind::AlreadyExists.into()),
            Ok(inode) => inode,
            Err(error) if !options.may_create && !options.must_create => return Err(error),
            Err(_) if process.is_disk_full() => return Err(ErrorKind::StorageFull.into()),
            Err(_) => {
                file_system.change_names(&[(path, Some(Arc::default()))])?;
                file_system.find_inode(path)?
            }
        };
        if options.should_truncate {
            inode.content.lock().set_length(0);
        }
        Ok(Self { path: path.into(), inode, is_writable: options.is_writable, cursor: 0, process: Arc::new(process) })
    }

    pub fn get_length(&self) -> u64 {
        self.inode.content.lock().get_bytes().len() as u64
    }

    fn check_writable(&self) -> io::Result<()> {
        if self.is_writable { Ok(()) } else { Err(io::Error::from_raw_os_error(libc::EBADF)) }
    }

    pub fn set_len(&self, length: u64) -> io::Result<()> {
        self.check_writable()?;
        self.inode.content.lock().set_length(length as usize);
        Ok(())
    }

    pub fn read_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<usize> {
        let content = self.inode.content.lock();
        io::Read::read(&mut content.get_bytes().get(offset as usize..).unwrap_or_default(), buffer)
    }

    /// On a full disk, a write stops at the end of the file.
    pub fn write_at(&self, mut bytes: &[u8], offset: u64) -> io::Result<usize> {
        self.check_writable()?;
        if self.process.is_disk_full() {
            let allocated_bytes = self.get_length().checked_sub(offset).filter(|count| *count > 0);
            bytes = &bytes[..bytes.len().min(allocated_bytes.ok_or(ErrorKind::StorageFull)? as usize)];
        }
        record_event((offset, crc32fast::hash(bytes)));
        self.inode.content.lock().write_bytes(bytes, offset as usize);
        Ok(bytes.len())
    }

    pub fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        self.read_at(buffer, self.cursor).inspect(|byte_count| self.cursor += *byte_count as u64)
    }

    pub fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.write_at(bytes, self.cursor).inspect(|byte_count| self.cursor += *byte_count as u64)
    }

    pub fn seek(&mut self, position: SeekFrom) -> io::Result<u64> {
        let cursor = match position {
            SeekFrom::Start(offset) => Some(offset),
            SeekFrom::End(offset) => self.get_length().checked_add_signed(offset),
            SeekFrom::Current(offset) => self.cursor.checked_add_signed(offset),
        };
        self.cursor = cursor.ok_or(ErrorKind::InvalidInput)?;
        Ok(self.cursor)
    }

    pub fn sync_data(&self) -> io::Result<()> {
        if let Some(delay) = get_config().sync_delay.draw_delay() {
            block_on(tokio::time::sleep(delay));
        }
        self.inode.content.lock().mark_synced();
        Ok(())
    }

    pub fn sync_all(&self) -> io::Result<()> {
        self.sync_data()?;
        FILE_SYSTEM.lock().unsynced_changes.remove(&self.path);
        Ok(())
    }

    pub fn try_lock(&self) -> Result<(), TryLockError> {
        let mut lock = self.inode.lock.lock();
        if lock.upgrade().is_some_and(|holder| !holder.has_exited()) {
            return Err(TryLockError::WouldBlock);
        }
        *lock = Arc::downgrade(&self.process);
        Ok(())
    }

    pub fn unlock(&self) -> io::Result<()> {
        let mut lock = self.inode.lock.lock();
        if lock.as_ptr() == Arc::as_ptr(&self.process) {
            *lock = Weak::new();
        }
        Ok(())
    }
}
