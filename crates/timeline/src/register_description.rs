//! Which replies of the oracle's registers may count toward one majority. No I/O.
//!
//! A superseded coordinator keeps serving its register until it learns of its successor, and a majority
//! that includes it need not intersect one that includes the successor. But the successor recovers its
//! register only after every other coordinator has recorded it. So in a majority whose members agree on
//! each other's incarnations, the others replied before that recovery, which covers their values.

use serde::{Deserialize, Serialize};
use tidemark_repr::Incarnation;

/// What a register says about itself, in its first reply on a connection and after each change.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RegisterDescription {
    /// The register's index in the list of coordinators.
    pub index: usize,
    /// The incarnation of each coordinator as far as the register's process knows, read after the reply's value.
    pub incarnations: Vec<Option<Incarnation>>,
}

impl RegisterDescription {
    /// Returns whether neither register knows another process in place of the other.
    pub fn agrees_with(&self, other: &Self) -> bool {
        [self.index, other.index].into_iter().all(|index| {
            self.incarnations[index].zip(other.incarnations[index]).is_none_or(|(left, right)| left == right)
        })
    }
}
