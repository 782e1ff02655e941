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

/// A request to a register. A coordinator adds the last epoch in which it has released a cut.
pub type OracleRequest = (OracleMessage, Option<u64>);

/// A register's reply. The description is omitted while it stays the same.
pub type OracleReply = (OracleMessage, Option<RegisterDescription>);
