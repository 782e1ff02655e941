//! The parts of a view's query in a dump that do not depend on the present names of its inputs.

use std::sync::Arc;

use tidemark_catalog::{Catalog, Item, ViewEnvironment};
use tidemark_expr::quote_identifier;
use tidemark_repr::Column;

use super::dump_analysis::bind_in_view;
use super::literal_offsets::add_query_offsets;
use super::offset_cache::ensure_query;
use super::portable_syntax::format_portable_query;
use crate::parser::parse_query;

/// The result of [`prepare_dumped_query`].
#[derive(Clone, Debug, PartialEq)]
pub(crate) struct DumpedQuery {
    /// The stored text in PostgreSQL's grammar, with an offset in each `timestamptz` literal.
    pub text: String,
    /// The select list that gives the result of `text` the types of the view's columns.
    pub select_list: String,
}

/// Prepares `text`, the query of `view` in `environment`, for a dump.
pub(crate) fn prepare_dumped_query(
    catalog: &Catalog,
    view: &Arc<Item>,
    text: &str,
    environment: &ViewEnvironment,
) -> DumpedQuery {
    let build_query = || {
        let select_list = format_select_list(catalog, view, text, environment)?;
        Some(DumpedQuery { text: format_portable_query(&add_query_offsets(catalog, text, environment)?), select_list })
    };
    ensure_query(view, build_query)
        .unwrap_or_else(|| DumpedQuery { text: format_portable_query(text), select_list: "*".to_owned() })
}

/// A column of a materialized view can keep its type when an input is [widened](super::widening), and only the plan has that
/// conversion. The columns of a plain view follow. Returns `None` if `text` does not bind.
fn format_select_list(catalog: &Catalog, view: &Item, text: &str, environment: &ViewEnvironment) -> Option<String> {
    if !view.is_collection() {
        return Some("*".to_owned());
    }
    let bound = bind_in_view(catalog, environment, |binder| binder.bind_typed_query(&*parse_query(text)?)).ok()?;
    let needs_cast = |index: usize, column: &Column| {
        bound.columns.get(index).is_some_and(|result| result.scalar_type != column.scalar_type)
    };
    let columns = view.get_columns().iter().enumerate();
    if !columns.clone().any(|(index, column)| needs_cast(index, column)) {
        return Some("*".to_owned());
    }
    let items = columns.map(|(index, column)| {
        let name = quote_identifier(&column.name);
        if needs_cast(index, column) { format!("{name}::{} AS {name}", column.scalar_type) } else { name }
    });
    Some(Vec::from_iter(items).join(", "))
}
