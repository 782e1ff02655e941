//! Converts the input of `COPY FROM STDIN` to rows.
//!
//! Every error names the line, the column where there is one, and the cause.
//!
//! Large text and CSV input is decoded in parts, on several threads. A part starts after a line feed, which
//! may be inside a quoted value. The parts are therefore used only if each ends exactly where the next
//! starts, and none has an error. Otherwise one thread decodes the whole input, and reports the error.

use std::borrow::Cow;

use tidemark_protocol::write::{DELETE, UPSERT};
use tidemark_repr::memory::{MemoryClass, MemoryReservation, run_within_memory};
use tidemark_repr::panic_scope::contain_panics;
use tidemark_repr::work::{charge_rows, inherit_interrupt};
use tidemark_repr::{
    Arena, Column, Datum, Diff, RowBatch, RowBatchBuilder, RowPacker, ScalarType, SqlError, SqlResult, SqlState,
    TimeZone, parse_binary, parse_text,
};
use tidemark_runtime::pool;
use tidemark_sql::plan::{CopyFormat, CopyOptions};

use super::boundaries::{find_binary_boundary, find_text_boundary};
use super::dates::DateOrder;
use super::records::{Field, RecordReader};
use super::words::parse_plain_integer;
use super::{BINARY_SIGNATURE, build_format_error, resolve_encoding};
use crate::protocol::Reader;

const MIN_PART_BYTES: usize = 1 << 20;
const MAX_PART_COUNT: usize = 4;
/// The most input that may wait for the end of a record.
const MAX_PENDING_BYTES: usize = 256 << 20;

/// The layout of the input.
pub struct CopyInput<'a> {
    /// The table, for error messages.
    pub table_name: &'a str,
    /// The column of each field.
    pub columns: Vec<&'a Column>,
    /// For `WITH (CHANGES)`, whether each of `columns` is part of the key.
    pub key_flags: Option<Vec<bool>>,
    /// The format.
    pub options: &'a CopyOptions,
    /// The zone of `timestamptz` text without an offset.
    pub time_zone: TimeZone,
}

/// Decodes an input that arrives in blocks, which may end anywhere.
pub struct BlockDecoder<'a> {
    decoder: Decoder<'a>,
    /// The input after the last complete line or binary tuple. It starts with the line feed of that line, so that its next
    /// character is not taken for a byte order mark.
    pending_bytes: Vec<u8>,
    has_decoded_line: bool,
    /// The complete lines after the last complete record.
    pending_text: String,
    memory: MemoryReservation,
}

impl<'a> BlockDecoder<'a> {
    /// Starts at the beginning of the input.
    pub fn new(input: &'a CopyInput<'a>) -> Self {
        Self {
            decoder: Decoder::new(input, 0),
            pending_bytes: Vec::new(),
            has_decoded_line: false,
            pending_text: String::new(),
            memory: MemoryReservation::default(),
        }
    }

    /// Returns one entry per record that `block` completes, in input order, with a datum for each column.
    /// The diff is [`DELETE`] for a `D` record, whose non-key columns are NULL, and otherwise [`UPSERT`].
    pub fn decode_block(&mut self, block: &[u8], is_last: bool) -> SqlResult<RowBatch> {
        let pending_bytes = std::mem::take(&mut self.pending_bytes);
        let bytes =
            if pending_bytes.is_empty() { Cow::Borrowed(block) } else { [&pending_bytes, block].concat().into() };
        let capacity_bytes = bytes.len() + self.pending_text.len();
        (self.decoder.rows, self.decoder.covered_bytes) = (RowBatchBuilder::with_capacity(block.len()), capacity_bytes);
        let result = match self.decoder.input.options.format {
            _ if capacity_bytes - block.len() > MAX_PENDING_BYTES => {
                let message =
                    format!("a record, or an input in UTF-16 or without line feeds, exceeds {MAX_PENDING_BYTES} bytes");
                Err(SqlError::new(SqlState::PROGRAM_LIMIT_EXCEEDED, message).with_hint("Check for an unmatched quote."))
            }
            CopyFormat::Text | CopyFormat::Csv => self.decode_lines(&bytes, is_last),
            CopyFormat::Binary => self.decode_tuples(&bytes, is_last),
        };
        let decoder = &mut self.decoder;
        result.map_err(|error| decoder.add_location(error))?;
        self.memory.resize(3 * (self.pending_bytes.len() + self.pending_text.len()))?;
        if let Some((line_number, column, error)) = decoder.date_order.find_ambiguity().filter(|_| is_last) {
            (decoder.line_number, decoder.column) = (line_number, Some(column));
            return Err(decoder.add_location(error));
        }
        Ok(decoder.rows.finish())
    }

    fn decode_lines(&mut self, bytes: &[u8], is_last: bool) -> SqlResult<()> {
        let (decoder, skipped_count) = (&mut self.decoder, usize::from(self.has_decoded_line));
        let charset = resolve_encoding(decoder.input.options)?;
        let line_feed = memchr::memrchr(b'\n', bytes).filter(|_| !charset.is_utf16(bytes));
        if !is_last {
            self.pending_bytes = bytes[line_feed.unwrap_or(0)..].to_vec();
        }
        let Some(lines) = (if is_last { Some(bytes) } else { line_feed.map(|index| &bytes[..=index]) }) else {
            return Ok(());
        };
        let decoded = charset.decode_text(lines).map_err(|error| {
            let line_count = count_lines(&self.pending_text) + error.preceding_line_count - skipped_count as u64;
            decoder.line_number = decoder.preceding_line_count + line_count + 1;
            error.cause
        })?;
        self.has_decoded_line = true;
        let mut text = Cow::from(std::mem::take(&mut self.pending_text));
        text += &decoded[skipped_count..];
        if is_last {
            return decoder.decode_delimited(&text);
        }
        let (records, rest) = text.split_at(find_text_boundary(&text, decoder.input.options));
        self.pending_text = rest.to_owned();
        if !records.is_empty() {
            decoder.decode_delimited(records)?;
            decoder.preceding_line_count += count_lines(records);
        }
        Ok(())
    }

    fn decode_tuples(&mut self, bytes: &[u8], is_last: bool) -> SqlResult<()> {
        let end = if is_last { bytes.len() } else { find_binary_boundary(bytes, self.decoder.line_number == 1) };
        self.pending_bytes = bytes[end..].to_vec();
        if end > 0 || is_last { self.decoder.decode_binary(&bytes[..end]) } else { Ok(()) }
    }
}

fn count_lines(text: &str) -> u64 {
    memchr::memchr_iter(b'\n', text.as_bytes()).count() as u64
}

fn create_reader<'a>(text: &'a str, start: usize, is_first: bool, options: &'a CopyOptions) -> RecordReader<'a> {
    if is_first { RecordReader::new(text, options) } else { RecordReader::new_after_line(text, start, options) }
}

/// Returns the rows and the date order of the parts of `text`, about `part_count` of them, or `None` if those are not the
/// result of decoding it as a whole. `is_first` says whether `text` starts the input.
pub(super) fn decode_parts(
    input: &CopyInput<'_>,
    text: &str,
    is_first: bool,
    part_count: usize,
) -> Option<Vec<(RowBatch, Option<bool>)>> {
    let find_line_start = |position| Some(position + memchr::memchr(b'\n', &text.as_bytes()[position..])? + 1);
    let line_starts = (1..part_count).filter_map(|index| find_line_start(text.len() / part_count * index));
    let bounds: Vec<usize> = [0].into_iter().chain(line_starts).chain([text.len()]).collect();
    let decode_part = |start: usize, end: usize| {
        let is_first = is_first && start == 0;
        let mut reader = create_reader(text, start, is_first, input.options);
        let mut decoder = Decoder::new(input, end - start);
        decoder.decode_records(&mut reader, end, is_first && input.options.has_header).ok()?;
        let is_aligned = reader.get_position() == end || end == text.len();
        // A first part without rows may have left the header to the second.
        let is_valid = is_aligned && !decoder.rows.is_empty() && decoder.date_order.find_ambiguity().is_none();
        is_valid.then(|| (decoder.rows.finish(), decoder.date_order.is_day_first))
    };
    let create_job = |part: &[usize]| {
        let (start, end) = (part[0], part[1]);
        inherit_interrupt(move || {
            contain_panics(|| run_within_memory(MemoryClass::Serving, || decode_part(start, end)).ok()?)
        })
    };
    let results = pool::run_in_parallel(bounds.windows(2).map(create_job).collect());
    results.into_iter().map(|result| result.ok()??).collect()
}

/// One field of any format.
#[derive(Clone, Copy)]
enum Value<'a> {
    Null,
    Text(&'a str),
    Binary(&'a [u8]),
}

struct Decoder<'a> {
    input: &'a CopyInput<'a>,
    line_number: u64,
    /// The lines of the earlier blocks.
    preceding_line_count: u64,
    /// The column being decoded.
    column: Option<&'a Column>,
    date_order: DateOrder<'a>,
    arena: Arena,
    packer: RowPacker,
    rows: RowBatchBuilder,
    /// The size of `rows` that the reservation for the input covers.
    covered_bytes: usize,
    /// Covers the rest of `rows`.
    memory: MemoryReservation,
}

impl<'a> Decoder<'a> {
    fn new(input: &'a CopyInput<'a>, capacity_bytes: usize) -> Self {
        Self {
            input,
            line_number: 1,
            preceding_line_count: 0,
            column: None,
            date_order: DateOrder::new(input.options.is_day_first),
            arena: Arena::new(),
            packer: RowPacker::new(),
            rows: RowBatchBuilder::with_capacity(capacity_bytes),
            covered_bytes: capacity_bytes,
            memory: MemoryReservation::default(),
        }
    }

    /// Returns the number of fields before the first column.
    fn count_leading_fields(&self) -> usize {
        usize::from(self.input.key_flags.is_some())
    }

    fn decode_delimited(&mut self, text: &str) -> SqlResult<()> {
        let (options, is_first) = (self.input.options, self.preceding_line_count == 0);
        if options.has_header && is_first {
            self.check_header_is_complete(text)?;
        }
        let part_count = MAX_PART_COUNT.min(text.len() / MIN_PART_BYTES);
        if part_count > 1
            && let Some(parts) = decode_parts(self.input, text, is_first, part_count)
        {
            for (rows, is_day_first) in parts {
                self.rows.push_batch(&rows);
                self.date_order.is_day_first = self.date_order.is_day_first.or(is_day_first);
            }
            return Ok(());
        }
        self.decode_records(&mut create_reader(text, 0, is_first, options), text.len(), options.has_header && is_first)
    }

    /// Fails if `text` has no header, or ends inside it. A UTF-16 file without a byte order mark arrives so from psql, and
    /// would load no row.
    fn check_header_is_complete(&self, text: &str) -> SqlResult<()> {
        let mut fields = Vec::new();
        let message = match RecordReader::new(text, self.input.options).read_record(&mut fields) {
            Ok(false) => "HEADER is set, but the input is empty",
            Ok(true) if !text.contains(['\n', '\r']) && !self.has_all_header_fields(&fields) => {
                "HEADER is set, but the input ends inside the header"
            }
            // `decode_records` reports an error with its column.
            _ => return Ok(()),
        };
        Err(build_format_error(message).with_hint(
            "Check that the file is complete. If it is UTF-16, convert it to UTF-8: psql's \\copy truncates each line at its first zero byte.",
        ))
    }

    /// Returns whether `fields` has a name for each column. A single name must match, because any prefix is one field too.
    fn has_all_header_fields(&self, fields: &[Field<'_>]) -> bool {
        let (names, expected) = self.list_header_names(fields);
        names == expected || names.len() == expected.len() && matches!(&names[..], [_, .., last] if !last.is_empty())
    }

    /// Decodes the records of `reader` that start before the byte position `end`.
    fn decode_records(&mut self, reader: &mut RecordReader<'_>, end: usize, has_header: bool) -> SqlResult<()> {
        let mut expects_header = has_header;
        let options = self.input.options;
        let mut fields = Vec::new();
        let leading_count = self.count_leading_fields();
        let key_flags = self.input.key_flags.as_deref().unwrap_or_default();
        let key_indexes = Vec::from_iter((0..key_flags.len()).filter(|&index| key_flags[index]));
        while reader.get_position() < end {
            self.line_number = self.preceding_line_count + reader.get_line_number();
            // A blank line cannot be a record of several fields.
            let is_skipped = leading_count + self.input.columns.len() > 1 && reader.is_at_blank_line();
            let has_no_fields = self.input.columns.is_empty() && reader.is_at_empty_line();
            let has_record = reader.read_record(&mut fields).inspect_err(|_| {
                let index = fields.len().checked_sub(leading_count);
                self.column = index.and_then(|index| self.input.columns.get(index).copied());
            })?;
            charge_rows(fields.len());
            if !has_record {
                return Ok(());
            }
            if is_skipped {
                continue;
            }
            let is_header = expects_header && self.is_header(&fields);
            expects_header = false;
            if is_header {
                self.check_header(&fields).map_err(|error| self.add_delimiter_hint(error, &fields))?;
                continue;
            }
            if has_no_fields && leading_count == 0 {
                fields.clear();
            }
            let has_only_key = fields.len() == leading_count + key_indexes.len();
            let values = fields.iter().enumerate().map(|(index, field)| {
                let index = index.wrapping_sub(leading_count);
                convert_field(field, *key_indexes.get(index).filter(|_| has_only_key).unwrap_or(&index), options)
            });
            self.push_record(values).map_err(|error| self.add_layout_hint(error, &fields))?;
        }
        Ok(())
    }

    /// Returns whether `fields`, the first record that is not blank, is the header. PostgreSQL takes even a blank
    /// first line as the header, so a later line is a row unless it consists of the column names.
    fn is_header(&self, fields: &[Field<'_>]) -> bool {
        let (names, expected) = self.list_header_names(fields);
        self.line_number == 1 || self.input.options.must_match_header || is_permutation(&names, &expected)
    }

    /// Returns the names in the header `fields` and the expected ones, without case and surrounding spaces.
    fn list_header_names(&self, fields: &[Field<'_>]) -> (Vec<String>, Vec<String>) {
        let names = fields.iter().skip(self.count_leading_fields()).map(|field| field.text.trim().to_lowercase());
        let expected = self.input.columns.iter().map(|column| column.name.trim().to_lowercase());
        (names.collect(), expected.collect())
    }

    /// Even without `MATCH`, the right names in another order are an error, because the values would load into the
    /// wrong columns.
    fn check_header(&self, fields: &[Field<'_>]) -> SqlResult<()> {
        let (names, expected) = self.list_header_names(fields);
        if names == expected || !(is_permutation(&names, &expected) || self.input.options.must_match_header) {
            return Ok(());
        }
        let error = build_format_error(format!("header has the columns {names:?}, expected {expected:?}"));
        Err(error.with_hint("List the file's columns in its order: COPY table (column, ...) FROM."))
    }

    fn decode_binary(&mut self, bytes: &[u8]) -> SqlResult<()> {
        let report_truncation = |_| build_format_error("binary data ends inside a field");
        let mut reader = Reader::new(bytes);
        if self.line_number == 1 {
            let body = bytes.strip_prefix(BINARY_SIGNATURE);
            reader = Reader::new(body.ok_or_else(|| build_format_error("binary signature not recognized"))?);
            let flags = reader.read_i32().map_err(report_truncation)?;
            if flags >> 16 != 0 {
                return Err(build_format_error(format!("unrecognized critical header flags {flags:#x}")));
            }
            // The header extension has the layout of a value.
            reader.read_value().map_err(report_truncation)?;
        }
        let mut values = Vec::new();
        while !reader.is_empty() {
            let field_count = reader.read_count().map_err(report_truncation)?;
            if field_count == usize::from(u16::MAX) {
                break;
            }
            for _ in 0..field_count {
                let value = reader.read_value().map_err(report_truncation)?;
                values.push(value.map_or(Value::Null, Value::Binary));
            }
            charge_rows(field_count);
            self.push_record(values.drain(..))?;
            self.line_number += 1;
        }
        match reader.is_empty() {
            true => Ok(()),
            false => Err(build_format_error("data follows the binary trailer")),
        }
    }

    fn push_record<'b>(&mut self, mut values: impl ExactSizeIterator<Item = Value<'b>>) -> SqlResult<()> {
        let input = self.input;
        let (diff, key_flags) = match &input.key_flags {
            Some(key_flags) => (parse_operation(values.next())?, key_flags.as_slice()),
            None => (UPSERT, &[][..]),
        };
        // A delete lists either all columns or only those of the key.
        let has_only_key = diff == DELETE && values.len() == key_flags.iter().filter(|&&flag| flag).count();
        if !has_only_key {
            self.check_field_count(values.len())?;
        }
        self.packer.clear();
        for (index, &column) in input.columns.iter().enumerate() {
            let is_ignored = diff == DELETE && !key_flags[index];
            let value = if is_ignored && has_only_key { None } else { values.next() };
            self.column = Some(column);
            if is_ignored {
                self.packer.push(Datum::Null);
                continue;
            }
            if let (Some(Value::Text(text)), ScalarType::Int4 | ScalarType::Int8) = (value, column.scalar_type)
                && let Some(integer) = parse_plain_integer(text)
                && (matches!(column.scalar_type, ScalarType::Int8) || i32::try_from(integer).is_ok())
            {
                self.packer.push(Datum::Int(integer));
                continue;
            }
            self.packer.push(match value {
                Some(Value::Text(text)) if matches!(column.scalar_type, ScalarType::Text) => Datum::Text(text),
                Some(Value::Text(text)) => {
                    let text = match self.date_order.normalize(text, column, self.line_number)? {
                        Cow::Borrowed(text) => text,
                        Cow::Owned(text) => self.arena.store_text(&text),
                    };
                    parse_text(text, column.scalar_type, input.time_zone, &self.arena)?
                }
                Some(Value::Binary(bytes)) => parse_binary(bytes, column.scalar_type, &self.arena)?,
                _ if column.nullable => Datum::Null,
                _ => {
                    return Err(SqlError::new(SqlState::NOT_NULL_VIOLATION, "null value violates not-null constraint"));
                }
            });
            self.packer.check_size()?;
        }
        self.column = None;
        self.rows.push(self.packer.as_row(), diff);
        self.arena.reset();
        self.memory.grow_to(self.rows.get_byte_size().saturating_sub(self.covered_bytes))
    }

    fn check_field_count(&mut self, field_count: usize) -> SqlResult<()> {
        let expected_count = self.input.columns.len();
        if field_count == expected_count {
            return Ok(());
        }
        self.column = self.input.columns.get(field_count).copied();
        let cause = match self.column {
            Some(_) => "missing data",
            None => "extra data after last expected column",
        };
        Err(build_format_error(format!("{cause}: found {field_count} fields, expected {expected_count}")))
    }

    /// Suggests the option that would explain why the record of `fields` failed.
    fn add_layout_hint(&self, error: SqlError, fields: &[Field<'_>]) -> SqlError {
        let is_column_name = |field: &Field<'_>| {
            let mut columns = self.input.columns.iter();
            columns.any(|column| column.name.eq_ignore_ascii_case(field.text.trim()))
        };
        if self.preceding_line_count == 0 && self.rows.is_empty() && fields.iter().any(is_column_name) {
            return error.with_hint("The line looks like a header. WITH (HEADER) skips the first line.");
        }
        self.add_delimiter_hint(error, fields)
    }

    fn add_delimiter_hint(&self, error: SqlError, fields: &[Field<'_>]) -> SqlError {
        let is_unsplit = fields.len() < self.input.columns.len();
        let separators = [(';', "';'"), ('\t', "E'\\t'"), ('|', "'|'"), (',', "','")];
        match separators
            .iter()
            .find(|(separator, _)| fields.first().is_some_and(|field| field.text.contains(*separator)))
        {
            Some((_, literal)) if is_unsplit => {
                error.with_hint(format!("The file may need WITH (DELIMITER {literal})."))
            }
            _ => error,
        }
    }

    fn add_location(&self, cause: SqlError) -> SqlError {
        let column = self.column.map(|column| format!(", column \"{}\"", column.name));
        let prefix = format!("COPY {}, line {}{}", self.input.table_name, self.line_number, column.unwrap_or_default());
        let mut error = SqlError::new(cause.state, format!("{prefix}: {}", cause.message));
        if let Some(detail) = &cause.detail {
            error = error.with_detail(detail);
        }
        match &cause.hint {
            Some(hint) => error.with_hint(hint),
            None => error,
        }
    }
}

fn is_permutation(names: &[String], expected: &[String]) -> bool {
    names.len() == expected.len() && expected.iter().all(|name| names.contains(name))
}

/// Applies the NULL options to the `field` of the column at `column_index`.
fn convert_field<'a>(field: &'a Field<'_>, column_index: usize, options: &CopyOptions) -> Value<'a> {
    let is_null = match field.is_null_marker {
        true => !options.force_not_null.contains(&column_index),
        false => options.force_null.contains(&column_index) && field.text == options.null,
    };
    if is_null { Value::Null } else { Value::Text(&field.text) }
}

fn parse_operation(value: Option<Value<'_>>) -> SqlResult<Diff> {
    match value {
        Some(Value::Text("U") | Value::Binary(b"U")) => Ok(UPSERT),
        Some(Value::Text("D") | Value::Binary(b"D")) => Ok(DELETE),
        _ => Err(build_format_error("the first field must be U (upsert) or D (delete)")),
    }
}
