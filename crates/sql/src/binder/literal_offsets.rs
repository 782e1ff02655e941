//! Adds UTC offsets to the `timestamptz` literals of stored texts, so that they mean the same in every zone.

use std::borrow::Cow;
use std::collections::BTreeSet;
use std::ops::Range;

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
    let (literals, context) = (list_local_times(&stored.sql), BindContext::default());
    if literals.is_empty() {
        return Cow::Borrowed(&stored.sql);
    }
    let binder = Binder::new(CatalogReader::new(catalog, &context), &context, "");
    let Some(zone) = binder.find_expression_zone(stored, bind_syntax) else { return Cow::Borrowed(&stored.sql) };
    Cow::Owned(rewrite_literals(&stored.sql, literals, zone, |sql, literal_zone| {
        let context = BindContext { literal_time_zone: Some(literal_zone), ..BindContext::default() };
        let mut binder = Binder::new(CatalogReader::new(catalog, &context), &context, "");
        bind_syntax(&mut binder, &parse_expression(sql).ok()?).ok()
    }))
}

/// Returns `text`, the query of `view` in `environment`, with an offset in each `timestamptz` literal.
pub(crate) fn add_query_offsets(catalog: &Catalog, view: &Item, text: &str, environment: &ViewEnvironment) -> String {
    let (literals, zone) = (list_local_times(text), environment.time_zone);
    if literals.is_empty() {
        return text.to_owned();
    }
    rewrite_literals(text, literals, zone, |sql, time_zone| {
        let context = BindContext { time_zone: zone, ..BindContext::default() };
        let mut binder = Binder::new(CatalogReader::new(catalog, &context), &context, "");
        let (query, environment) = (parse_query(sql).ok()?, ViewEnvironment { time_zone, ..environment.clone() });
        // A branch of a set operation keeps its untyped literal as an unused column.
        Some(optimize(binder.bind_stored_syntax(view, &query, &context, &environment).ok()?.plan, &Catalog::default()))
    })
}

/// Returns the range and the value of each string of `sql` that can be a `timestamptz` without an offset.
fn list_local_times(sql: &str) -> Vec<(Range<usize>, String)> {
    let mut literals = list_string_literals(sql);
    literals.retain(|(_, text)| has_local_time(&BTreeSet::from([text.clone()])));
    literals
}

/// Only binding decides the type of a string. It is a `timestamptz` if the offset changes the result of `bind_text` for
/// literals of another zone, but not for those of `zone`.
fn rewrite_literals<T: PartialEq>(
    sql: &str,
    literals: Vec<(Range<usize>, String)>,
    zone: TimeZone,
    bind_text: impl Fn(&str, TimeZone) -> Option<T>,
) -> String {
    let [western_zone, eastern_zone] = list_distant_zones();
    let bind_in_zones = |sql: &str| {
        charge_rows(sql.len());
        [zone, western_zone, eastern_zone].map(|literal_zone| bind_text(sql, literal_zone))
    };
    let (mut rewritten, mut current) = (sql.to_owned(), bind_in_zones(sql));
    for (range, text) in literals.into_iter().rev() {
        if current.iter().all(|result| *result == current[0]) {
            break;
        }
        for literal in format_with_offsets(&text, zone) {
            let mut sql = rewritten.clone();
            sql.replace_range(range.clone(), &literal);
            let candidate = bind_in_zones(&sql);
            if candidate[0] == current[0] && candidate != current {
                (rewritten, current) = (sql, candidate);
                break;
            }
        }
    }
    rewritten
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
