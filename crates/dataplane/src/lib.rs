//! Peeks and update streams: both ends of each protocol.
//!
//! A worker registers its partitions with a [`PartitionHost`]. Other nodes read them at one timestamp
//! with a [`PeekClient`], follow their changes with a [`StreamClient`], and keep copies of the popular
//! ones in a [`PartitionCache`].
//!
//! # Invariant
//!
//! Safety is checked where the data is. A host answers only from a time that its store can read, so
//! every replica gives the same answer or none. Clients are therefore free to choose, retry and switch
//! replicas on stale metadata and on timeouts; a bad choice costs time and nothing else.

mod cache;
mod cluster;
mod host;
mod introspection;
mod link;
mod peek;
mod stream;

pub use cache::{CacheConfig, PartitionCache};
pub use cluster::{ClusterView, Fallbacks};
pub use host::{HostConfig, HostedPartition, PartitionHost};
pub use introspection::IntrospectionClient;
pub use peek::{PeekCall, PeekClient, Prefetch, Reducer, evaluate_peek};
pub use stream::{SourceUpdate, StreamAdvance, StreamClient, StreamError, StreamOptions, UpdateStream};
