//! `to_char` of numbers.
//!
//! The patterns `9`, `0` and the decimal point are the positions of a template. The number is first laid out
//! as one cell for each position, then the sign is attached to a cell, and then the other tokens are merged in.

use tidemark_repr::{Datum, Numeric, SqlError, SqlResult, SqlState};

use super::template::{Field, Token, format_ordinal_suffix, report_unsupported_pattern, split_number_template};
use crate::builtin::Call;

#[derive(Default)]
struct Template<'a> {
    tokens: Vec<Token<'a>>,
    /// For each position, whether its pattern is `0`.
    zero_flags: Vec<bool>,
    integer_digits: usize,
    fraction_digits: usize,
    has_point: bool,
    is_fill_mode: bool,
    /// The number of positions before `S`.
    anchored_sign_index: Option<usize>,
    /// Whether there is `MI` or `SG`, which replace the sign before the first digit.
    has_minus: bool,
    has_plus: bool,
    /// Whether there is `PR`.
    has_brackets: bool,
}

/// What one position prints.
#[derive(Clone, Copy, PartialEq)]
enum Cell {
    /// A leading space, which fill mode omits.
    Padding,
    Digit(char),
    /// The integer part of `0.` in fill mode, after which a group separator is omitted.
    SoleZero,
    Point,
    /// A trailing zero in fill mode.
    Omitted,
    /// The number has no more characters, because a float has too few digits. PostgreSQL's output ends here.
    End,
}

impl<'a> Template<'a> {
    fn parse(text: &'a str) -> SqlResult<Self> {
        let (mut template, tokens) = (Self::default(), split_number_template(text));
        for token in &tokens {
            if let Token::Field(field) = token {
                template.add_pattern(field.pattern)?;
            }
        }
        Ok(Self { tokens, ..template })
    }

    fn add_pattern(&mut self, pattern: &str) -> SqlResult<()> {
        let has_sign = self.anchored_sign_index.is_some() || self.has_minus || self.has_plus;
        let has_conflict = match pattern {
            "9" | "0" => self.has_brackets,
            "." | "D" => self.has_point,
            "S" => has_sign || self.has_brackets,
            "PR" => has_sign,
            "MI" | "PL" | "SG" => self.anchored_sign_index.is_some(),
            _ => false,
        };
        if has_conflict {
            let message = format!("the format pattern \"{pattern}\" conflicts with an earlier sign or decimal point");
            return Err(SqlError::new(SqlState::SYNTAX_ERROR, message));
        }
        match pattern {
            "9" | "0" if self.has_point => self.fraction_digits += 1,
            "9" | "0" => self.integer_digits += 1,
            "." | "D" => self.has_point = true,
            "FM" => self.is_fill_mode = true,
            "S" => self.anchored_sign_index = Some(self.zero_flags.len()),
            "MI" | "SG" => self.has_minus = true,
            "PL" => self.has_plus = true,
            "PR" => self.has_brackets = true,
            "EEEE" | "RN" | "V" => return Err(report_unsupported_pattern(pattern, "for a number")),
            _ => {}
        }
        self.zero_flags.extend(is_position(pattern).then_some(pattern == "0"));
        Ok(())
    }

    /// Returns the cell of each position for `magnitude`, whose integer part fits the template.
    fn lay_out_cells(&self, magnitude: &str) -> Vec<Cell> {
        let padding_count = self.integer_digits - magnitude.find('.').unwrap_or(magnitude.len());
        let first_zero = self.zero_flags[..self.integer_digits].iter().position(|is_zero| *is_zero);
        // Fill mode omits the trailing zeros of a fraction, from after the last pattern `0`.
        let kept_length = (self.is_fill_mode && self.has_point && magnitude.contains('.')).then(|| {
            let zero_end = self.zero_flags.iter().rposition(|is_zero| *is_zero).map_or(0, |index| index + 1);
            zero_end.saturating_sub(padding_count).clamp(magnitude.trim_end_matches('0').len(), magnitude.len())
        });
        let is_fraction_omitted = kept_length.is_some_and(|end| magnitude[..end].ends_with('.'));
        let leading_zero = if is_fraction_omitted { Cell::SoleZero } else { Cell::Padding };
        let select_cell = |(position, is_zero): (usize, &bool)| {
            let Some(index) = position.checked_sub(padding_count) else {
                return if first_zero.is_some_and(|first| first <= position) {
                    Cell::Digit('0')
                } else {
                    Cell::Padding
                };
            };
            match magnitude.as_bytes().get(index) {
                Some(b'.') => Cell::Point,
                _ if kept_length.is_some_and(|end| index >= end) && !is_zero => Cell::Omitted,
                Some(b'0') if index == 0 && first_zero.is_none() && self.fraction_digits > 0 => leading_zero,
                Some(digit) => Cell::Digit(char::from(*digit)),
                None => Cell::End,
            }
        };
        self.zero_flags.iter().enumerate().map(select_cell).collect()
    }

    /// Returns what precedes the first digit and what follows the last position.
    fn select_signs(&self, is_negative: bool) -> (&'static str, &'static str) {
        let sign = if is_negative { "-" } else { "+" };
        let blank = if self.is_fill_mode { "" } else { " " };
        match self.anchored_sign_index {
            Some(index) if index < self.integer_digits => (sign, ""),
            Some(_) => ("", sign),
            None if self.has_minus => ("", ""),
            None if self.has_brackets && is_negative => ("<", ">"),
            None if self.has_brackets => (blank, blank),
            None => (if is_negative { sign } else { blank }, ""),
        }
    }

    /// Formats the decimal text `number`, which has been rounded to `fraction_digits`.
    fn format_number(&self, number: &str) -> SqlResult<String> {
        let (is_negative, mut magnitude) = (number.starts_with('-'), number.trim_start_matches('-').to_owned());
        if magnitude.find('.').unwrap_or(magnitude.len()) > self.integer_digits {
            magnitude = ["#".repeat(self.integer_digits), "#".repeat(self.fraction_digits)].join(".");
        }
        let cells = self.lay_out_cells(&magnitude);
        let (leading_sign, trailing_sign) = self.select_signs(is_negative);
        let first_position = cells.iter().position(|cell| *cell != Cell::Padding);
        let position_count = self.integer_digits + usize::from(self.has_point) + self.fraction_digits;
        let blank = if self.is_fill_mode { "" } else { " " };
        let (mut result, mut position) = (String::new(), 0);
        for token in &self.tokens {
            match *token {
                Token::Literal { character, .. } => result.push(character),
                Token::Field(field) if is_position(field.pattern) => {
                    result += if first_position == Some(position) { leading_sign } else { "" };
                    match cells[position] {
                        Cell::Padding => result += blank,
                        Cell::Digit(digit) => result.push(digit),
                        Cell::SoleZero => result.push('0'),
                        Cell::Point => result.push('.'),
                        Cell::Omitted => {}
                        Cell::End => break,
                    }
                    position += 1;
                    result += if position == position_count { trailing_sign } else { "" };
                }
                Token::Field(Field { pattern, spelling, .. }) => match pattern {
                    "," | "G" if matches!(cells[..position], [.., Cell::Digit(_)]) => result.push(','),
                    "MI" | "SG" if is_negative => result.push('-'),
                    "PL" | "SG" if !is_negative => result.push('+'),
                    "," | "G" | "MI" | "PL" => result += blank,
                    // The `C` locale has no currency symbol.
                    "L" => result.push(' '),
                    "TH" if !is_negative && !self.has_point && !magnitude.starts_with('#') => {
                        result += &format_ordinal_suffix(require_digits(&magnitude)?, spelling);
                    }
                    _ => {}
                },
            }
        }
        Ok(result)
    }
}

fn is_position(pattern: &str) -> bool {
    matches!(pattern, "9" | "0" | "." | "D")
}

fn require_digits(magnitude: &str) -> SqlResult<&str> {
    if magnitude.ends_with(|last: char| last.is_ascii_digit()) {
        return Ok(magnitude);
    }
    Err(SqlError::new(SqlState::INVALID_TEXT_REPRESENTATION, format!("\"{magnitude}\" has no ordinal suffix")))
}

pub(super) fn format_exact_number<'a>(call: &Call<'a, '_>, value: Numeric<'a>) -> SqlResult<Datum<'a>> {
    let template = Template::parse(call.get_text(1)?)?;
    let rounded = value.round(template.fraction_digits as i64, call.arena)?;
    call.store_text(&template.format_number(&rounded.to_string())?)
}

/// Formats a float, whose fraction ends after `max_digit_count` digits in all.
pub(super) fn format_float<'a>(call: &Call<'a, '_>, max_digit_count: usize) -> SqlResult<Datum<'a>> {
    let (value, mut template) = (call.get_float(0)?, Template::parse(call.get_text(1)?)?);
    let format_rounded = |value: f64, scale: usize| format!("{value:.scale$}").replace("inf", "Infinity");
    let integer_length = format_rounded(value.abs(), 0).len();
    template.fraction_digits = template.fraction_digits.min(max_digit_count.saturating_sub(integer_length));
    call.store_text(&template.format_number(&format_rounded(value, template.fraction_digits))?)
}
