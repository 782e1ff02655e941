//! Connections between nodes, and the client of the coordinator.

mod transport;
pub mod write;

pub use transport::{
    Connection, Frame, Listener, Message, Network, NetworkConfig, NodeCredentials, Receiver,
    RpcClient, RpcError, RpcPool, Sender, Service, serve_requests,
};
