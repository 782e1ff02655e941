//! The ways in which a source fails.

use tidemark_repr::{SqlError, SqlState};

pub const VALUE_REMEDY: &str =
    "Change the value upstream, or exclude its row from the publication. Then run ALTER SOURCE ... REFRESH.";

/// Why a source cannot continue.
#[derive(Debug)]
pub enum SourceError {
    /// The source starts again from its stored offset.
    Transient(SqlError),
    /// The source stops until `ALTER SOURCE`. The hint names the remedy.
    Fatal(SqlError),
    /// Like `Fatal`, and another deployment has taken over the slot, which this one must no longer drop.
    Superseded(SqlError),
}

pub type SourceResult<T> = Result<T, SourceError>;

impl SourceError {
    pub fn new_fatal(message: impl Into<String>, remedy: impl Into<String>) -> Self {
        Self::Fatal(SqlError::new(SqlState::OBJECT_NOT_IN_PREREQUISITE_STATE, message).with_hint(remedy))
    }

    /// Makes the error fatal if a value or a limit has caused it, because every attempt would then fail at the same position.
    pub fn stop_if_repeatable(self) -> Self {
        match self {
            Self::Transient(error) if matches!(&error.state.0[..2], b"22" | b"54") => {
                let remedy = error.hint.clone().unwrap_or_else(|| VALUE_REMEDY.into());
                Self::Fatal(error.with_hint(remedy))
            }
            error => error,
        }
    }

    /// Returns the text for `tidemark.sources`.
    pub fn format_text(&self) -> String {
        let (Self::Transient(error) | Self::Fatal(error) | Self::Superseded(error)) = self;
        error.hint.as_ref().map_or_else(|| error.message.clone(), |hint| format!("{}. {hint}", error.message))
    }
}

impl From<SqlError> for SourceError {
    fn from(error: SqlError) -> Self {
        Self::Transient(error)
    }
}

impl From<SourceError> for SqlError {
    fn from(
        (SourceError::Transient(error) | SourceError::Fatal(error) | SourceError::Superseded(error)): SourceError,
    ) -> Self {
        error
    }
}
