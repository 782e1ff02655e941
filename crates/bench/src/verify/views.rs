//! Recomputes the views that have one row per dimension key.

use std::collections::{BTreeMap, BTreeSet};

use rayon::prelude::*;

use super::tables::{RowsByDepot, Tables};
use crate::freight::changes::FeedRow;
use crate::freight::schema::{DEPOT_COUNT, DIMENSIONS, SHIPMENT_FEED, get_referenced_dimension};
use crate::freight::views::{FeedQuery, TOP_ROW_COUNT, View, ViewQuery};

/// A view's `units`, and its `total` in hundredths, for each key.
pub(super) type ViewRows = BTreeMap<u16, (i64, i64)>;

/// Returns the rows of each rollup at `timestamp`, and no rows for the other views.
pub(super) fn compute_views(tables: &Tables, rows: &RowsByDepot, views: &[View], timestamp: u64) -> Vec<ViewRows> {
    let feed_views = views.par_iter().map(|view| {
        let ViewQuery::Feed { feed, depots, query } = &view.query else { return ViewRows::new() };
        let mut groups = vec![Vec::new(); DIMENSIONS[view.key].row_count.into()];
        rows[*feed][depots.clone().unwrap_or(0..DEPOT_COUNT)]
            .iter()
            .flatten()
            .for_each(|entry| groups[usize::from(entry.1.references[view.key])].push(entry));
        let groups = groups.iter().enumerate().filter(|(_, group)| !group.is_empty());
        groups
            .filter_map(|(key, group)| Some((key as u16, aggregate_group(tables, *feed, *query, group, timestamp)?)))
            .collect()
    });
    let mut results: Vec<ViewRows> = feed_views.collect();
    for (index, view) in views.iter().enumerate() {
        match view.query {
            ViewQuery::Feed { .. } | ViewQuery::List { .. } | ViewQuery::Shipment(_) => {}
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

pub(super) fn add_pairs(left: (i64, i64), right: (i64, i64)) -> (i64, i64) {
    (left.0 + right.0, left.1 + right.1)
}

/// Returns `None` if a join or a filter leaves the group empty.
fn aggregate_group(
    tables: &Tables,
    feed: usize,
    query: FeedQuery,
    group: &[&(u32, FeedRow)],
    timestamp: u64,
) -> Option<(i64, i64)> {
    let rows = || group.iter().map(|(_, row)| row);
    let amounts = || rows().map(|row| i64::from(row.amount_cents));
    let get_dimension = |row: &FeedRow, reference: usize| {
        tables.dimensions[get_referenced_dimension(feed, reference)][usize::from(row.references[reference])]
    };
    let sum_matching_rows = |predicate: &dyn Fn(&FeedRow) -> bool| {
        rows().filter(|row| predicate(row)).map(|row| (1, row.amount_cents.into())).reduce(add_pairs)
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
                let shipment = tables.find_row(SHIPMENT_FEED, *writer, row.get_parent_sequence())?;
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
        FeedQuery::ShipmentJoin { status } => {
            let joined = group.iter().filter_map(|(writer, row)| {
                let shipment = tables.find_row(SHIPMENT_FEED, *writer, row.get_parent_sequence())?;
                Some(((shipment.status == status).into(), row.amount_cents.into()))
            });
            joined.reduce(add_pairs)
        }
        FeedQuery::Recent { window_ms } => sum_matching_rows(&|row| timestamp < row.event_ms + window_ms),
        FeedQuery::Overdue => sum_matching_rows(&|row| !row.is_delivered() && timestamp > row.get_due_ms()),
        FeedQuery::TopRows => {
            let mut sorted: Vec<i64> = amounts().collect();
            sorted.sort_unstable();
            sorted.iter().rev().take(TOP_ROW_COUNT).map(|amount| (1, *amount)).reduce(add_pairs)
        }
    }
}
