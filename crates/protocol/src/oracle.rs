//! The messages between nodes and the oracle's registers.

use serde::{Deserialize, Serialize};
use tidemark_timeline::{OracleValue, RegisterDescription};

/// A request to raise a register to `value`, or the reply with its content.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct OracleMessage {
    /// The round of the request.
    pub round: u64,
    /// The value.
    pub value: OracleValue,
}

/// A request to a register.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct OracleRequest {
    /// The round and the value.
    pub message: OracleMessage,
    /// The greatest committed number of coordinators that the sender knows.
    pub register_count: usize,
    /// The last epoch in which the sender has released a cut as the coordinator leader.
    pub leader_epoch: Option<u64>,
}

/// A register's reply. The description is omitted while it stays the same.
pub type OracleReply = (OracleMessage, Option<RegisterDescription>);
