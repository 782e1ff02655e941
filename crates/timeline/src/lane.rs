//! The two sets of workers on disjoint machines, each of which has one replica of every replicated view.

use serde::{Deserialize, Serialize};

/// One of the two lanes. A cut is published when either has passed it, so one slow machine delays nobody.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Lane {
    /// The lane of the first machine.
    #[default]
    First,
    /// The other lane.
    Second,
}

impl Lane {
    /// Both lanes, in the order of their indexes.
    pub const ALL: [Self; 2] = [Self::First, Self::Second];
}
