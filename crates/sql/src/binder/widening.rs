//! Which types a column can get without a change to its stored values, and what that means for the columns of views.

use tidemark_catalog::{Catalog, Item, View};
use tidemark_expr::RelationExpr;
use tidemark_repr::{Column, ScalarType, SqlError, SqlResult, SqlState};

use super::integral::{get_base_type, is_integral_column};

/// Returns whether every value of `narrow` is a value of `wide` with the same encoding.
pub fn is_widening(narrow: ScalarType, wide: ScalarType) -> bool {
    use ScalarType::*;
    match (narrow, wide) {
        (Int2, Int4 | Int8) | (Int4, Int8) | (Float4, Float8) | (Numeric(_), Numeric(None)) => true,
        (Varchar(_) | Text, Varchar(None) | Text) => true,
        (RoundedTimestamp(_), Timestamp) | (RoundedTimestampTz(_), TimestampTz) => true,
        (RoundedTimestamp(old), RoundedTimestamp(new)) | (RoundedTimestampTz(old), RoundedTimestampTz(new)) => {
            old <= new
        }
        (Varchar(Some(length)), Varchar(Some(new_length))) => length <= new_length,
        (Numeric(Some((precision, scale))), Numeric(Some(new))) => precision <= new.0 && scale == new.1,
        _ => narrow == wide,
    }
}

/// Returns whether a column of the type `wide` can follow one of `narrow` whose rows are written again, by the snapshot of a source or
/// by the hydration of a view. The rows of earlier times must keep their encoding, but not their text.
pub fn is_wider_type(narrow: ScalarType, wide: ScalarType) -> bool {
    use ScalarType::{Array, Char, Interval, QualifiedInterval, Text, Varchar};
    match (narrow, wide) {
        (Char(_), Char(None) | Varchar(None) | Text) | (QualifiedInterval(_), Interval) => true,
        (Char(Some(length)), Char(Some(new_length)) | Varchar(Some(new_length))) => length <= new_length,
        (Array(_), Array(_)) => narrow
            .get_element_type()
            .zip(wide.get_element_type())
            .is_some_and(|(narrow, wide)| is_wider_type(narrow, wide)),
        _ => is_widening(narrow, wide),
    }
}

/// Like [`is_widening`], also for the arrays that a view builds from a widened column.
pub(super) fn is_view_widening(narrow: ScalarType, wide: ScalarType) -> bool {
    match (narrow, wide, narrow.get_element_type(), wide.get_element_type()) {
        (ScalarType::Array(_), ScalarType::Array(_), Some(narrow), Some(wide)) => is_widening(narrow, wide),
        _ => is_widening(narrow, wide),
    }
}

/// Returns whether a column of the type `stored` holds the column `index` of `plan`, which has the type `result`, as a `bigint`
/// holds a `sum` of integers: exactly, or with error 22003.
pub(super) fn keeps_integer_type(
    catalog: &Catalog,
    stored: ScalarType,
    result: ScalarType,
    plan: &RelationExpr,
    index: usize,
) -> bool {
    has_become_numeric(stored, result) && is_integral_column(catalog, plan, index)
}

/// Returns whether `stored` is an integer type and `result` is `numeric`, or both are arrays of those.
pub(super) fn has_become_numeric(stored: ScalarType, result: ScalarType) -> bool {
    stored.get_element_type().is_some() == result.get_element_type().is_some()
        && get_base_type(stored).is_integer()
        && matches!(get_base_type(result), ScalarType::Numeric(_))
}

/// Returns the columns of the view `item`, whose query binds to `old` in `before` and to `new` in `after`.
///
/// The stored rows of a materialized view keep their encoding, so it fails if a column can neither follow nor hold its result.
pub(super) fn derive_columns(
    item: &Item,
    (before, old): (&Catalog, &View),
    (after, new): (&Catalog, &View),
) -> SqlResult<Vec<Column>> {
    let mut columns = item.get_columns().to_vec();
    for (index, column) in columns.iter_mut().enumerate() {
        let (stored, old_type, new_type) =
            (column.scalar_type, old.columns[index].scalar_type, new.columns[index].scalar_type);
        if !item.is_collection() || is_wider_type(stored, new_type) {
            // The types also differ if the result type of a function was corrected after the creation of the view.
            column.scalar_type = if old_type == new_type { stored } else { new_type };
        } else if (old_type != new_type || keeps_integer_type(before, stored, old_type, &old.plan, index))
            && !is_view_widening(new_type, stored)
            && !keeps_integer_type(after, stored, new_type, &new.plan, index)
        {
            return Err(build_column_type_error(item, column, new_type));
        }
    }
    Ok(columns)
}

pub(super) fn build_column_type_error(view: &Item, column: &Column, result: ScalarType) -> SqlError {
    let Column { name, scalar_type, .. } = column;
    let message = format!(
        "column \"{name}\" of materialized view {} has type {scalar_type}, which cannot hold its result of type {result}",
        view.name
    );
    let hint = format!("Cast the column's expression to {scalar_type} with CREATE OR REPLACE, or drop the view first.");
    SqlError::new(SqlState::FEATURE_NOT_SUPPORTED, message).with_hint(hint)
}
