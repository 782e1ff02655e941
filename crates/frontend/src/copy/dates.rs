//! Dates that start with the day or the month, such as 01/02/2024.
//!
//! Without the `DATESTYLE` option the month comes first, as in PostgreSQL. But a file in which no
//! date shows that order is refused, because a day-first file would load with wrong dates.

use std::borrow::Cow;

use tidemark_repr::{Column, ScalarType, SqlError, SqlResult, SqlState};

const SEPARATORS: [char; 3] = ['/', '.', '-'];
const MONTH_COUNT: u8 = 12;

/// The order of day and month in one input.
pub struct DateOrder<'a> {
    /// The `DATESTYLE` option, or else month-first once a date has shown that.
    is_day_first: Option<bool>,
    /// The line, column and text of the first date that is valid in both orders.
    first_ambiguity: Option<(u64, &'a Column, String)>,
}

impl<'a> DateOrder<'a> {
    /// Starts with the `DATESTYLE` option.
    pub fn new(is_day_first: Option<bool>) -> Self {
        Self { is_day_first, first_ambiguity: None }
    }

    /// Returns the `text` of `column` with the month before the day, in each element if it is an array.
    pub fn normalize<'b>(&mut self, text: &'b str, column: &'a Column, line_number: u64) -> SqlResult<Cow<'b, str>> {
        let value_type = column.scalar_type.get_element_type().unwrap_or(column.scalar_type);
        let is_date = matches!(value_type, ScalarType::Date | ScalarType::Timestamp | ScalarType::TimestampTz);
        if !is_date || starts_with_year(text) {
            return Ok(text.into());
        }
        let (mut normalized, mut copied_length) = (Cow::Borrowed(""), 0);
        // A weekday or a time of day may precede a date.
        let starts = text.match_indices([' ', '\t', ',', '{', '"']).map(|(index, _)| index + 1);
        for start in std::iter::once(0).chain(starts) {
            let Some((first, second, rest)) = split_date(text, start) else { continue };
            if self.is_day_first == Some(true) && start >= copied_length {
                normalized += Cow::Owned(format!("{}{second}/{first}/", &text[copied_length..start]));
                copied_length = text.len() - rest.len();
            }
            self.observe_date((first, second), text, column, line_number)?;
        }
        Ok(normalized + &text[copied_length..])
    }

    /// Records what the two leading numbers of a date in `text` show about an order that is not known yet.
    fn observe_date(
        &mut self,
        (first, second): (u8, u8),
        text: &str,
        column: &'a Column,
        line_number: u64,
    ) -> SqlResult<()> {
        match self.is_day_first {
            None if first > MONTH_COUNT => {
                return Err(build_order_error(format!("date \"{text}\" does not start with a month")));
            }
            None if second > MONTH_COUNT => self.is_day_first = Some(false),
            None if first != second && self.first_ambiguity.is_none() => {
                self.first_ambiguity = Some((line_number, column, text.to_owned()));
            }
            _ => {}
        }
        Ok(())
    }

    /// After the last date, returns the line, the column and the error of one whose order is unknown.
    pub fn find_ambiguity(&self) -> Option<(u64, &'a Column, SqlError)> {
        let (line_number, column, text) = self.first_ambiguity.as_ref().filter(|_| self.is_day_first.is_none())?;
        Some((*line_number, column, build_order_error(format!("date \"{text}\" may start with the day or the month"))))
    }
}

/// Recognizes the ISO form, which most input has.
fn starts_with_year(text: &str) -> bool {
    matches!(text.as_bytes(), [b'0'..=b'9', b'0'..=b'9', b'0'..=b'9', b'0'..=b'9', b'-', ..])
}

/// Splits off two numbers of one or two digits at the byte index `start`.
fn split_date(text: &str, start: usize) -> Option<(u8, u8, &str)> {
    let (first, rest) = split_number(&text[start..])?;
    let is_value_start = || {
        let prefix = text[..start].trim_ascii_end();
        prefix.is_empty() || text.starts_with('{') && prefix.ends_with([',', '{', '"'])
    };
    // Elsewhere, as in "March 9 24 10:00", numbers between spaces are not a day and a month.
    let separators: &[char] = if rest.starts_with(' ') && is_value_start() { &[' '] } else { &SEPARATORS };
    let (second, rest) = split_number(rest.strip_prefix(separators)?)?;
    Some((first, second, rest.strip_prefix(separators)?))
}

fn split_number(text: &str) -> Option<(u8, &str)> {
    let (digits, rest) = text.split_at(text.bytes().take(2).take_while(u8::is_ascii_digit).count());
    Some((digits.parse().ok()?, rest))
}

fn build_order_error(message: String) -> SqlError {
    SqlError::new(SqlState::INVALID_DATETIME_FORMAT, message)
        .with_hint("State the order WITH (DATESTYLE 'DMY') or WITH (DATESTYLE 'MDY').")
}
