//! Dates that start with the day or the month, such as 01/02/2024.
//!
//! Without the `DATESTYLE` option the month comes first, as in PostgreSQL. But a file in which no
//! date shows that order is refused, because a day-first file would load with wrong dates.

use std::borrow::Cow;

use tidemark_repr::datetime::find_day_and_month;
use tidemark_repr::{
    Arena, Column, Datum, RowPacker, ScalarType, SqlError, SqlResult, SqlState, TimeZone, parse_text, try_to_text,
};

const MONTH_COUNT: u8 = 12;

/// The order of day and month in one input.
pub struct DateOrder<'a> {
    /// The `DATESTYLE` option, or else month-first once a date has shown that.
    pub is_day_first: Option<bool>,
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
        let is_date =
            matches!(value_type.without_modifier(), ScalarType::Date | ScalarType::Timestamp | ScalarType::TimestampTz);
        if !is_date {
            return Ok(text.into());
        }
        if value_type == column.scalar_type {
            return self.normalize_date(text, column, line_number);
        }
        let (arena, mut elements) = (Arena::new(), RowPacker::new());
        for element in parse_text(text, ScalarType::TEXT_ARRAY, TimeZone::UTC, &arena)?.as_array().into_iter().flatten()
        {
            let date = element.as_text().map(|date| self.normalize_date(date, column, line_number)).transpose()?;
            elements.push(date.as_deref().into());
        }
        try_to_text(Datum::Array(elements.as_row()), ScalarType::TEXT_ARRAY, TimeZone::UTC).map(Cow::Owned)
    }

    fn normalize_date<'b>(&mut self, text: &'b str, column: &'a Column, line_number: u64) -> SqlResult<Cow<'b, str>> {
        if self.is_day_first == Some(false) {
            return Ok(text.into());
        }
        let Some([first, second]) = find_day_and_month(text) else { return Ok(text.into()) };
        let (prefix, separator, suffix) = (&text[..first.start], &text[first.end..second.start], &text[second.end..]);
        if self.is_day_first == Some(true) {
            return Ok([prefix, &text[second], separator, &text[first], suffix].concat().into());
        }
        if let (Ok(first), Ok(second)) = (text[first].parse(), text[second].parse()) {
            self.observe_date((first, second), text, column, line_number)?;
        }
        Ok(text.into())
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

fn build_order_error(message: String) -> SqlError {
    SqlError::new(SqlState::INVALID_DATETIME_FORMAT, message)
        .with_hint("State the order WITH (DATESTYLE 'DMY') or WITH (DATESTYLE 'MDY').")
}
