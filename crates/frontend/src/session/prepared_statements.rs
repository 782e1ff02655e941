//! The prepared statements of a session.

use std::sync::Arc;

use tidemark_repr::hash::HashMap;
use tidemark_repr::{Key, SqlError, SqlResult, SqlState};

use super::prepare::Prepared;
use crate::build_limit_error;

/// The largest number of named statements of a session.
const MAX_STATEMENT_COUNT: usize = 10_000;

/// The statements by name. The unnamed statement has the empty name.
#[derive(Default)]
pub struct PreparedStatements {
    unnamed: Option<Arc<Prepared>>,
    /// A [`Key`] holds a short name without an allocation.
    named: HashMap<Key, Arc<Prepared>>,
}

impl PreparedStatements {
    #[inline]
    fn borrow_statement(&self, name: &str) -> Option<&Arc<Prepared>> {
        if name.is_empty() { self.unnamed.as_ref() } else { self.named.get(name.as_bytes()) }
    }

    /// Returns the statement `name`.
    pub fn get_statement(&self, name: &str) -> SqlResult<&Arc<Prepared>> {
        self.borrow_statement(name).ok_or_else(|| {
            SqlError::new(SqlState::INVALID_SQL_STATEMENT_NAME, format!("prepared statement \"{name}\" does not exist"))
        })
    }

    /// Adds a statement. Only the unnamed one can be replaced.
    pub fn insert_statement(&mut self, name: &str, prepared: Arc<Prepared>) -> SqlResult<()> {
        if !name.is_empty() && self.named.contains_key(name.as_bytes()) {
            let message = format!("prepared statement \"{name}\" already exists");
            return Err(SqlError::new(SqlState::DUPLICATE_PREPARED_STATEMENT, message));
        }
        if !name.is_empty() && self.named.len() >= MAX_STATEMENT_COUNT {
            let subject = "the number of prepared statements";
            return Err(build_limit_error(subject, "the limit per session", MAX_STATEMENT_COUNT));
        }
        self.restore_statement(name, Some(prepared));
        Ok(())
    }

    /// Removes the statement `name` if it exists.
    pub fn remove_statement(&mut self, name: &str) {
        self.restore_statement(name, None);
    }

    /// Returns the statement `name`, if it exists.
    pub fn find_statement(&self, name: &str) -> Option<Arc<Prepared>> {
        self.borrow_statement(name).cloned()
    }

    /// Undoes the changes to the statement `name` since [`Self::find_statement`] returned `prepared`.
    pub fn restore_statement(&mut self, name: &str, prepared: Option<Arc<Prepared>>) {
        match prepared {
            _ if name.is_empty() => self.unnamed = prepared,
            Some(prepared) => drop(self.named.insert(Key::from_bytes(name.as_bytes()), prepared)),
            None => drop(self.named.remove(name.as_bytes())),
        }
    }

    /// Removes all named statements.
    pub fn remove_named(&mut self) {
        self.named.clear();
    }
}
