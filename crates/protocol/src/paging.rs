//! The messages of paged peeks, whose result may have any size.
//!
//! The worker sends one page for each `Open` and `Next`, and pauses the scan in between. Replicas return the rows in different
//! orders, so a scan cannot continue on another one.

use serde::{Deserialize, Serialize};
use tidemark_repr::Timestamp;

use crate::peek::{Outcome, Peek};

/// What a client sends to a worker. A page ends with the first row that brings it to `page_bytes`.
#[derive(Serialize, Deserialize)]
pub enum PageRequest {
    /// Starts a scan, and asks for its first page.
    Open {
        /// The scan, among those of the connection.
        id: u64,
        /// The time to read at.
        timestamp: Timestamp,
        /// A peek without a reduction.
        peek: Peek,
        /// The size of the page.
        page_bytes: usize,
    },
    /// Asks for the page after the one that the client has received last.
    Next {
        /// The scan, among those of the connection.
        id: u64,
        /// The size of the page.
        page_bytes: usize,
    },
    /// Ends a scan.
    Close {
        /// The scan, among those of the connection.
        id: u64,
    },
}

/// A page, a report of progress, or the end of a scan. A paused scan can be refused without a request.
#[derive(Serialize, Deserialize)]
pub struct PageResponse {
    /// The scan, among those of the connection.
    pub id: u64,
    /// [`Outcome::Rows`] is one page.
    pub outcome: Outcome,
    /// Whether the scan has ended.
    pub is_last: bool,
}
