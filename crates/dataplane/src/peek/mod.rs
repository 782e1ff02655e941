//! Peeks: reads of one partition at one timestamp.

mod client;
mod copies;
mod evaluate;
mod gateway;
mod mailbox;
mod prefetch;
mod requests;
mod server;

pub use client::{PeekCall, PeekClient};
pub use evaluate::Reducer;
pub use prefetch::Prefetch;
pub use server::evaluate_peek;
pub(crate) use server::{read_bounded, serve_connection};
