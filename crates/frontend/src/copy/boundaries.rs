//! Finds where a prefix of the input can end, so that it decodes to the same records as it does within the whole input.

use tidemark_sql::plan::{CopyFormat, CopyOptions};

use super::BINARY_SIGNATURE;
use crate::protocol::Reader;

/// Returns the position after the last line feed that ends a record of `text`, or 0.
pub fn find_text_boundary(text: &str, options: &CopyOptions) -> usize {
    let (bytes, is_csv) = (text.as_bytes(), options.format == CopyFormat::Csv);
    let (quote, escape) = if is_csv { (options.quote, options.escape) } else { (b'\\', b'\\') };
    let (mut boundary, mut is_quoted, mut escaped_index) = (0, false, None);
    for index in memchr::memchr3_iter(b'\n', quote, escape, bytes) {
        let is_next_special = bytes.get(index + 1).is_some_and(|next| [quote, escape].contains(next));
        match bytes[index] {
            _ if escaped_index == Some(index) => {}
            byte if byte == escape && (!is_csv || (is_quoted && is_next_special)) => escaped_index = Some(index + 1),
            byte if byte == quote => is_quoted = !is_quoted,
            b'\n' if !is_quoted => boundary = index + 1,
            _ => {}
        }
    }
    // Whether `\.` ends the data depends on what follows it. Blank lines can precede a header.
    let content = text[..boundary].trim_ascii_end();
    if content.is_empty() || content.rsplit(['\n', '\r']).next() == Some("\\.") { 0 } else { boundary }
}

/// Returns the position after the last complete tuple of `bytes`, or 0.
pub fn find_binary_boundary(bytes: &[u8], has_header: bool) -> usize {
    let (mut reader, mut boundary) = (Reader::new(bytes), 0);
    if has_header && (reader.read_bytes(BINARY_SIGNATURE.len() + 4).is_err() || reader.read_value().is_err()) {
        return 0;
    }
    while let Ok(field_count) = reader.read_count()
        && field_count != usize::from(u16::MAX)
        && (0..field_count).all(|_| reader.read_value().is_ok())
    {
        boundary = bytes.len() - reader.get_length();
    }
    boundary
}
