//! The control plane as seen from a node: metadata, cuts, reports, the oracle and holds.
//!
//! The coordinator leader broadcasts one **feed** that is identical for all nodes, and nodes send
//! **reports** that carry their whole state. Both are idempotent, so a node may change between the
//! leader and a relay at any time, and a lost message is repaired by a later one.

mod client;
mod cut;
mod feed;
mod feed_hub;
mod feed_link;
mod lineage;
mod messages;
mod metadata;
mod oracle;
mod reads;
mod register_description;

pub use client::{ControlClient, ControlConfig};
pub use cut::{CommitDecision, CommitOutcome, Cut, CutHistory, LogAdvance, LogHead, LogStatus, TransactionId};
pub use feed_hub::FeedHub;
pub use lineage::{Lineage, LostCuts};
pub use messages::{
    ClusterDescription, ControlRequest, ControlResponse, FeedEvent, FeedMessage, FeedRequest, HoldDescription,
    NodeDescription, NodeReport, Registration, Report,
};
pub use metadata::{LogDescriptor, Metadata, MetadataChange, MetadataUpdate, NodeDescriptor, NodeStatus, Role};
pub use oracle::{OracleClient, OracleMessage, OracleReply};
pub use reads::{ReadCoordinator, ReadSnapshot};
pub use register_description::RegisterDescription;
