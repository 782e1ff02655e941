//! The nodes whose disks prove which cuts have been published. The coordinator's module `witnesses` has the protocol.

use serde::{Deserialize, Serialize};
use tidemark_repr::Timestamp;

/// The witnesses, by name, because a node reports before it registers. This is an on-disk format.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct WitnessSet {
    /// The sorted names. It is empty until the first ingest worker has registered.
    pub members: Vec<String>,
    /// During a change, the members before it, of which a majority is needed too. A reset leaves an empty list.
    pub previous: Option<Vec<String>>,
    /// The timestamp of the cut that chose `members`, or zero.
    pub changed_at: Timestamp,
}

impl WitnessSet {
    /// Lists the groups of which a publication needs a majority each.
    pub fn list_groups(&self) -> impl Iterator<Item = &[String]> {
        std::iter::once(&self.members).chain(&self.previous).map(Vec::as_slice).filter(|group| !group.is_empty())
    }

    /// Returns whether the node `name` is in any group.
    pub fn contains_node(&self, name: &str) -> bool {
        self.list_groups().flatten().any(|member| member == name)
    }

    /// Returns whether `name` joins a set that has no predecessor, so that it counts even with an empty disk.
    pub fn is_initial_member(&self, name: &str) -> bool {
        self.previous.as_ref().is_some_and(Vec::is_empty) && self.contains_node(name)
    }
}
