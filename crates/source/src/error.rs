//! The two ways in which a source fails.

use tidemark_repr::{SqlError, SqlState};

/// Why a source cannot continue.
#[derive(Debug)]
pub enum SourceError {
    /// The source starts again from its stored offset.
    Transient(SqlError),
    /// The source stops until `ALTER SOURCE`. The hint names the remedy.
    Fatal(SqlError),
}

pub type SourceResult<T> = Result<T, SourceError>;

impl SourceError {
    pub fn new_fatal(message: impl Into<String>, remedy: impl Into<String>) -> Self {
        Self::Fatal(SqlError::new(SqlState::OBJECT_NOT_IN_PREREQUISITE_STATE, message).with_hint(remedy))
    }

    /// Returns the text for `tidemark.sources`.
    pub fn format_text(&self) -> String {
        let (Self::Transient(error) | Self::Fatal(error)) = self;
        error.hint.as_ref().map_or_else(|| error.message.clone(), |hint| format!("{}. {hint}", error.message))
    }
}

impl From<SqlError> for SourceError {
    fn from(error: SqlError) -> Self {
        Self::Transient(error)
    }
}

impl From<SourceError> for SqlError {
    fn from((SourceError::Transient(error) | SourceError::Fatal(error)): SourceError) -> Self {
        error
    }
}
