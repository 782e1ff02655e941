//! The server of [update streams](tidemark_protocol::stream).

mod admission;
mod catch_up;
mod cursor;
mod fanout;
mod idle_sets;
mod parts;
mod pass;
mod predicate_index;
mod range_index;
mod server;
mod snapshot;
mod transformation;
mod transformer;

pub(crate) use admission::serve_admission;
pub(crate) use catch_up::CatchUpQueue;
pub(crate) use cursor::StreamCursor;
pub(crate) use fanout::Fanout;
pub(crate) use idle_sets::IdleSets;
pub(crate) use server::serve_connection;
pub(crate) use transformation::CHUNK_BYTES;
