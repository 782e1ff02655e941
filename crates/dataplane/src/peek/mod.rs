//! The evaluation and the server of [peeks](tidemark_protocol::peek).

mod evaluate;
mod memory;
mod paging;
mod server;

pub use evaluate::Reducer;
pub(crate) use memory::ScanSlots;
pub(crate) use paging::serve_paged_peeks;
pub use server::evaluate_peek;
pub(crate) use server::{read_bounded, serve_connection, wait_with_reports};
