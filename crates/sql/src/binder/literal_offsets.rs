//! Adds UTC offsets to the `timestamptz` literals of stored texts, so that they mean the same in every zone.
//!
//! Only binding decides the type of a string, so the binder records each conversion of one. Plans are not compared, because
//! folding hides constants.

use std::borrow::Cow;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use tidemark_catalog::{Catalog, StoredExpr, ViewEnvironment};
use tidemark_expr::{CastContext, ScalarExpr};
use tidemark_repr::work::charge_rows;
use tidemark_repr::{Arena, ScalarType, SqlResult, TimeZone, parse_text, to_text};

use super::Binder;
use super::catalog_reader::CatalogReader;
use super::stored::BindSyntax;
use crate::BindContext;
use crate::definition::{has_local_time, list_distant_zones};
use crate::parser::{list_string_literals, parse_expression, parse_query};

/// A conversion of a string literal to the type that its context gives it.
#[derive(PartialEq, Eq)]
pub(super) struct LiteralConversion {
    pub text: String,
    pub target: ScalarType,
}

impl LiteralConversion {
    fn compute_value(&self, zone: TimeZone) -> Option<ScalarExpr> {
        let literal = ScalarExpr::new_literal(self.text.as_str());
        literal.cast(ScalarType::Unknown, self.target, CastContext::Explicit, zone).ok()
    }

    fn depends_on_zone(&self) -> bool {
        let [western, eastern] = list_distant_zones().map(|zone| self.compute_value(zone));
        western != eastern
    }

    /// Returns the quoted literal with the offset that it has in `zone`.
    fn format_with_offset(&self, zone: TimeZone) -> Option<String> {
        let (arena, is_array) = (Arena::new(), self.target.get_element_type().is_some());
        let scalar_type = if is_array { ScalarType::TimestampTz.to_array().ok()? } else { ScalarType::TimestampTz };
        Some(format!("'{}'", to_text(parse_text(&self.text, scalar_type, zone, &arena).ok()?, scalar_type, zone)))
    }
}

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
    let context = BindContext { literal_time_zone: Some(zone), ..context.clone() };
    let rewritten = rewrite_literals(&stored.sql, zone, |sql| {
        let mut binder = Binder::new(CatalogReader::new(catalog, &context), &context, "");
        binder.collect_conversions(|binder| bind_syntax(binder, &parse_expression(sql)?))
    });
    rewritten.map_or(Cow::Borrowed(&stored.sql), Cow::Owned)
}

/// Returns the query `text` with an offset in each `timestamptz` literal, or `None` if it does not bind in `environment`.
pub(super) fn add_query_offsets(catalog: &Catalog, text: &str, environment: &ViewEnvironment) -> Option<String> {
    if list_local_times(text).is_empty() {
        return Some(text.to_owned());
    }
    rewrite_literals(text, environment.time_zone, |sql| {
        super::dump_analysis::bind_in_view(catalog, environment, |binder| {
            binder.collect_conversions(|binder| binder.bind_typed_query(&*parse_query(sql)?))
        })
    })
}

impl Binder<'_> {
    /// Returns the conversions of string literals that `bind_text` makes, in their order.
    fn collect_conversions<T>(
        &mut self,
        bind_text: impl FnOnce(&mut Self) -> SqlResult<T>,
    ) -> SqlResult<Vec<LiteralConversion>> {
        self.stored.literal_conversions = Some(Vec::new());
        bind_text(self)?;
        Ok(self.stored.literal_conversions.take().unwrap_or_default())
    }

    /// During [`Self::collect_conversions`], records that the untyped `value` gets the type `target`.
    pub(super) fn record_literal_conversion(&mut self, value: &ScalarExpr, target: ScalarType) {
        if let Some(conversions) = &mut self.stored.literal_conversions
            && let Some(text) = value.as_literal().and_then(|datum| datum.as_text())
        {
            conversions.push(LiteralConversion { text: text.to_owned(), target });
        }
    }
}

/// Returns the range and the value of each string of `sql` that can be a `timestamptz` without an offset.
fn list_local_times(sql: &str) -> Vec<(Range<usize>, String)> {
    let mut literals = list_string_literals(sql);
    literals.retain(|(_, text)| has_local_time(&BTreeSet::from([text.clone()])));
    literals
}

/// One string can occur with several types. An occurrence gets the offset of `zone` if that changes the text of a conversion
/// which depends on the zone, and the value of none. Returns `None` if `sql` does not bind.
fn rewrite_literals(
    sql: &str,
    zone: TimeZone,
    bind_text: impl Fn(&str) -> SqlResult<Vec<LiteralConversion>>,
) -> Option<String> {
    let conversions = bind_text(sql).ok()?;
    // Returns `None` if the query binds in another way, because two expressions are no longer equal.
    let check_replacements = |ranges: &[Range<usize>], literal: &str| {
        charge_rows(sql.len());
        let candidate = bind_text(&replace_ranges(sql, ranges.iter().map(|range| (range, literal)))).ok()?;
        let changes = Vec::from_iter(conversions.iter().zip(&candidate).filter(|(old, new)| old != new));
        (candidate.len() == conversions.len()).then(|| {
            changes.iter().any(|(old, _)| old.depends_on_zone())
                && changes.iter().all(|(old, new)| old.compute_value(zone) == new.compute_value(zone))
        })
    };
    let mut occurrences = BTreeMap::<_, Vec<_>>::new();
    list_local_times(sql).into_iter().for_each(|(range, text)| occurrences.entry(text).or_default().push(range));
    let mut replacements = BTreeMap::new();
    for (text, ranges) in occurrences {
        let local_times = conversions.iter().filter(|other| other.text == text && other.depends_on_zone());
        // A string can be both a `timestamptz` and an array of them.
        for literal in BTreeSet::from_iter(local_times.filter_map(|other| other.format_with_offset(zone))) {
            let (mut accepted, mut repeated) = (Vec::new(), Vec::new());
            for range in &ranges {
                match check_replacements(std::slice::from_ref(range), &literal) {
                    Some(is_accepted) => accepted.extend(is_accepted.then(|| range.clone())),
                    None => repeated.push(range.clone()),
                }
            }
            // A subquery that is a group key must have the same syntax in the select list.
            if repeated.len() > 1 && check_replacements(&repeated, &literal) == Some(true) {
                accepted.append(&mut repeated);
            }
            replacements.extend(accepted.into_iter().map(|range| (range.start, (range, literal.clone()))));
        }
    }
    Some(replace_ranges(sql, replacements.values().map(|(range, literal)| (range, literal.as_str()))))
}

/// `replacements` are in the order of `sql`.
fn replace_ranges<'a>(sql: &str, replacements: impl Iterator<Item = (&'a Range<usize>, &'a str)>) -> String {
    let (mut rewritten, mut start) = (String::new(), 0);
    for (range, literal) in replacements {
        rewritten.extend([&sql[start..range.start], literal]);
        start = range.end;
    }
    rewritten + &sql[start..]
}
