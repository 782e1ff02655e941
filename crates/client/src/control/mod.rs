//! The control plane as seen from a node: metadata, cuts, reports, the oracle and holds.
//!
//! The coordinator leader broadcasts one **feed** that is identical for all nodes, and nodes send
//! **reports** that carry their whole state. Both are idempotent, so a node may change between the
//! leader and a relay at any time, and a lost message is repaired by a later one.

mod addresses;
mod capacity;
mod client;
mod feed;
mod feed_hub;
mod feed_link;
mod oracle;
mod reads;
mod route;

pub use addresses::CoordinatorAddresses;
pub use client::{ControlClient, ControlConfig};
pub use feed_hub::FeedHub;
pub use oracle::OracleClient;
pub use reads::{ReadCoordinator, ReadSnapshot};
