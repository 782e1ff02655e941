//! `tidemark backup` and `tidemark restore`.
//!
//! A backup is the catalog and the rows of every table at one strict read timestamp, with the history that
//! `RETAIN HISTORY` keeps until then. A restore recomputes the current rows of views. Both commands act as nodes do, so
//! they need the deployment's certificates and no SQL role.

mod commit_window;
mod create;
mod format;
mod history;
mod restore;

pub use create::{BackupOptions, create_backup};
pub use restore::{RestoreOptions, restore_backup};
