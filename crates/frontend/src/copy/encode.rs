//! Converts rows to the output of `COPY TO STDOUT`, one `CopyData` message per row.

use tidemark_repr::limits::check_output_size;
use tidemark_repr::{Column, Datum, RowRef, SqlError, SqlResult, TimeZone, write_text};
use tidemark_sql::plan::{CopyFormat, CopyOptions};

use super::{BINARY_SIGNATURE, BYTE_ORDER_MARK, get_wire_format, resolve_encoding};
use crate::protocol::{Formats, Output, RowEncoding, Signal};

/// The encoder of one `COPY TO STDOUT`.
pub struct CopyEncoder<'a> {
    pub options: &'a CopyOptions,
    pub columns: &'a [Column],
    formats: Formats,
    pub time_zone: TimeZone,
    /// The binary header until it is sent. Clients expect it in the message of the first row.
    pending_header: Vec<u8>,
    field_text: Vec<u8>,
    /// Whether the options never quote or escape a number.
    has_plain_numbers: bool,
}

impl<'a> CopyEncoder<'a> {
    /// Announces the copy and writes the header line.
    pub fn start(
        options: &'a CopyOptions,
        columns: &'a [Column],
        time_zone: TimeZone,
        output: &mut Output,
    ) -> SqlResult<Self> {
        if !resolve_encoding(options)?.is_utf8() {
            return Err(SqlError::unsupported("COPY TO with an encoding other than UTF8"));
        }
        let format = get_wire_format(options);
        let is_in_number = |byte: &u8| b"0123456789-.Na".contains(byte);
        output.write_copy_out_response(format, columns.len());
        let mut encoder = Self {
            options,
            columns,
            formats: Formats::repeat(format),
            time_zone,
            pending_header: Vec::new(),
            field_text: Vec::new(),
            has_plain_numbers: options.force_quote.is_empty()
                && ![options.delimiter, options.quote].iter().chain(options.null.as_bytes().first()).any(is_in_number),
        };
        if options.format == CopyFormat::Binary {
            encoder.pending_header = [BINARY_SIGNATURE, &[0; 8]].concat();
        } else if options.has_header {
            output.write_copy_data(|line| encoder.encode_header_line(line));
        }
        Ok(encoder)
    }

    /// Returns whether the message of the next row also carries the header.
    pub fn has_pending_header(&self) -> bool {
        !self.pending_header.is_empty()
    }

    /// Writes one row.
    pub fn write_row(&mut self, row: &RowRef, output: &mut Output) -> SqlResult<()> {
        output.write_copy_row(|data| match self.options.format {
            CopyFormat::Text | CopyFormat::Csv => self.encode_line(row, data),
            CopyFormat::Binary => {
                data.append(&mut self.pending_header);
                let encoding = RowEncoding { columns: self.columns, formats: &self.formats, time_zone: self.time_zone };
                encoding.encode_tuple(row, data)
            }
        })
    }

    /// Ends the copy.
    pub fn finish(self, output: &mut Output) {
        if self.options.format == CopyFormat::Binary {
            output.write_copy_data(|data| data.extend(self.pending_header.iter().chain(&[0xff; 2])));
        }
        output.write_signal(Signal::CopyDone);
    }

    fn encode_header_line(&self, line: &mut Vec<u8>) {
        for (index, column) in self.columns.iter().enumerate() {
            line.extend((index > 0).then_some(self.options.delimiter));
            self.encode_field(column.name.as_bytes(), false, line);
        }
        line.push(b'\n');
    }

    fn encode_line(&mut self, row: &RowRef, line: &mut Vec<u8>) -> SqlResult<()> {
        let start = line.len();
        for (index, (column, datum)) in self.columns.iter().zip(row).enumerate() {
            line.extend((index > 0).then_some(self.options.delimiter));
            if datum.is_null() {
                line.extend_from_slice(self.options.null.as_bytes());
                continue;
            }
            if self.has_plain_numbers
                && matches!(datum, Datum::Int(_) | Datum::Numeric(_))
                && !column.scalar_type.is_oid()
            {
                write_text(datum, column.scalar_type, self.time_zone, line)?;
                continue;
            }
            self.field_text.clear();
            write_text(datum, column.scalar_type, self.time_zone, &mut self.field_text)?;
            self.encode_field(&self.field_text, self.options.force_quote.contains(&index), line);
            check_output_size(line.len() - start, row)?;
        }
        line.push(b'\n');
        Ok(())
    }

    fn encode_field(&self, text: &[u8], is_quote_forced: bool, line: &mut Vec<u8>) {
        let CopyOptions { delimiter, quote, escape, .. } = *self.options;
        // At the start of the output, a bare U+FEFF would be removed when the output is loaded.
        let starts_with_mark = text.starts_with(BYTE_ORDER_MARK);
        if self.options.format == CopyFormat::Text {
            line.extend(starts_with_mark.then_some(b'\\'));
            return escape_text(text, delimiter, line);
        }
        let is_special = |byte: &u8| [delimiter, quote, b'\n', b'\r'].contains(byte);
        let is_marker = starts_with_mark || text == self.options.null.as_bytes() || text == b"\\.";
        if !is_quote_forced && !is_marker && !text.iter().any(is_special) {
            return line.extend_from_slice(text);
        }
        line.push(quote);
        for &byte in text {
            line.extend((byte == quote || byte == escape).then_some(escape));
            line.push(byte);
        }
        line.push(quote);
    }
}

fn escape_text(text: &[u8], delimiter: u8, line: &mut Vec<u8>) {
    let is_special = |byte: u8| byte == delimiter || matches!(byte, 8..=13 | b'\\');
    if !text.iter().copied().any(is_special) {
        return line.extend_from_slice(text);
    }
    for &byte in text {
        match byte {
            8..=13 => line.extend([b'\\', b"btnvfr"[usize::from(byte - 8)]]),
            _ if is_special(byte) => line.extend([b'\\', byte]),
            _ => line.push(byte),
        }
    }
}
