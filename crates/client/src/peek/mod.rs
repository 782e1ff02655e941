//! The client of [peeks](tidemark_protocol::peek).

mod client;
mod copies;
mod gateway;
mod mailbox;
mod paging;
mod prefetch;
mod replies;
mod requests;
mod splitting;

pub use client::{PeekCall, PeekClient};
pub use gateway::{PeekGateway, ResponseBatch};
pub use paging::PagedScan;
pub use prefetch::Prefetch;
pub use replies::MAX_PREFETCH_PEEK_COUNT;
pub use splitting::concatenate_batches;
