//! Adds UTC offsets to the `timestamptz` literals of defaults and checks, so that their text means the same in every zone.

use std::collections::BTreeSet;

use tidemark_catalog::{Catalog, Item, StoredExpr, Table};
use tidemark_repr::work::charge_rows;
use tidemark_repr::{Arena, ScalarType, TimeZone, parse_text, to_text};

use super::Binder;
use super::catalog_reader::CatalogReader;
use super::stored::BindSyntax;
use crate::BindContext;
use crate::ast::ObjectName;
use crate::definition::{has_local_time, list_distant_zones};
use crate::parser::{list_string_literals, parse_expression};

/// Returns `table`, which belongs to `item`, with an offset in each `timestamptz` literal.
pub(crate) fn add_literal_offsets(catalog: &Catalog, item: &Item, table: &Table) -> Table {
    let mut rewritten = table.clone();
    for (default, column) in rewritten.defaults.iter_mut().zip(&table.columns) {
        if let Some(default) = default {
            rewrite_literals(catalog, default, |binder, syntax| binder.bind_default_value(syntax, column));
        }
    }
    for check in &mut rewritten.checks {
        rewrite_literals(catalog, &mut check.predicate, |binder, syntax| {
            binder.bind_check_predicate(syntax, ObjectName::from(&item.name), table)
        });
    }
    rewritten
}

/// Only binding decides the type of a string. It is a `timestamptz` if the offset changes the bound expression in another
/// zone, but not in its own.
fn rewrite_literals(catalog: &Catalog, stored: &mut StoredExpr, bind_syntax: impl BindSyntax) {
    let mut literals = list_string_literals(&stored.sql);
    literals.retain(|(_, text)| has_local_time(&BTreeSet::from([text.clone()])));
    if literals.is_empty() {
        return;
    }
    let context = BindContext::default();
    let binder = Binder::new(CatalogReader::new(catalog, &context), &context, "");
    let Some(zone) = binder.find_expression_zone(stored, &bind_syntax) else { return };
    let [western_zone, eastern_zone] = list_distant_zones();
    let bind_in_zones = |sql: &str| {
        charge_rows(sql.len());
        let syntax = parse_expression(sql).ok();
        [zone, western_zone, eastern_zone].map(|literal_zone| {
            let context = BindContext { literal_time_zone: Some(literal_zone), ..BindContext::default() };
            bind_syntax(&mut Binder::new(CatalogReader::new(catalog, &context), &context, ""), syntax.as_ref()?).ok()
        })
    };
    let mut current = bind_in_zones(&stored.sql);
    for (range, text) in literals.into_iter().rev() {
        for literal in format_with_offsets(&text, zone) {
            let mut sql = stored.sql.clone();
            sql.replace_range(range.clone(), &literal);
            let candidate = bind_in_zones(&sql);
            if candidate[0] == current[0] && candidate != current {
                (stored.sql, current) = (sql, candidate);
                break;
            }
        }
    }
}

/// Returns the quoted literals of `text` in `zone` as a `timestamptz` and as an array of them. One text can be both.
fn format_with_offsets(text: &str, zone: TimeZone) -> Vec<String> {
    let arena = Arena::new();
    let format_literal = |scalar_type| {
        Some(format!("'{}'", to_text(parse_text(text, scalar_type, zone, &arena).ok()?, scalar_type, zone)))
    };
    std::iter::once(ScalarType::TimestampTz)
        .chain(ScalarType::TimestampTz.to_array())
        .filter_map(format_literal)
        .collect()
}
