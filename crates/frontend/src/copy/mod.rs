//! The text, CSV and binary formats of `COPY`.

mod boundaries;
mod buffer;
mod charset;
mod dates;
mod decode;
mod encode;
mod object_names;
mod records;
#[cfg(test)]
mod tests;
mod words;

pub use buffer::InputBuffer;
use charset::Charset;
pub use decode::{BlockDecoder, CopyInput};
pub use encode::CopyEncoder;
pub use object_names::{list_decoded_columns, resolve_names};
use tidemark_repr::{SqlError, SqlResult, SqlState};
use tidemark_sql::plan::{CopyFormat, CopyOptions};

use crate::protocol::Format;

/// The first bytes of the binary format.
const BINARY_SIGNATURE: &[u8] = b"PGCOPY\n\xff\r\n\0";

/// U+FEFF in UTF-8, which the decoder removes from the start of the input.
const BYTE_ORDER_MARK: &[u8] = "\u{feff}".as_bytes();

/// Returns the wire format that a `COPY` announces.
pub fn get_wire_format(options: &CopyOptions) -> Format {
    match options.format {
        CopyFormat::Text | CopyFormat::Csv => Format::Text,
        CopyFormat::Binary => Format::Binary,
    }
}

/// Returns the character encoding that the `ENCODING` option names, by default UTF-8.
pub fn resolve_encoding(options: &CopyOptions) -> SqlResult<Charset> {
    Charset::resolve_name(options.encoding.as_deref().unwrap_or("UTF8"))
}

fn build_format_error(message: impl Into<String>) -> SqlError {
    SqlError::new(SqlState::BAD_COPY_FILE_FORMAT, message)
}
