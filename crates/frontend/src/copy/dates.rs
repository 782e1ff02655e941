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

    /// Returns the `text` of `column` with the month before the day.
    pub fn normalize<'b>(&mut self, text: &'b str, column: &'a Column, line_number: u64) -> SqlResult<Cow<'b, str>> {
        let is_date = matches!(column.scalar_type, ScalarType::Date | ScalarType::Timestamp | ScalarType::TimestampTz);
        let Some((first, second, rest)) = is_date.then(|| split_date(text)).flatten() else {
            return Ok(text.into());
        };
        match self.is_day_first {
            Some(true) => return Ok(format!("{second}/{first}/{rest}").into()),
            None if first > MONTH_COUNT => {
                return Err(build_order_error(format!("date \"{text}\" does not start with a month")));
            }
            None if second > MONTH_COUNT => self.is_day_first = Some(false),
            None if first != second && self.first_ambiguity.is_none() => {
                self.first_ambiguity = Some((line_number, column, text.to_owned()));
            }
            _ => {}
        }
        Ok(text.into())
    }

    /// After the last date, returns the line, the column and the error of one whose order is unknown.
    pub fn find_ambiguity(&self) -> Option<(u64, &'a Column, SqlError)> {
        let (line_number, column, text) = self.first_ambiguity.as_ref().filter(|_| self.is_day_first.is_none())?;
        Some((*line_number, column, build_order_error(format!("date \"{text}\" may start with the day or the month"))))
    }
}

/// Splits off two leading numbers of one or two digits.
fn split_date(text: &str) -> Option<(u8, u8, &str)> {
    let (first, rest) = split_number(text.trim_ascii_start())?;
    let (second, rest) = split_number(rest)?;
    Some((first, second, rest))
}

fn split_number(text: &str) -> Option<(u8, &str)> {
    let (digits, rest) = text.split_at(text.bytes().take(2).take_while(u8::is_ascii_digit).count());
    let rest = rest.strip_prefix(SEPARATORS)?;
    Some((digits.parse().ok()?, rest))
}

fn build_order_error(message: String) -> SqlError {
    SqlError::new(SqlState::INVALID_DATETIME_FORMAT, message)
        .with_hint("State the order WITH (DATESTYLE 'DMY') or WITH (DATESTYLE 'MDY').")
}
