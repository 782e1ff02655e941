//! The text, CSV and binary formats of `COPY`.

mod dates;
mod decode;
mod encode;
mod records;
#[cfg(test)]
mod tests;

pub use decode::{CopyInput, decode_rows};
pub use encode::CopyEncoder;
use tidemark_repr::{SqlError, SqlResult, SqlState};
use tidemark_sql::plan::{CopyFormat, CopyOptions};

use crate::protocol::Format;

/// The first bytes of the binary format.
const BINARY_SIGNATURE: &[u8] = b"PGCOPY\n\xff\r\n\0";

/// Returns the wire format that a `COPY` announces.
pub fn get_wire_format(options: &CopyOptions) -> Format {
    match options.format {
        CopyFormat::Text | CopyFormat::Csv => Format::Text,
        CopyFormat::Binary => Format::Binary,
    }
}

/// Returns the character encoding that the `ENCODING` option names, by default UTF-8.
pub fn resolve_encoding(options: &CopyOptions) -> SqlResult<&'static encoding_rs::Encoding> {
    let name = options.encoding.as_deref().unwrap_or("utf8");
    // PostgreSQL's WIN1252 is the standard label cp1252.
    let label = match name.to_ascii_lowercase().split_once("win") {
        Some(("", code_page)) if code_page.parse::<u16>().is_ok() => format!("cp{code_page}"),
        _ => name.to_owned(),
    };
    encoding_rs::Encoding::for_label_no_replacement(label.as_bytes())
        .ok_or_else(|| SqlError::unsupported(format_args!("COPY encoding \"{name}\"")))
}

fn build_format_error(message: impl Into<String>) -> SqlError {
    SqlError::new(SqlState::BAD_COPY_FILE_FORMAT, message)
}
