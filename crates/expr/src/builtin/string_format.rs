//! `format`, whose specifiers are `%[position$][-][width]type`. A width is a number or `*[position$]`.

use tidemark_repr::memory::check_growth;
use tidemark_repr::{Datum, ScalarType, SqlError, SqlResult, SqlState, check_integer, parse_text};

use super::string::{format_argument, quote_identifier, quote_literal};
use super::{Call, Definition, check_value_size, define, define_nullable, report_invalid_parameter};

pub(super) const TABLE: &[Definition] = &[
    define("format(text) -> text", format_arguments),
    define_nullable("format(text, any...) -> text", format_arguments),
];

fn format_arguments<'a>(call: &Call<'a, '_>) -> SqlResult<Datum<'a>> {
    let Some(template) = call.get_datum(0).as_text() else { return Ok(Datum::Null) };
    let (mut formatter, mut result) = (Formatter { call, rest: template, previous_index: 0 }, String::new());
    while let Some((plain, specifier)) = formatter.rest.split_once('%') {
        result.push_str(plain);
        if let Some(rest) = specifier.strip_prefix('%') {
            formatter.rest = rest;
            result.push('%');
        } else {
            formatter.rest = specifier;
            formatter.expand_specifier(&mut result)?;
        }
    }
    call.store_text(&(result + formatter.rest))
}

struct Formatter<'a, 'c> {
    call: &'c Call<'a, 'c>,
    rest: &'a str,
    /// The index of the argument that was used last.
    previous_index: usize,
}

impl Formatter<'_, '_> {
    fn expand_specifier(&mut self, result: &mut String) -> SqlResult<()> {
        let position = self.parse_position()?;
        let has_minus = self.rest.starts_with('-');
        self.rest = self.rest.trim_start_matches('-');
        let (mut width, mut width_position) = (0, None);
        let has_width_argument = self.rest.starts_with('*');
        if has_width_argument {
            self.rest = &self.rest[1..];
            width_position = self.parse_position()?;
        } else {
            width = self.parse_number()?.unwrap_or(0);
        }
        let (conversion, rest) = (self.rest.split_at_checked(1).filter(|(letter, _)| "sIL".contains(letter)))
            .ok_or_else(|| report_invalid_parameter("unrecognized format() type specifier"))?;
        self.rest = rest;
        if has_width_argument {
            width = self.consume_argument(width_position)?.map_or(Ok(0), |text| self.convert_integer(&text))?;
        }
        let text = match (conversion, self.consume_argument(position)?) {
            ("s", text) => text.unwrap_or_default(),
            ("L", text) => quote_literal(text.as_deref()),
            (_, Some(text)) => quote_identifier(&text),
            (_, None) => {
                let message = "null values cannot be formatted as an SQL identifier";
                return Err(SqlError::new(SqlState::NULL_VALUE_NOT_ALLOWED, message));
            }
        };
        check_integer(Some(width.abs()), ScalarType::Int4)?;
        let padding_length = (width.unsigned_abs() as usize).saturating_sub(text.chars().count());
        check_value_size(padding_length + result.len())?;
        let padding = " ".repeat(padding_length);
        check_growth(padding_length + text.len() + result.len());
        result.extend(if has_minus || width < 0 { [text, padding] } else { [padding, text] });
        Ok(())
    }

    fn convert_integer(&self, text: &str) -> SqlResult<i64> {
        Ok(parse_text(text, ScalarType::Int4, self.call.zone, self.call.arena)?.as_int().unwrap_or(0))
    }

    fn parse_number(&mut self) -> SqlResult<Option<i64>> {
        let (digits, rest) = self.rest.split_at(self.rest.bytes().take_while(u8::is_ascii_digit).count());
        self.rest = rest;
        (!digits.is_empty()).then(|| self.convert_integer(digits)).transpose()
    }

    fn parse_position(&mut self) -> SqlResult<Option<usize>> {
        let start = self.rest;
        match (self.parse_number()?, self.rest.strip_prefix('$')) {
            (Some(0), Some(_)) => Err(report_invalid_parameter("format() arguments are numbered from 1")),
            (Some(position), Some(rest)) => {
                self.rest = rest;
                Ok(Some(position as usize))
            }
            _ => {
                self.rest = start;
                Ok(None)
            }
        }
    }

    /// Returns the text of the argument at `position`, or else of the one after the previous.
    fn consume_argument(&mut self, position: Option<usize>) -> SqlResult<Option<String>> {
        let index = position.unwrap_or(self.previous_index + 1);
        if index >= self.call.arguments.len() {
            return Err(report_invalid_parameter(format!("format() has no argument {index}")));
        }
        self.previous_index = index;
        format_argument(self.call, index).transpose()
    }
}
