//! Tests of the files on disk: earlier formats, damaged files, and backups.

#[path = "../common/mod.rs"]
mod common;
mod format_1;
