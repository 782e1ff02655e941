//! The messages between nodes.

pub mod control;
pub mod oracle;
pub mod write;
