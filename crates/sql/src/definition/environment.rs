//! Recovers the environment of a definition that was stored without one, from its text and its plan.

use std::borrow::Cow;
use std::collections::{BTreeMap, BTreeSet};

use tidemark_catalog::{Catalog, Item, QualifiedName, StoredExpr, ViewEnvironment, ViewInput};
use tidemark_expr::{RelationExpr, ScalarExpr};
use tidemark_repr::{Arena, Datum, ScalarType, SqlResult, TimeZone, parse_text};

use super::PlanFeatures;
use crate::ast::ObjectName;
use crate::binder::bind_in_environment;
use crate::parser::ReferencedNames;

/// Each line has a system relation and its columns in the last build that stored views without an environment.
const FORMAT_1_SYSTEM_COLUMNS: &str = include_str!("format_1_system_columns.txt");

/// Returns the query of `item` with its environment, if it is a plain or a materialized view.
pub(crate) fn find_view_source<'a>(catalog: &Catalog, item: &'a Item) -> Option<(&'a str, Cow<'a, ViewEnvironment>)> {
    let (text, plan, environment) = item.get_view_parts()?;
    match environment {
        Some(environment) => Some((text, Cow::Borrowed(environment))),
        None => Some((text, Cow::Owned(recover_environment(catalog, item, text, plan)))),
    }
}

fn recover_environment(catalog: &Catalog, view: &Item, text: &str, plan: &RelationExpr) -> ViewEnvironment {
    let (mut arities, mut system_names, mut scalars) = (BTreeMap::new(), BTreeSet::new(), Vec::new());
    plan.visit(&mut |operator| {
        scalars.extend(operator.list_scalars());
        match operator {
            RelationExpr::Get { collection, arity, .. } => {
                // An inlined plain view can be older than an added column. The view's own reference is the newest.
                let max_arity = arities.entry(*collection).or_insert(0);
                *max_arity = (*arity).max(*max_arity);
            }
            RelationExpr::System { name, .. } => drop(system_names.insert(name.as_str())),
            _ => {}
        }
    });
    let read_ids: BTreeSet<_> = catalog.list_read_inputs(view).into_iter().map(|item| item.id).collect();
    let items = view.dependencies.iter().filter_map(|id| catalog.get_item(*id)).map(|item| {
        let arity = arities.get(&item.id).copied().unwrap_or(usize::MAX);
        let columns = item.list_visible_columns().filter(|(index, _)| *index < arity);
        let columns = columns.map(|(_, column)| column.name.clone()).collect();
        ViewInput { name: item.name.clone(), columns, is_read: read_ids.contains(&item.id) }
    });
    let system_relations = FORMAT_1_SYSTEM_COLUMNS.lines().filter_map(|line| {
        let (name, columns) = line.split_once(' ').filter(|(name, _)| system_names.contains(name))?;
        let columns = columns.split(' ').map(String::from).collect();
        let (schema, item) = name.split_once('.')?;
        Some(ViewInput {
            name: QualifiedName { schema: schema.to_owned(), item: item.to_owned() },
            columns,
            is_read: true,
        })
    });
    let referenced = ReferencedNames::scan(text);
    let mut inputs: Vec<_> = system_relations.chain(items).collect();
    // Of several relations with one name, all but one must appear with their schema.
    inputs.sort_by_key(|input| (referenced.names.contains(&ObjectName::from(&input.name)), !input.is_read));
    let time_zone = plan.find_time_zone().unwrap_or_else(|| search_time_zone(&referenced.strings, &scalars));
    resolve_ambiguous_names(catalog, view, plan, &referenced, ViewEnvironment { time_zone, inputs })
}

/// If all inputs of one name appear with their schema, the text does not say which of them the unqualified name is.
/// Moves the one to the front with which the text gives the nearest plan to the `stored` one.
fn resolve_ambiguous_names(
    catalog: &Catalog,
    view: &Item,
    stored: &RelationExpr,
    referenced: &ReferencedNames,
    mut environment: ViewEnvironment,
) -> ViewEnvironment {
    let names = BTreeSet::from_iter(environment.inputs.iter().map(|input| input.name.item.clone()));
    for name in names {
        let inputs = &environment.inputs;
        let indexes = Vec::from_iter((0..inputs.len()).filter(|index| inputs[*index].name.item == name));
        let is_qualified = |index: &usize| referenced.names.contains(&ObjectName::from(&inputs[*index].name));
        if indexes.len() < 2
            || !indexes.iter().all(is_qualified)
            || !referenced.names.contains(&ObjectName { schema: None, name })
        {
            continue;
        }
        let candidates = indexes.iter().filter_map(|index| {
            let mut candidate = environment.clone();
            candidate.inputs.swap(indexes[0], *index);
            let plan = bind_in_environment(catalog, view, &candidate).ok()?;
            Some((PlanFeatures::new(stored).measure_distance(&plan), candidate))
        });
        if let Some((_, nearest)) = candidates.min_by_key(|(distance, _)| *distance) {
            environment = nearest;
        }
    }
    environment
}

/// Returns the zone of the literals in the text of `stored`.
pub(crate) fn find_literal_time_zone(stored: &StoredExpr) -> TimeZone {
    let known = stored.time_zone.or_else(|| stored.expression.find_time_zone());
    known.unwrap_or_else(|| search_time_zone(&ReferencedNames::scan(&stored.sql).strings, &[&stored.expression]))
}

/// Returns whether one of `strings` is a `timestamptz` literal without an offset.
pub(crate) fn has_local_time(strings: &BTreeSet<String>) -> bool {
    let other_zone = TimeZone::from_offset(3600);
    parse_instants(strings, TimeZone::UTC) != parse_instants(strings, other_zone)
}

/// Returns two zones that differ in both the date and the time of every instant.
pub(crate) fn list_distant_zones() -> [TimeZone; 2] {
    [-12, 14].map(|hours| TimeZone::from_offset(hours * 3600))
}

/// Lists the zones in which a definition can have been created, the simplest first.
fn list_candidate_zones() -> impl Iterator<Item = TimeZone> {
    // Every offset in use today is a multiple of 15 minutes, of less than 16 hours.
    let fixed_zones = (-63..=63).map(|quarter_hours| TimeZone::from_offset(quarter_hours * 900));
    std::iter::once(TimeZone::UTC).chain(fixed_zones).chain(TimeZone::list_named())
}

/// Returns the first zone in which `bind_plan` gives the most of the constants of `stored`, unless it fails in all.
pub(crate) fn select_nearest_zone(
    preferred_zones: impl IntoIterator<Item = TimeZone>,
    stored: &RelationExpr,
    bind_plan: impl Fn(TimeZone) -> SqlResult<RelationExpr>,
) -> Option<TimeZone> {
    let (features, mut nearest_zone, mut min_missing_count) = (PlanFeatures::new(stored), None, usize::MAX);
    for zone in preferred_zones.into_iter().chain(list_candidate_zones()) {
        match bind_plan(zone).map(|plan| features.count_missing_from(&PlanFeatures::new(&plan))) {
            Ok(0) => return Some(zone),
            Ok(count) if count < min_missing_count => (nearest_zone, min_missing_count) = (Some(zone), count),
            _ => {}
        }
    }
    nearest_zone
}

/// Returns the first zone in which `strings` give the most of the constants that they were folded to in `scalars`.
fn search_time_zone(strings: &BTreeSet<String>, scalars: &[&ScalarExpr]) -> TimeZone {
    let mut constants = Vec::new();
    for scalar in scalars {
        scalar.visit(&mut |node| collect_instants(node.as_literal().unwrap_or(Datum::Null), &mut constants));
    }
    let constants = BTreeSet::from_iter(constants);
    let max_match_count = parse_instants(strings, TimeZone::UTC).len().min(constants.len());
    let (mut best_zone, mut best_match_count) = (TimeZone::UTC, 0);
    for zone in list_candidate_zones() {
        if best_match_count == max_match_count {
            break;
        }
        let match_count = BTreeSet::from_iter(parse_instants(strings, zone)).intersection(&constants).count();
        if match_count > best_match_count {
            (best_zone, best_match_count) = (zone, match_count);
        }
    }
    best_zone
}

/// Returns the instants of those of `strings` that are a `timestamptz` or an array of them.
fn parse_instants(strings: &BTreeSet<String>, zone: TimeZone) -> Vec<i64> {
    let (arena, mut instants) = (Arena::new(), Vec::new());
    for scalar_type in std::iter::once(ScalarType::TimestampTz).chain(ScalarType::TimestampTz.to_array()) {
        for datum in strings.iter().filter_map(|text| parse_text(text, scalar_type, zone, &arena).ok()) {
            collect_instants(datum, &mut instants);
        }
    }
    instants
}

fn collect_instants(datum: Datum<'_>, instants: &mut Vec<i64>) {
    match datum {
        Datum::TimestampTz(instant_us) => instants.push(instant_us),
        // A constant that is compared with `mz_now()` is folded to milliseconds.
        Datum::Int(instant_ms) => instants.extend(instant_ms.checked_mul(1000)),
        Datum::Array(elements) => elements.iter().for_each(|element| collect_instants(element, instants)),
        _ => {}
    }
}
