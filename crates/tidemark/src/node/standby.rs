//! Keeps two processes of one node from superseding each other in turn when a service manager restarts them.
//!
//! Taking over is always safe, because a starting process trusts nothing that its peers do not confirm. The
//! wait here serves availability only.

use std::path::{Path, PathBuf};

use crate::files;

/// A file in the data directory that says that its last process was superseded.
#[derive(Clone)]
pub struct SupersededMarker(PathBuf);

impl SupersededMarker {
    pub fn new(data_directory: &Path) -> Self {
        Self(data_directory.join("superseded"))
    }

    /// Creates the file. A failure is logged, since the process is about to exit with another error.
    pub fn create_file(&self) {
        if let Err(error) = files::write_json(&self.0, &true) {
            tracing::warn!("{error:#}");
        }
    }

    /// If the file exists, waits for `vacancy`, which `condition` describes, and then deletes the file.
    /// Returns whether it existed.
    pub async fn wait_if_marked(&self, condition: &str, vacancy: impl Future<Output = ()>) -> std::io::Result<bool> {
        let is_marked = tidemark_runtime::fs::exists(&self.0);
        if is_marked {
            tracing::warn!(
                "the last process of this node on this data directory was superseded; standing by until {condition}; \
                 to take over at once, delete {} and restart",
                self.0.display()
            );
            vacancy.await;
            tidemark_runtime::fs::remove_file(&self.0)?;
        }
        Ok(is_marked)
    }
}
