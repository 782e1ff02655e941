//! The recent calls of `pg_terminate_backend`.
//!
//! Behind a transaction pool, the writes of a client that has stored a process identifier can run in any session, also long after
//! the named one has ended. Each of their commits checks this list.

use std::collections::{BTreeMap, VecDeque};

use serde::{Deserialize, Serialize};
use tidemark_repr::Timestamp;

use crate::RoleIdentity;

const MAX_TERMINATION_COUNT: usize = 4096;

/// One call of `pg_terminate_backend`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Termination {
    /// Its argument.
    pub process_id: i32,
    /// The object identifier of the only role that the caller may signal, unless the caller is a superuser.
    pub role_oid: Option<u32>,
}

/// The latest terminations. They have timestamps, because a client can outlive a restore, which restarts the metadata versions.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Terminations {
    /// Each with the timestamp of the cut that recorded it, oldest first.
    entries: VecDeque<(Timestamp, Termination)>,
    /// For each [`Termination::role_oid`], the timestamp of its last entry that was evicted.
    evictions: Vec<(Option<u32>, Timestamp)>,
}

impl Terminations {
    pub(crate) fn insert(&mut self, termination: &Termination, timestamp: Timestamp) {
        self.entries.retain(|(_, other)| other != termination);
        self.entries.push_back((timestamp, termination.clone()));
        if self.entries.len() > MAX_TERMINATION_COUNT {
            self.evict_entry();
        }
    }

    /// Evicts the oldest entry of the role with the most, so that its calls do not end the clients of the others.
    fn evict_entry(&mut self) {
        let mut roles = BTreeMap::new();
        for (index, (_, termination)) in self.entries.iter().enumerate() {
            roles.entry(termination.role_oid).or_insert((0, index)).0 += 1;
        }
        let (_, index) = roles.into_values().max().expect("the list is full");
        let (timestamp, Termination { mut role_oid, .. }) =
            self.entries.remove(index).expect("the index is in the list");
        let is_listed = self.evictions.iter().any(|(other, _)| *other == role_oid);
        if !is_listed && self.evictions.len() >= MAX_TERMINATION_COUNT {
            role_oid = None;
        }
        match self.evictions.iter_mut().find(|(other, _)| *other == role_oid) {
            Some((_, evicted_at)) => *evicted_at = timestamp.max(*evicted_at),
            None => self.evictions.push((role_oid, timestamp)),
        }
    }

    /// Returns false only if none of `process_ids` was terminated for `user` after `start_timestamp`.
    pub fn may_contain(&self, process_ids: &[i32], user: &RoleIdentity, start_timestamp: Timestamp) -> bool {
        let applies_to_user = |role_oid: &Option<u32>| role_oid.is_none_or(|oid| oid == user.oid);
        let mut later_entries = self.entries.iter().rev().take_while(|(timestamp, _)| *timestamp > start_timestamp);
        self.evictions.iter().any(|(role_oid, timestamp)| *timestamp > start_timestamp && applies_to_user(role_oid))
            || later_entries.any(|(_, Termination { process_id, role_oid })| {
                process_ids.contains(process_id) && applies_to_user(role_oid)
            })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_termination_applies_to_earlier_identifiers_of_its_role_also_after_its_eviction() {
        let (mut terminations, user) = (Terminations::default(), RoleIdentity::new_superuser());
        terminations.insert(&Termination { process_id: 1, role_oid: Some(user.oid) }, 10);
        terminations.insert(&Termination { process_id: 2, role_oid: Some(user.oid + 1) }, 11);
        assert!(terminations.may_contain(&[3, 1], &user, 9));
        assert!(!terminations.may_contain(&[1], &user, 10));
        assert!(!terminations.may_contain(&[2, 3], &user, 9));
        for process_id in (100..).take(MAX_TERMINATION_COUNT - 1) {
            terminations.insert(&Termination { process_id, role_oid: None }, 12);
        }
        assert_eq!(terminations.entries.len(), MAX_TERMINATION_COUNT);
        assert!(terminations.may_contain(&[100], &user, 11));
        assert!(!terminations.may_contain(&[100], &user, 12));
    }

    #[test]
    fn the_calls_of_one_role_end_no_client_of_another() {
        let (mut terminations, user) = (Terminations::default(), RoleIdentity::new_superuser());
        terminations.insert(&Termination { process_id: 1, role_oid: None }, 10);
        for process_id in (100..).take(MAX_TERMINATION_COUNT + 10) {
            terminations.insert(&Termination { process_id, role_oid: Some(user.oid + 1) }, 11);
        }
        assert!(terminations.may_contain(&[1], &user, 9));
        assert!(!terminations.may_contain(&[2, 100], &user, 9));
    }
}
