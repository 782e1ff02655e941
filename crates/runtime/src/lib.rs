//! Connections between nodes, and thread priorities. Nothing here knows the content of a message.

mod identity;
mod thread_priority;
mod transport;

pub use identity::{DeploymentIdentity, Superseded};
pub use thread_priority::ThreadPriority;
pub use transport::{
    Connection, DeferredWrites, Frame, Listener, Message, Network, NetworkConfig, NodeCredentials, PROTOCOL_VERSION,
    Receiver, RpcClient, RpcError, RpcPool, Sender, Service, batch_writes, create_crypto_provider, serve_requests,
};
