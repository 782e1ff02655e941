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
use crate::ast::TextOffset;
use crate::definition::{has_local_time, list_distant_zones};
use crate::parser::{CommonItems, list_string_literals, parse_expression, parse_query, split_comparisons};

/// The byte range of a string literal, and its new value.
type Replacement = (Range<usize>, String);

/// What one binding of a text does with its string literals.
#[derive(Default)]
pub(super) struct LiteralUses {
    /// In the order of the binding.
    conversions: Vec<LiteralConversion>,
    common_items: CommonItems,
}

/// A conversion of a string literal to the type that its context gives it.
#[derive(PartialEq, Eq)]
struct LiteralConversion {
    text: String,
    target: ScalarType,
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

    /// Returns the string with the offset that it has in `zone`.
    fn format_with_offset(&self, zone: TimeZone) -> Option<String> {
        let (arena, is_array) = (Arena::new(), self.target.get_element_type().is_some());
        let scalar_type = if is_array { ScalarType::TimestampTz.to_array().ok()? } else { ScalarType::TimestampTz };
        Some(to_text(parse_text(&self.text, scalar_type, zone, &arena).ok()?, scalar_type, zone))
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
    let rewritten = rewrite_literals(&stored.sql, false, zone, |sql| {
        let mut binder = Binder::new(CatalogReader::new(catalog, &context), &context, "");
        binder.collect_literal_uses(|binder| bind_syntax(binder, &parse_expression(sql)?))
    });
    rewritten.map_or(Cow::Borrowed(&stored.sql), Cow::Owned)
}

/// Returns the query `text` with an offset in each `timestamptz` literal, or `None` if it does not bind in `environment`.
pub(super) fn add_query_offsets(catalog: &Catalog, text: &str, environment: &ViewEnvironment) -> Option<String> {
    if list_local_times(text).is_empty() {
        return Some(text.to_owned());
    }
    rewrite_literals(text, true, environment.time_zone, |sql| {
        super::dump_analysis::bind_in_view(catalog, environment, |binder| {
            binder.collect_literal_uses(|binder| binder.bind_typed_query(&*parse_query(sql)?))
        })
    })
}

impl Binder<'_> {
    /// Returns what `bind_text` does with string literals. As for the types of parameters, every expression is bound on its
    /// own, also one that repeats a group key or a result column. So the text of one literal has no effect on another.
    fn collect_literal_uses<T>(&mut self, bind_text: impl FnOnce(&mut Self) -> SqlResult<T>) -> SqlResult<LiteralUses> {
        (self.stored.literal_uses, self.is_inferring_types) = (Some(LiteralUses::default()), true);
        bind_text(self)?;
        Ok(self.stored.literal_uses.take().unwrap_or_default())
    }

    /// During [`Self::collect_literal_uses`], records that the untyped `value` gets the type `target`.
    pub(super) fn record_literal_conversion(&mut self, value: &ScalarExpr, target: ScalarType) {
        if let Some(uses) = &mut self.stored.literal_uses
            && let Some(text) = value.as_literal().and_then(|datum| datum.as_text())
        {
            uses.conversions.push(LiteralConversion { text: text.to_owned(), target });
        }
    }

    /// Likewise records that the items at `indexes` of the `IN` list with `end` get one common type.
    pub(super) fn record_common_items(&mut self, TextOffset(end): TextOffset, indexes: &[usize]) {
        // The offsets in the body of a function that is defined in SQL belong to another text.
        if let (Some(uses), None) = (&mut self.stored.literal_uses, &self.macro_arguments) {
            uses.common_items.insert(end, indexes.to_vec());
        }
    }
}

/// Returns the range and the value of each string of `sql` that can be a `timestamptz` without an offset.
fn list_local_times(sql: &str) -> Vec<(Range<usize>, String)> {
    let mut literals = list_string_literals(sql);
    literals.retain(|(_, text)| has_local_time(&BTreeSet::from([text.clone()])));
    literals
}

/// Returns the query or expression `sql` with the offsets of `zone`, or `None` if it does not bind.
///
/// `BETWEEN` and `IN` can read their operand with several types, as in `'2020-01-01' BETWEEN note AND sent_at`. If only some
/// of those allow an offset, each comparison first gets its own copy of the operand.
fn rewrite_literals(
    sql: &str,
    is_query: bool,
    zone: TimeZone,
    bind_text: impl Fn(&str) -> SqlResult<LiteralUses>,
) -> Option<String> {
    let uses = bind_text(sql).ok()?;
    let (rewritten, conflict_offsets) = insert_offsets(sql, &uses.conversions, zone, &bind_text);
    if conflict_offsets.is_empty() {
        return Some(rewritten);
    }
    let split_sql = split_comparisons(sql, is_query, &conflict_offsets, &uses.common_items).filter(|text| text != sql);
    let rewrite_split =
        |text: String| Some(insert_offsets(&text, &bind_text(&text).ok()?.conversions, zone, &bind_text).0);
    Some(split_sql.and_then(rewrite_split).unwrap_or(rewritten))
}

/// One string can occur with several types. An occurrence in `sql` gets the offset of `zone` if that changes the text of one of
/// `conversions` which depends on the zone, and the value of none. Also returns the byte offset of each other occurrence that
/// may have such a conversion.
fn insert_offsets(
    sql: &str,
    conversions: &[LiteralConversion],
    zone: TimeZone,
    bind_text: &impl Fn(&str) -> SqlResult<LiteralUses>,
) -> (String, Vec<usize>) {
    // Returns whether the occurrences of `group` depend on the zone, or `None` if they may and cannot be replaced.
    let check_replacements = |group: &[Replacement]| {
        charge_rows(sql.len());
        let candidate = bind_text(&replace_ranges(sql, group)).ok()?.conversions;
        let changes = Vec::from_iter(conversions.iter().zip(&candidate).filter(|(old, new)| old != new));
        let is_local_time = changes.iter().any(|(old, _)| old.depends_on_zone());
        let has_same_values = changes.iter().all(|(old, new)| old.compute_value(zone) == new.compute_value(zone));
        (candidate.len() == conversions.len() && (has_same_values || !is_local_time)).then_some(is_local_time)
    };
    let (mut replacements, mut conflict_offsets) = (BTreeMap::new(), Vec::new());
    for group in group_replacements(sql, conversions, zone, bind_text) {
        match check_replacements(&group) {
            Some(true) => replacements.extend(group.into_iter().map(|replacement| (replacement.0.start, replacement))),
            Some(false) => {}
            None => conflict_offsets.extend(group.iter().map(|(range, _)| range.start)),
        }
    }
    conflict_offsets.retain(|offset| !replacements.contains_key(offset));
    (replace_ranges(sql, replacements.values()), conflict_offsets)
}

/// Lists the possible replacements of the local times of `sql`. Those of one group have the same effect on conversions to the
/// same types, so one binding checks them all.
fn group_replacements(
    sql: &str,
    conversions: &[LiteralConversion],
    zone: TimeZone,
    bind_text: &impl Fn(&str) -> SqlResult<LiteralUses>,
) -> Vec<Vec<Replacement>> {
    // A string can be both a `timestamptz` and an array of them.
    let mut literals = BTreeMap::<_, BTreeSet<_>>::new();
    for conversion in conversions.iter().filter(|conversion| conversion.depends_on_zone()) {
        literals.entry(conversion.text.as_str()).or_default().extend(conversion.format_with_offset(zone));
    }
    let mut occurrences = list_local_times(sql);
    occurrences.retain(|(_, text)| literals.contains_key(text.as_str()));
    let targets =
        (occurrences.len() > 1).then(|| find_target_types(sql, &occurrences, conversions, bind_text)).flatten();
    let mut groups = BTreeMap::<_, Vec<_>>::new();
    for (index, (range, text)) in occurrences.iter().enumerate() {
        for (literal_index, literal) in literals[text.as_str()].iter().enumerate() {
            let compute_effect = |&target: &ScalarType| {
                let [old, new] = [text, literal].map(|text| LiteralConversion { text: text.clone(), target });
                (target, old == new, old.depends_on_zone(), old.compute_value(zone) == new.compute_value(zone))
            };
            // If the types are unknown, each occurrence has its own group.
            let effects = targets.as_ref().map(|targets| Vec::from_iter(targets[index].iter().map(compute_effect)));
            groups.entry((literal_index, effects.ok_or(index))).or_default().push((range.clone(), literal.clone()));
        }
    }
    groups.into_values().collect()
}

/// Returns the types to which each of `occurrences` is converted. It binds `sql` once, with the index of each occurrence
/// appended to it as a binary number of spaces and tabs. Returns `None` if that does not give the types of `conversions`.
fn find_target_types(
    sql: &str,
    occurrences: &[(Range<usize>, String)],
    conversions: &[LiteralConversion],
    bind_text: &impl Fn(&str) -> SqlResult<LiteralUses>,
) -> Option<Vec<BTreeSet<ScalarType>>> {
    let tag_occurrence = |(index, (range, text)): (usize, &(Range<usize>, String))| {
        let tag = (0..=occurrences.len().ilog2()).map(|bit| if index >> bit & 1 == 0 { ' ' } else { '\t' });
        (range.clone(), text.chars().chain(tag).collect())
    };
    let tagged: Vec<Replacement> = occurrences.iter().enumerate().map(tag_occurrence).collect();
    charge_rows(sql.len());
    let tagged_conversions = bind_text(&replace_ranges(sql, &tagged)).ok()?.conversions;
    if !tagged_conversions.iter().map(|new| new.target).eq(conversions.iter().map(|old| old.target)) {
        return None;
    }
    let indexes = BTreeMap::from_iter(tagged.iter().enumerate().map(|(index, (_, text))| (text, index)));
    let mut targets = vec![BTreeSet::new(); occurrences.len()];
    for (_, new) in conversions.iter().zip(&tagged_conversions).filter(|(old, new)| old != new) {
        targets[*indexes.get(&new.text)?].insert(new.target);
    }
    Some(targets)
}

/// `replacements` are in the order of `sql`.
fn replace_ranges<'a>(sql: &str, replacements: impl IntoIterator<Item = &'a Replacement>) -> String {
    let (mut rewritten, mut start) = (String::new(), 0);
    for (range, text) in replacements {
        rewritten.extend([&sql[start..range.start], "'", &text.replace('\'', "''"), "'"]);
        start = range.end;
    }
    rewritten + &sql[start..]
}
