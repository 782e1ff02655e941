//! The recent calls of `pg_terminate_backend`.
//!
//! Behind a transaction pool, the writes of a client that has stored a process identifier can run in any session, also long after
//! the named one has ended. Each of their commits checks this list.

use std::collections::VecDeque;

use serde::{Deserialize, Serialize};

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

/// The latest terminations.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Terminations {
    /// Each with the metadata version that recorded it, oldest first.
    entries: VecDeque<(u64, Termination)>,
    /// The version of the last entry that was evicted.
    evicted_version: u64,
}

impl Terminations {
    pub(crate) fn insert(&mut self, termination: &Termination, version: u64) {
        self.entries.retain(|(_, other)| other != termination);
        if self.entries.len() == MAX_TERMINATION_COUNT
            && let Some((evicted_version, _)) = self.entries.pop_front()
        {
            self.evicted_version = evicted_version;
        }
        self.entries.push_back((version, termination.clone()));
    }

    /// Returns false only if none of `process_ids` was terminated for `user` after the metadata version `start_version`.
    pub fn may_contain(&self, process_ids: &[i32], user: &RoleIdentity, start_version: u64) -> bool {
        let mut later_entries = self.entries.iter().rev().take_while(|(version, _)| *version > start_version);
        self.evicted_version > start_version
            || later_entries.any(|(_, Termination { process_id, role_oid })| {
                process_ids.contains(process_id) && role_oid.is_none_or(|oid| oid == user.oid)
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
        assert!(terminations.may_contain(&[1], &user, 9));
        assert!(!terminations.may_contain(&[1], &user, 10));
    }
}
