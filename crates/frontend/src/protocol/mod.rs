//! Version 3 of PostgreSQL's wire protocol: framing, decoding and encoding.
//!
//! Requests borrow from the frame that they arrived in and responses are encoded in place, so a
//! message costs no allocation. Every length is checked before use: no input causes a panic.

mod request;
mod response;
mod socket;

pub use request::{Bind, Frame, Reader, Request, StartupRequest, Target};
pub use response::{AuthenticationStep, CommandTag, Output, RowEncoding, Severity, Signal, TransactionStatus};
pub use socket::{Socket, set_tcp_user_timeout};

use tidemark_repr::{SqlError, SqlState};

/// The encoding of a parameter or a result column.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Format {
    /// The type's text representation.
    Text = 0,
    /// The type's binary representation.
    Binary = 1,
}

/// The formats of a list of values: none (all text), one for all values, or one for each.
#[derive(Clone, Debug, Default)]
pub struct Formats(smallvec::SmallVec<[Format; 16]>);

impl Formats {
    /// Returns the list that gives every value the same `format`.
    pub fn repeat(format: Format) -> Self {
        Self(smallvec::smallvec![format])
    }

    /// Returns the format of the value at `index`.
    pub fn get_format(&self, index: usize) -> Format {
        let format = self.0.get(index).or(self.0.first());
        format.copied().unwrap_or(Format::Text)
    }

    /// Returns whether the list describes any number of values.
    pub fn is_uniform(&self) -> bool {
        self.0.iter().all(|format| *format == self.0[0])
    }

    /// Checks that the list can describe `value_count` values, which the error calls `noun`.
    pub fn check_count(&self, value_count: usize, noun: &str) -> Result<(), SqlError> {
        let format_count = self.0.len();
        if format_count <= 1 || format_count == value_count {
            return Ok(());
        }
        Err(build_violation(format!("bind message has {format_count} formats for {value_count} {noun}")))
    }
}

/// Returns the 08P01 error.
pub fn build_violation(message: impl Into<String>) -> SqlError {
    SqlError::new(SqlState::PROTOCOL_VIOLATION, message)
}
