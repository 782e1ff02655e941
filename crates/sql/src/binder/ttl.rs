//! The `TTL` option of a table. It is a column plus a constant, so that an index on that column finds the expired rows.

use tidemark_catalog::{Table, Ttl};
use tidemark_expr::ScalarExpr;
use tidemark_repr::datetime::DAY_US;
use tidemark_repr::{Column, Datum, Interval, ScalarType, SqlError, SqlResult, SqlState};

use super::Binder;
use crate::ast::Expr;

fn build_form_error() -> SqlError {
    SqlError::unsupported("a TTL other than a column plus a constant interval")
        .with_hint("Store the time of expiry in a column, and name that.")
}

impl Binder<'_> {
    pub(super) fn bind_ttl(&mut self, table: &Table, expression: &Expr) -> SqlResult<Ttl> {
        let (name, interval) = match expression {
            Expr::Column { relation: None, name } => (name, Interval::default()),
            Expr::Binary { operator, left, right } => match (&**left, operator.as_str(), &**right) {
                (Expr::Column { relation: None, name }, "+", interval)
                | (interval, "+", Expr::Column { relation: None, name }) => (name, self.bind_ttl_interval(interval)?),
                _ => return Err(build_form_error()),
            },
            _ => return Err(build_form_error()),
        };
        let column =
            (0..table.columns.len()).find(|index| table.is_visible(*index) && table.columns[*index].name == *name);
        let column = column.ok_or_else(|| {
            SqlError::new(SqlState::UNDEFINED_COLUMN, format!("column \"{name}\" named in TTL does not exist"))
        })?;
        let scalar_type = table.columns[column].scalar_type;
        if !matches!(scalar_type.without_modifier(), ScalarType::TimestampTz | ScalarType::Timestamp | ScalarType::Date)
        {
            let message =
                format!("column \"{name}\" named in TTL must be a timestamptz, timestamp or date, not {scalar_type}");
            return Err(SqlError::new(SqlState::DATATYPE_MISMATCH, message));
        }
        let mut fields = interval.to_fields().into_iter().zip([12, 366, 366 * DAY_US]);
        if fields.any(|(value, units_per_year)| value.abs() > i128::from(units_per_year * Ttl::MAX_YEAR_COUNT)) {
            let message = format!("the interval of a TTL must be at most {} years", Ttl::MAX_YEAR_COUNT);
            return Err(SqlError::new(SqlState::INVALID_PARAMETER_VALUE, message));
        }
        let Interval { months, days, microseconds } = interval;
        Ok(Ttl { column, months, days, microseconds })
    }

    fn bind_ttl_interval(&mut self, expression: &Expr) -> SqlResult<Interval> {
        match self.bind_constant(expression, "TTL", |binder, value| {
            binder.assign_value(value, &Column::new("TTL", ScalarType::Interval))
        }) {
            Ok(ScalarExpr::Literal(row)) => match row.get_datum(0) {
                Datum::Interval(interval) => Ok(interval),
                _ => Err(build_form_error()),
            },
            Ok(ScalarExpr::Error(error)) | Err(error) if error.state != SqlState::UNDEFINED_COLUMN => Err(error),
            _ => Err(build_form_error()),
        }
    }
}
