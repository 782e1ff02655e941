//! Connections between nodes, and the client of the coordinator.
