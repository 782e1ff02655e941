//! The messages between nodes, except Raft's, which are generic over `openraft` and belong to `tidemark-consensus`.
//!
//! They are encoded by position, so the order of fields and variants is part of the protocol. `tests/golden` has the
//! bytes of each message under the current [`PROTOCOL_VERSION`](tidemark_runtime::PROTOCOL_VERSION). Once that version
//! is released, a change to any of them needs a new one, and a new field needs
//! [`AddedIn`](tidemark_runtime::AddedIn).

#![cfg_attr(not(test), warn(clippy::disallowed_methods, clippy::disallowed_types))]

pub mod backpressure;
pub mod control;
pub mod coordinator;
pub mod feed_frame;
pub mod history;
pub mod load;
pub mod memory_grant;
pub mod node;
pub mod operation;
pub mod oracle;
pub mod paging;
pub mod peek;
pub mod replica;
pub mod sessions;
pub mod stream;
pub mod write;
