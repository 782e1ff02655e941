//! Recovers the environment of a definition that was stored without one, from its text and its plan.

use std::borrow::Cow;
use std::collections::BTreeSet;

use tidemark_catalog::{Catalog, Item, QualifiedName, StoredExpr, ViewEnvironment, ViewInput, find_input_arities};
use tidemark_expr::{RelationExpr, ScalarExpr};
use tidemark_repr::{Arena, Datum, ScalarType, SqlResult, TimeZone, parse_text};

use super::{list_nearest, select_unambiguous};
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
    let (arities, mut system_names, mut scalars) = (find_input_arities(plan), BTreeSet::new(), Vec::new());
    plan.visit(&mut |operator| {
        scalars.extend(operator.list_scalars());
        if let RelationExpr::System { name, .. } = operator {
            system_names.insert(name.as_str());
        }
    });
    let read_ids: BTreeSet<_> = catalog.list_read_inputs(view).into_iter().map(|item| item.id).collect();
    let items = view.dependencies.iter().filter_map(|id| catalog.get_item(*id)).map(|item| {
        let arity = arities.get(&item.id).copied().unwrap_or(usize::MAX);
        let columns = item.list_visible_columns().filter(|(index, _)| *index < arity);
        let columns = columns.map(|(_, column)| column.name.clone()).collect();
        ViewInput { name: item.name.clone(), columns, is_read: read_ids.contains(&item.id), item: None }
    });
    let system_relations = FORMAT_1_SYSTEM_COLUMNS.lines().filter_map(|line| {
        let (name, columns) = line.split_once(' ').filter(|(name, _)| system_names.contains(name))?;
        let columns = columns.split(' ').map(String::from).collect();
        let (schema, item) = name.split_once('.')?;
        Some(ViewInput {
            name: QualifiedName { schema: schema.to_owned(), item: item.to_owned() },
            columns,
            is_read: true,
            item: None,
        })
    });
    let referenced = ReferencedNames::scan(text);
    let mut inputs: Vec<_> = system_relations.chain(items).collect();
    // Of several relations with one name, all but one must appear with their schema.
    inputs.sort_by_key(|input| (referenced.names.contains(&ObjectName::from(&input.name)), !input.is_read));
    let time_zone = plan.find_time_zone().unwrap_or_else(|| search_time_zone(&referenced.strings, &scalars));
    let environment = ViewEnvironment::new(time_zone, inputs);
    list_input_orders(catalog, view, &environment).into_iter().next().unwrap_or(environment)
}

/// Fails with 0A000 unless the stored plan of `view` determines what each name in its recovered `environment` means.
pub(crate) fn check_input_names(catalog: &Catalog, view: &Item, environment: &ViewEnvironment) -> SqlResult<()> {
    let bind_plan = |candidate: &_| bind_in_environment(catalog, view, candidate);
    select_unambiguous(list_input_orders(catalog, view, environment), bind_plan, "search path").map(drop)
}

/// If all inputs of one name appear with their schema, the text does not say which of them the unqualified name is.
/// Lists the orders of the inputs that give the nearest plan to the stored one, or none if there is no such name.
fn list_input_orders(catalog: &Catalog, view: &Item, environment: &ViewEnvironment) -> Vec<ViewEnvironment> {
    let (text, stored, _) = view.get_view_parts().expect("the item is a view");
    let (referenced, inputs) = (ReferencedNames::scan(text).names, &environment.inputs);
    let mut orders: Vec<ViewEnvironment> = Vec::new();
    for name in BTreeSet::from_iter(inputs.iter().map(|input| input.name.item.clone())) {
        let indexes = Vec::from_iter((0..inputs.len()).filter(|index| inputs[*index].name.item == name));
        let is_qualified = |index: &usize| referenced.contains(&ObjectName::from(&inputs[*index].name));
        if indexes.len() < 2
            || !indexes.iter().all(is_qualified)
            || !referenced.contains(&ObjectName { schema: None, name })
        {
            continue;
        }
        // Varying only the first order keeps their number linear in that of the inputs.
        let base = orders.first().unwrap_or(environment).clone();
        let candidates = indexes.iter().map(|index| {
            let mut candidate = base.clone();
            candidate.inputs.swap(indexes[0], *index);
            candidate
        });
        let candidates = candidates.chain(orders.into_iter().skip(1));
        orders = list_nearest(stored, candidates, |candidate| bind_in_environment(catalog, view, candidate));
    }
    orders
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

/// Returns whether `bind_plan` differs between zones that give an instant other dates, hours and minutes.
pub(crate) fn depends_on_zone(bind_plan: impl Fn(&TimeZone) -> SqlResult<RelationExpr>) -> bool {
    let plan = bind_plan(&TimeZone::from_offset(5 * 3600 + 45 * 60));
    list_distant_zones().iter().any(|zone| bind_plan(zone) != plan)
}

/// Lists the zones in which a definition can have been created: `preferred_zones`, and then the simplest first.
pub(crate) fn list_candidate_zones(
    preferred_zones: impl IntoIterator<Item = TimeZone>,
) -> impl Iterator<Item = TimeZone> {
    // Every offset in use today is a multiple of 15 minutes, of less than 16 hours.
    let fixed_zones = (-63..=63).map(|quarter_hours| TimeZone::from_offset(quarter_hours * 900));
    preferred_zones.into_iter().chain([TimeZone::UTC]).chain(fixed_zones).chain(TimeZone::list_named())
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
    for zone in list_candidate_zones([]) {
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
