//! The server of [update streams](tidemark_protocol::stream).

mod catch_up;
mod fanout;
mod predicate_index;
mod range_index;
mod server;
mod snapshot;
mod transformation;
mod transformer;

pub(crate) use catch_up::CatchUpQueue;
pub(crate) use fanout::{Fanout, LiveStream};
pub(crate) use server::serve_connection;
