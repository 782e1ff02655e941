//! Adds UTC offsets to the `timestamptz` literals of stored texts, so that they mean the same in every zone.

use std::borrow::Cow;
use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;

use tidemark_catalog::{Catalog, Item, StoredExpr, ViewEnvironment};
use tidemark_repr::work::charge_rows;
use tidemark_repr::{Arena, ScalarType, TimeZone, parse_text, to_text};

use super::Binder;
use super::catalog_reader::CatalogReader;
use super::stored::BindSyntax;
use crate::BindContext;
use crate::definition::{has_local_time, list_distant_zones};
use crate::optimizer::optimize;
use crate::parser::{list_string_literals, parse_expression, parse_query};

/// Returns the text of the default or check `stored` with an offset in each `timestamptz` literal.
pub(super) fn add_expression_offsets<'a>(
    catalog: &Catalog,
    stored: &'a StoredExpr,
    bind_syntax: &impl BindSyntax,
) -> Cow<'a, str> {
    let context = BindContext::default();
    if list_local_times(&stored.sql).is_empty() {
        return Cow::Borrowed(&stored.sql);
    }
    let binder = Binder::new(CatalogReader::new(catalog, &context), &context, "");
    let Some(zone) = binder.find_expression_zone(stored, bind_syntax) else { return Cow::Borrowed(&stored.sql) };
    let rewritten = rewrite_literals(&stored.sql, zone, |sql, literal_zone| {
        let context = BindContext { literal_time_zone: Some(literal_zone), ..BindContext::default() };
        let mut binder = Binder::new(CatalogReader::new(catalog, &context), &context, "");
        bind_syntax(&mut binder, &parse_expression(sql).ok()?).ok()
    });
    rewritten.map_or(Cow::Borrowed(&stored.sql), Cow::Owned)
}

/// Returns `text`, the query of `view` in `environment`, with an offset in each `timestamptz` literal.
pub(crate) fn add_query_offsets(
    catalog: &Catalog,
    view: &Arc<Item>,
    text: &str,
    environment: &ViewEnvironment,
) -> String {
    let zone = environment.time_zone;
    if list_local_times(text).is_empty() {
        return text.to_owned();
    }
    let bind_text = |sql: &str, time_zone| {
        let context = BindContext { time_zone: zone, ..BindContext::default() };
        let mut binder = Binder::new(CatalogReader::new(catalog, &context), &context, "");
        let (query, environment) = (parse_query(sql).ok()?, ViewEnvironment { time_zone, ..environment.clone() });
        // A branch of a set operation keeps its untyped literal as an unused column.
        Some(optimize(binder.bind_stored_syntax(view, &query, &context, &environment).ok()?.plan, &Catalog::default()))
    };
    super::offset_cache::ensure_text(view, || rewrite_literals(text, zone, bind_text))
        .unwrap_or_else(|| text.to_owned())
}

/// Returns the range and the value of each string of `sql` that can be a `timestamptz` without an offset.
fn list_local_times(sql: &str) -> Vec<(Range<usize>, String)> {
    let mut literals = list_string_literals(sql);
    literals.retain(|(_, text)| has_local_time(&BTreeSet::from([text.clone()])));
    literals
}

/// Only binding decides the type of a string. It is a `timestamptz` if the offset changes the result of `bind_text` for
/// literals of another zone, but not for those of `zone`. Returns `None` if `sql` does not bind.
fn rewrite_literals<T: PartialEq>(
    sql: &str,
    zone: TimeZone,
    bind_text: impl Fn(&str, TimeZone) -> Option<T>,
) -> Option<String> {
    let [western_zone, eastern_zone] = list_distant_zones();
    let bind_in_zones = |sql: &str| {
        charge_rows(sql.len());
        [zone, western_zone, eastern_zone].map(|literal_zone| bind_text(sql, literal_zone))
    };
    let (mut rewritten, mut current) = (sql.to_owned(), bind_in_zones(sql));
    current[0].as_ref()?;
    // Folding can hide the effect of a literal until another one has its offset. Each further pass follows a rewritten literal.
    let mut needs_pass = true;
    while std::mem::take(&mut needs_pass) {
        for (range, text) in list_local_times(&rewritten).into_iter().rev() {
            if current.iter().all(|result| *result == current[0]) {
                return Some(rewritten);
            }
            for literal in format_with_offsets(&text, zone) {
                let mut sql = rewritten.clone();
                sql.replace_range(range.clone(), &literal);
                let candidate = bind_in_zones(&sql);
                if candidate[0] == current[0] && candidate != current {
                    (rewritten, current, needs_pass) = (sql, candidate, true);
                    break;
                }
            }
        }
    }
    Some(rewritten)
}

fn list_instant_types() -> impl Iterator<Item = ScalarType> {
    std::iter::once(ScalarType::TimestampTz).chain(ScalarType::TimestampTz.to_array())
}

/// Returns the quoted literals of `text` in `zone` as a `timestamptz` and as an array of them. One text can be both.
fn format_with_offsets(text: &str, zone: TimeZone) -> Vec<String> {
    let arena = Arena::new();
    let format_literal = |scalar_type| {
        Some(format!("'{}'", to_text(parse_text(text, scalar_type, zone, &arena).ok()?, scalar_type, zone)))
    };
    list_instant_types().filter_map(format_literal).collect()
}
