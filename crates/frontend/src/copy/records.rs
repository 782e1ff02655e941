//! Splits text and CSV input into records of fields.
//!
//! A field borrows from the input unless it contains an escape. Lines end with LF or CRLF, or with
//! a bare CR if the first line does. Delimiters, quotes and escapes are ASCII, so every split is at
//! a character boundary.

use std::borrow::Cow;

use tidemark_repr::short_bytes::are_bytes_equal;
use tidemark_repr::{SqlError, SqlResult, decode_utf8};
use tidemark_sql::plan::{CopyFormat, CopyOptions};

use super::build_format_error;
use super::words::find_first_of;

/// One field, with quotes and escapes removed.
#[derive(Debug)]
pub struct Field<'a> {
    /// The value.
    pub text: Cow<'a, str>,
    /// Whether the input was exactly the NULL text, without quotes.
    pub is_null_marker: bool,
}

/// A cursor over the records of the input.
pub struct RecordReader<'a> {
    input: &'a str,
    options: &'a CopyOptions,
    position: usize,
    completed_line_count: u64,
    /// Whether lines end with a bare CR. It is known once the first record has been read.
    has_bare_returns: Option<bool>,
}

impl<'a> RecordReader<'a> {
    /// Creates a reader at the start of `input`.
    pub fn new(input: &'a str, options: &'a CopyOptions) -> Self {
        Self { input, options, position: 0, completed_line_count: 0, has_bare_returns: None }
    }

    /// Creates a reader at the byte `position` of `input`, which follows a line that ends with LF or CRLF.
    /// It counts lines from there.
    pub fn new_after_line(input: &'a str, position: usize, options: &'a CopyOptions) -> Self {
        Self { position, has_bare_returns: Some(false), ..Self::new(input, options) }
    }

    /// Returns the byte position at which the next record starts.
    pub fn get_position(&self) -> usize {
        self.position
    }

    /// Returns the one-based line on which the next record starts.
    pub fn get_line_number(&self) -> u64 {
        self.completed_line_count + 1
    }

    /// Returns whether the next line has only spaces and tabs, none of which is a delimiter.
    pub fn is_at_blank_line(&self) -> bool {
        let is_space = |byte: &u8| matches!(byte, b' ' | b'\t') && *byte != self.options.delimiter;
        matches!(self.input[self.position..].bytes().find(|byte| !is_space(byte)), None | Some(b'\n' | b'\r'))
    }

    /// Returns whether the next line has no characters.
    pub fn is_at_empty_line(&self) -> bool {
        matches!(self.get_byte(0), Some(b'\n' | b'\r'))
    }

    /// Replaces `fields` with the next record. Returns `false` at the end of the data.
    /// After an error, `fields` holds the fields before the faulty one.
    pub fn read_record(&mut self, fields: &mut Vec<Field<'a>>) -> SqlResult<bool> {
        fields.clear();
        if self.is_at_end()? {
            return Ok(false);
        }
        loop {
            fields.push(match self.options.format {
                CopyFormat::Csv => self.read_csv_field()?,
                _ => self.read_text_field()?,
            });
            if self.get_byte(0) != Some(self.options.delimiter) {
                return self.skip_line_end().map(|()| true);
            }
            self.position += 1;
        }
    }

    fn get_byte(&self, offset: usize) -> Option<u8> {
        self.input.as_bytes().get(self.position + offset).copied()
    }

    /// Returns whether the input is exhausted or continues with the end marker `\.`.
    fn is_at_end(&self) -> SqlResult<bool> {
        let remaining = &self.input[self.position..];
        match remaining.strip_prefix("\\.") {
            // In CSV the marker is an ordinary value, unless it is the whole last line and that line is terminated.
            Some(rest) if self.options.format == CopyFormat::Csv => {
                Ok(rest.starts_with(['\n', '\r']) && rest.trim_ascii().is_empty())
            }
            Some(rest) if rest.trim_ascii().is_empty() => Ok(true),
            Some(_) => Err(build_format_error("data follows the end-of-copy marker \\.")),
            None => Ok(remaining.is_empty()),
        }
    }

    fn skip_line_end(&mut self) -> SqlResult<()> {
        let (length, is_bare_return) = match (self.get_byte(0), self.get_byte(1)) {
            (None, _) => return Ok(()),
            (Some(b'\r'), Some(b'\n')) => (2, false),
            (byte, _) => (1, byte == Some(b'\r')),
        };
        if *self.has_bare_returns.get_or_insert(is_bare_return) != is_bare_return {
            return Err(build_format_error("line ending differs from that of the first line")
                .with_hint("Quote (CSV) or escape (text) a line break inside a value."));
        }
        self.position += length;
        self.completed_line_count += 1;
        Ok(())
    }

    /// Advances to the next delimiter, line end or `special` byte, and returns the skipped text.
    #[inline(always)]
    fn read_plain_text(&mut self, special: u8) -> &'a str {
        let remaining = &self.input[self.position..];
        let length = find_first_of(remaining.as_bytes(), [self.options.delimiter, special, b'\n', b'\r']);
        self.position += length;
        &remaining[..length]
    }

    fn read_text_field(&mut self) -> SqlResult<Field<'a>> {
        let start = self.position;
        let mut has_escape = false;
        self.read_plain_text(b'\\');
        while self.get_byte(0) == Some(b'\\') {
            let escaped = self.input[self.position + 1..].chars().next();
            let escaped = escaped.ok_or_else(|| build_format_error("input ends with a backslash"))?;
            if escaped == '.' {
                return Err(build_format_error("the end-of-copy marker \\. is not alone on its line")
                    .with_hint("A backslash inside a value must be doubled."));
            }
            self.completed_line_count += u64::from(escaped == '\n');
            self.position += 1 + escaped.len_utf8();
            has_escape = true;
            self.read_plain_text(b'\\');
        }
        let raw_text = &self.input[start..self.position];
        let is_null_marker = are_bytes_equal(raw_text.as_bytes(), self.options.null.as_bytes());
        let text = match has_escape && !is_null_marker {
            true => unescape_text(raw_text)?.into(),
            false => raw_text.into(),
        };
        Ok(Field { text, is_null_marker })
    }

    fn read_csv_field(&mut self) -> SqlResult<Field<'a>> {
        let quote = self.options.quote;
        let mut text = Cow::Borrowed(self.read_plain_text(quote));
        let mut is_null_marker = text == self.options.null;
        while self.get_byte(0) == Some(quote) {
            is_null_marker = false;
            self.position += 1;
            self.read_quoted_text(&mut text)?;
            text += self.read_plain_text(quote);
        }
        Ok(Field { text, is_null_marker })
    }

    /// Appends to `text` up to the closing quote, and skips that quote.
    fn read_quoted_text(&mut self, text: &mut Cow<'a, str>) -> SqlResult<()> {
        let (quote, escape) = (self.options.quote, self.options.escape);
        loop {
            let remaining = &self.input[self.position..];
            let length = memchr::memchr2(quote, escape, remaining.as_bytes()).ok_or_else(build_unterminated_error)?;
            let part = &remaining[..length];
            self.completed_line_count += part.bytes().filter(|&byte| byte == b'\n').count() as u64;
            *text += part;
            self.position += length + 1;
            let found = remaining.as_bytes()[length];
            match self.get_byte(0) {
                Some(next) if found == escape && (next == quote || next == escape) => {
                    text.to_mut().push(next.into());
                    self.position += 1;
                }
                _ if found == quote => return Ok(()),
                _ => text.to_mut().push(found.into()),
            }
        }
    }
}

fn build_unterminated_error() -> SqlError {
    build_format_error("unterminated CSV quoted field")
        .with_hint("A quote inside a value must be doubled, and the whole value quoted.")
}

/// Replaces the backslash escapes of the text format.
fn unescape_text(raw_text: &str) -> SqlResult<String> {
    let mut unescaped = Vec::with_capacity(raw_text.len());
    let mut remaining = raw_text.as_bytes();
    while let Some(&byte) = remaining.split_off_first() {
        if byte != b'\\' {
            unescaped.push(byte);
            continue;
        }
        let (value, length) = match remaining {
            [b'0'..=b'7', ..] => parse_digits(remaining, 8, 3),
            [b'x', digit, ..] if digit.is_ascii_hexdigit() => {
                let (value, length) = parse_digits(&remaining[1..], 16, 2);
                (value, length + 1)
            }
            [b'b', ..] => (8, 1),
            [b'f', ..] => (12, 1),
            [b'n', ..] => (b'\n', 1),
            [b'r', ..] => (b'\r', 1),
            [b't', ..] => (b'\t', 1),
            [b'v', ..] => (11, 1),
            [other, ..] => (*other, 1),
            [] => (b'\\', 0),
        };
        unescaped.push(value);
        remaining = &remaining[length..];
    }
    decode_utf8(&unescaped).map(str::to_owned)
}

/// Returns the low byte of the number at the start of `bytes`, and its length.
fn parse_digits(bytes: &[u8], radix: u32, max_length: usize) -> (u8, usize) {
    let digits = bytes.iter().take(max_length);
    let digits = digits.map_while(|&byte| char::from(byte).to_digit(radix));
    let (value, length) = digits.fold((0, 0), |(value, length), digit| (value * radix + digit, length + 1));
    (value as u8, length)
}
