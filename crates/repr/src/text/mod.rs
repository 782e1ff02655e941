//! PostgreSQL's text format. Parsing the output of a value returns that value.

mod input;
mod output;

pub use input::{apply_modifier, check_integer, decode_hex, decode_utf8, parse_text, report_integer_overflow};
pub use output::{encode_hex, to_text, try_to_text, write_text};

use crate::{SqlError, SqlState};

pub(crate) fn report_invalid_syntax(type_name: impl std::fmt::Display, text: &str) -> SqlError {
    SqlError::new(
        SqlState::INVALID_TEXT_REPRESENTATION,
        format!("invalid input syntax for type {type_name}: \"{text}\""),
    )
}
