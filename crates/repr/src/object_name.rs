//! Result values of `regclass` and similar types, and of arrays of them.
//!
//! The text format has names and the binary format has OIDs. Only a query can look up the names, and it is planned
//! before the client selects a format, so it returns the array (value, names) instead of the value.

use crate::{Datum, RowRef, ScalarType};

/// Returns the value and its names if `elements`, a result of `scalar_type`, is such a pair.
pub(crate) fn split_named_value(elements: &RowRef, scalar_type: ScalarType) -> Option<(Datum<'_>, Datum<'_>)> {
    let is_pair = scalar_type.has_object_names() && matches!(elements.get_datum(1), Datum::Text(_) | Datum::Array(_));
    is_pair.then(|| (elements.get_datum(0), elements.get_datum(1)))
}
