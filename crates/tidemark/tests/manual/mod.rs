//! The manual's SQL examples print the results that it shows, and its links resolve.

mod examples;
mod links;

use std::path::{Path, PathBuf};

fn get_repository_path(relative_path: &str) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("../..").join(relative_path)
}

fn read_page(page_path: &Path) -> String {
    std::fs::read_to_string(page_path).unwrap_or_else(|error| panic!("{}: {error}", page_path.display()))
}
