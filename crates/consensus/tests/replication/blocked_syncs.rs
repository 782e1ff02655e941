//! Replaces `fdatasync` in this test binary, so that it can block without an error.

use std::fs;
use std::path::{Path, PathBuf};
use std::time::Duration;

/// Blocks each `fdatasync` of a file in `directory` until the returned path is removed.
pub fn block_syncs(directory: &Path) -> PathBuf {
    let marker_path = get_marker_path(directory);
    fs::write(&marker_path, "").unwrap();
    marker_path
}

fn get_marker_path(directory: &Path) -> PathBuf {
    directory.with_extension("blocked")
}

// SAFETY: The signature is that of the C library's function.
#[unsafe(no_mangle)]
extern "C" fn fdatasync(descriptor: libc::c_int) -> libc::c_int {
    let path = fs::read_link(format!("/proc/self/fd/{descriptor}")).unwrap_or_default();
    while path.parent().is_some_and(|directory| get_marker_path(directory).exists()) {
        std::thread::sleep(Duration::from_millis(10));
    }
    // SAFETY: The system call takes no pointer.
    unsafe { libc::syscall(libc::SYS_fdatasync, descriptor) as libc::c_int }
}
