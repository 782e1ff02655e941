//! Derives `STATE_FORMAT` from the source code that decides what exported operator state means.

use std::hash::{DefaultHasher, Hash, Hasher};
use std::io;
use std::path::Path;

fn hash_files(path: &Path, hasher: &mut DefaultHasher) -> io::Result<()> {
    if path.is_file() {
        return std::fs::read(path).map(|contents| contents.hash(hasher));
    }
    let mut children = path.read_dir()?.map(|entry| Ok(entry?.path())).collect::<io::Result<Vec<_>>>()?;
    children.sort();
    children.iter().try_for_each(|child| hash_files(child, hasher))
}

fn main() -> io::Result<()> {
    let mut hasher = DefaultHasher::new();
    for directory in ["src", "../expr/src"] {
        println!("cargo::rerun-if-changed={directory}");
        hash_files(Path::new(directory), &mut hasher)?;
    }
    println!("cargo::rustc-env=STATE_FORMAT={:016x}", hasher.finish());
    Ok(())
}
