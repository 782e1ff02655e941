//! Recomputes views and statement results from scratch.

use std::collections::{BTreeMap, BTreeSet};

use rayon::prelude::*;

use super::tables::Tables;
use crate::freight::changes::FeedRow;
use crate::freight::reads::{Dashboard, PAGE_ROW_COUNT, Statement};
use crate::freight::schema::{DIMENSIONS, get_referenced_dimension};
use crate::freight::views::{FeedQuery, TOP_ROW_COUNT, View, ViewQuery};

const NULL: &str = "\\N";

/// A view's `units`, and its `total` in hundredths, for each key.
pub(super) type ViewRows = BTreeMap<u16, (i64, i64)>;

pub(super) fn compute_views(tables: &Tables, views: &[View]) -> Vec<ViewRows> {
    let rows = tables.group_by_depot();
    let feed_views = views.par_iter().map(|view| {
        let ViewQuery::Feed { feed, depots, query } = &view.query else { return ViewRows::new() };
        let mut groups = vec![Vec::new(); DIMENSIONS[view.key].row_count.into()];
        rows[*feed][depots.clone()]
            .iter()
            .flatten()
            .for_each(|entry| groups[usize::from(entry.1.references[view.key])].push(entry));
        let groups = groups.iter().enumerate().filter(|(_, group)| !group.is_empty());
        groups.filter_map(|(key, group)| Some((key as u16, aggregate_group(tables, *feed, *query, group)?))).collect()
    });
    let mut results: Vec<ViewRows> = feed_views.collect();
    for (index, view) in views.iter().enumerate() {
        match view.query {
            ViewQuery::Feed { .. } => {}
            ViewQuery::Balance([left, right]) => {
                let joined = results[left].iter().filter_map(|(key, a)| Some((*key, a, results[right].get(key)?)));
                results[index] = joined.map(|(key, a, b)| (key, (a.0 + b.0, a.1 - b.1))).collect();
            }
            ViewQuery::Combined([left, right]) => {
                let mut combined = results[left].clone();
                for (key, row) in &results[right] {
                    let sum = combined.entry(*key).or_default();
                    *sum = add_pairs(*sum, *row);
                }
                results[index] = combined;
            }
        }
    }
    results
}

fn add_pairs(left: (i64, i64), right: (i64, i64)) -> (i64, i64) {
    (left.0 + right.0, left.1 + right.1)
}

/// Returns `None` if a join leaves the group empty.
fn aggregate_group(tables: &Tables, feed: usize, query: FeedQuery, group: &[&(u32, FeedRow)]) -> Option<(i64, i64)> {
    let rows = || group.iter().map(|(_, row)| row);
    let amounts = || rows().map(|row| i64::from(row.amount_cents));
    let get_dimension = |row: &FeedRow, reference: usize| {
        tables.dimensions[get_referenced_dimension(feed, reference)][usize::from(row.references[reference])]
    };
    match query {
        FeedQuery::Rollup => Some((group.len() as i64, amounts().sum())),
        FeedQuery::StatusRollup { status } => {
            Some((rows().filter(|row| row.status == status).count() as i64, amounts().sum()))
        }
        FeedQuery::CostJoin { reference, tier } => {
            let joined =
                rows().map(|row| (row, get_dimension(row, reference))).filter(|(_, dimension)| dimension.tier != tier);
            joined
                .map(|(row, dimension)| (1, i64::from(row.amount_cents) * i64::from(dimension.rate)))
                .reduce(add_pairs)
        }
        FeedQuery::LateJoin => {
            let late = group.iter().filter_map(|(writer, row)| {
                let shipment = tables.find_shipment(*writer, row.get_parent_sequence())?;
                (row.delay_minutes? > shipment.delay_minutes?).then_some((1, shipment.amount_cents.into()))
            });
            late.reduce(add_pairs)
        }
        FeedQuery::CoverageJoin { reference, tier } => {
            Some((rows().filter(|row| get_dimension(row, reference).tier == tier).count() as i64, amounts().sum()))
        }
        FeedQuery::Extremes => {
            Some((rows().filter_map(|row| row.delay_minutes).min().unwrap_or(0).into(), amounts().max()?))
        }
        FeedQuery::DistinctRoutes => {
            Some((rows().map(|row| row.references[3]).collect::<BTreeSet<_>>().len() as i64, amounts().sum()))
        }
        FeedQuery::TopRows => {
            let mut sorted: Vec<i64> = amounts().collect();
            sorted.sort_unstable();
            sorted.iter().rev().take(TOP_ROW_COUNT).map(|amount| (1, *amount)).reduce(add_pairs)
        }
    }
}

fn format_measures(row: Option<&(i64, i64)>) -> [String; 2] {
    let Some((units, hundredths)) = row else { return [NULL.into(), NULL.into()] };
    let sign = if *hundredths < 0 { "-" } else { "" };
    [units.to_string(), format!("{sign}{}.{:02}", hundredths.abs() / 100, hundredths.abs() % 100)]
}

/// Returns the values of one view row in PostgreSQL's text format.
pub(super) fn format_row((key, row): (&u16, &(i64, i64))) -> [String; 3] {
    let [units, total] = format_measures(Some(row));
    [key.to_string(), units, total]
}

/// Returns the values of all result rows, without their timestamp column.
pub(super) fn compute_result(
    statement: Statement,
    key: u16,
    tables: &Tables,
    views: &[ViewRows],
    dashboards: &[Dashboard],
) -> Vec<String> {
    match statement {
        Statement::Joined(dashboard) => {
            let dashboard = &dashboards[dashboard];
            let measures = dashboard.views.iter().flat_map(|view| format_measures(views[*view].get(&key)));
            [tables.dimensions[dashboard.key][usize::from(key)].tier.to_string()].into_iter().chain(measures).collect()
        }
        Statement::Lookup(view) => {
            views[view].get(&key).into_iter().flat_map(|row| format_measures(Some(row))).collect()
        }
        Statement::Range(view) => views[view].range(key..).take(PAGE_ROW_COUNT).flat_map(format_row).collect(),
        Statement::Top(view) => {
            let mut rows: Vec<_> = views[view].iter().collect();
            rows.sort_by_key(|(key, (_, total))| (-total, **key));
            rows.into_iter().take(PAGE_ROW_COUNT).flat_map(format_row).collect()
        }
        Statement::Aggregate(view) => {
            let sums = views[view].values().copied().reduce(add_pairs);
            [views[view].len().to_string()].into_iter().chain(format_measures(sums.as_ref())).collect()
        }
    }
}
