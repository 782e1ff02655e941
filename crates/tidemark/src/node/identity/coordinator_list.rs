//! Checks a node's `--coordinators` against the deployment's. A coordinator's index in that list is its
//! identifier in Raft and in the oracle. Lists differ in length while coordinators are added.

use std::fmt;

use serde::{Deserialize, Serialize};
use tidemark_protocol::node::CoordinatorList;

/// A node finds further coordinators through the listed ones. With this many, one of them survives two failures.
const MIN_LISTED_COUNT: usize = 3;

/// Which coordinator a data directory belongs to, and how many were listed at its first start.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct CoordinatorPosition {
    pub index: usize,
    pub count: usize,
}

impl fmt::Display for CoordinatorPosition {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "coordinator {} of {}", self.index + 1, self.count)
    }
}

/// Checks the `addresses` of a node that got `list` from `addresses[dialed_index]`. A node may
/// know a coordinator under another name.
pub fn check_addresses(list: &CoordinatorList, addresses: &[String], dialed_index: usize) -> anyhow::Result<()> {
    let is_moved = |(index, address): (usize, &String)| {
        list.addresses.get(index) != Some(address) && list.addresses.contains(address)
    };
    anyhow::ensure!(
        addresses.len() >= list.addresses.len().min(MIN_LISTED_COUNT)
            && dialed_index == list.index
            && !addresses.iter().enumerate().any(is_moved),
        "--coordinators is {} here, but {} on the coordinator at {}; list all coordinators in the same order \
             on every node",
        addresses.join(","),
        list.addresses.join(","),
        addresses[dialed_index]
    );
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_list_may_differ_only_in_the_names_of_the_coordinators_and_in_additions() {
        let split = |text: &str| text.split(',').map(String::from).collect::<Vec<_>>();
        let list = CoordinatorList { addresses: split("a,b,c"), index: 0 };
        let is_accepted = |text, dialed_index| check_addresses(&list, &split(text), dialed_index).is_ok();
        assert!(is_accepted("a,b,c", 0) && is_accepted("x,y,c", 0) && is_accepted("a,b,c,d", 0));
        for (text, dialed_index) in [("a", 0), ("a,c,b", 0), ("a,a,c", 0), ("a,b,c,b", 0), ("y,x,z", 1)] {
            assert!(!is_accepted(text, dialed_index), "{text}");
        }
    }
}
