//! The expected results of statements and subscriptions at one timestamp.

use std::cmp::Reverse;

use super::shipments;
use super::tables::{RowsByDepot, Tables};
use super::views::{ViewRows, add_pairs, compute_views};
use crate::freight::reads::{Dashboard, LIST_ROW_LIMIT, PAGE_ROW_COUNT, ReadKeys, Statement};
use crate::freight::views::{View, ViewQuery};
use crate::record::Digest;

const NULL: &str = "\\N";

pub(super) struct Snapshot<'a> {
    tables: &'a Tables<'a>,
    views: &'a [View],
    feed_rows: RowsByDepot,
    /// The rows of each view that has one row per dimension key.
    rollups: Vec<ViewRows>,
}

impl<'a> Snapshot<'a> {
    /// `tables` must have been advanced to `timestamp`.
    pub(super) fn compute(tables: &'a Tables<'a>, views: &'a [View], timestamp: u64) -> Self {
        let feed_rows = tables.group_by_depot();
        Self { tables, views, rollups: compute_views(tables, &feed_rows, views, timestamp), feed_rows }
    }

    /// Returns the values of all result rows, without their timestamp column.
    pub(super) fn compute_result(&self, statement: Statement, keys: ReadKeys, dashboards: &[Dashboard]) -> Vec<String> {
        let key = keys.dimension_id;
        match statement {
            Statement::Joined(dashboard) => self.compute_joined_row(&dashboards[dashboard], keys),
            Statement::Lookup(view) => {
                self.rollups[view].get(&key).into_iter().flat_map(|row| format_measures(Some(row))).collect()
            }
            Statement::Range(view) => {
                self.rollups[view].range(key..).take(PAGE_ROW_COUNT).flat_map(format_row).collect()
            }
            Statement::Top(view) => {
                let mut rows: Vec<_> = self.rollups[view].iter().collect();
                rows.sort_by_key(|(key, (_, total))| (-total, **key));
                rows.into_iter().take(PAGE_ROW_COUNT).flat_map(format_row).collect()
            }
            Statement::Aggregate(view) => {
                let measures = self.list_measures(view);
                let sums = measures.iter().copied().reduce(add_pairs);
                [measures.len().to_string()].into_iter().chain(format_measures(sums.as_ref())).collect()
            }
            Statement::List(view) => self.compute_list(view, key).into_iter().take(LIST_ROW_LIMIT).flatten().collect(),
            Statement::Shipment(view) => self.find_shipment_row(view, keys.shipment_id).into_iter().flatten().collect(),
        }
    }

    /// Returns the sum of the digests of the rows of `view`, or of those with `key`.
    pub(super) fn compute_stream_sum(&self, view: usize, key: Option<u16>) -> u64 {
        let rows = &self.rollups[view];
        let digests: Vec<Digest> = match key {
            None => rows.iter().map(|row| Digest::default().extend(format_row(row))).collect(),
            Some(key) if self.views[view].is_rollup() => {
                rows.range(key..=key).map(|row| Digest::default().extend(format_row(row))).collect()
            }
            Some(key) => {
                let key_digest = Digest::default().extend([key.to_string()]);
                self.compute_list(view, key).into_iter().map(|row| key_digest.extend(row)).collect()
            }
        };
        digests.into_iter().fold(0, |sum, digest| sum.wrapping_add(digest.0))
    }

    fn compute_joined_row(&self, dashboard: &Dashboard, keys: ReadKeys) -> Vec<String> {
        let key = keys.dimension_id;
        let mut values = vec![self.tables.dimensions[dashboard.key][usize::from(key)].tier.to_string()];
        values.extend(dashboard.views.iter().flat_map(|view| format_measures(self.rollups[*view].get(&key))));
        if let Some(view) = dashboard.list_view {
            let rows = self.compute_list(view, key);
            let entries: Vec<String> = rows.iter().take(LIST_ROW_LIMIT).map(|row| row.join(":")).collect();
            values.push(if entries.is_empty() { NULL.into() } else { entries.join(",") });
        }
        for view in &dashboard.shipment_views {
            values.extend(self.find_shipment_row(*view, keys.shipment_id).unwrap_or([NULL; 3].map(String::from)));
        }
        values
    }

    /// Returns the `id`, `units` and `total` of all rows of a list with `key`, in the order in which it is read.
    pub(super) fn compute_list(&self, view: usize, key: u16) -> Vec<[String; 3]> {
        let mut rows = self.select_list_rows(view, Some(key));
        rows.sort_unstable_by_key(|(id, (units, _))| (Reverse(*units), *id));
        rows.iter().map(|(id, measures)| format_row((id, measures))).collect()
    }

    /// Returns the `id` and the measures of the rows of a list view, or of those with `key`.
    fn select_list_rows(&self, view: usize, key: Option<u16>) -> Vec<(u64, (i64, i64))> {
        let view = &self.views[view];
        let ViewQuery::List { feed, depots } = &view.query else { panic!("{} is not a list view", view.name) };
        let rows = self.feed_rows[*feed][depots.clone()].iter().flatten();
        let rows = rows.filter(|(_, row)| key.is_none_or(|key| row.list_keys[view.key] == key));
        let delayed = rows.filter_map(|(writer, row)| {
            let delay_minutes = row.delay_minutes.filter(|delay_minutes| *delay_minutes > 0)?;
            let id = self.tables.generator.get_row_id((*writer).into(), row.sequence);
            Some((id, (delay_minutes.into(), row.amount_cents.into())))
        });
        delayed.collect()
    }

    fn find_shipment_row(&self, view: usize, shipment_id: u64) -> Option<[String; 3]> {
        let view = &self.views[view];
        let ViewQuery::Shipment(query) = view.query else { panic!("{} is not a shipment view", view.name) };
        let (writer, sequence) = self.tables.generator.split_row_id(shipment_id);
        let (status, measures) = shipments::compute_row(self.tables, query, writer as u32, sequence)?;
        Some(format_row((status, &measures)))
    }

    /// Returns the `units` and `total` of every row of `view`.
    fn list_measures(&self, view: usize) -> Vec<(i64, i64)> {
        match self.views[view].query {
            ViewQuery::List { .. } => {
                self.select_list_rows(view, None).into_iter().map(|(_, measures)| measures).collect()
            }
            ViewQuery::Shipment(query) => {
                shipments::compute_rows(self.tables, query).into_iter().map(|(_, measures)| measures).collect()
            }
            _ => self.rollups[view].values().copied().collect(),
        }
    }
}

fn format_measures(row: Option<&(i64, i64)>) -> [String; 2] {
    let Some((units, hundredths)) = row else { return [NULL.into(), NULL.into()] };
    let sign = if *hundredths < 0 { "-" } else { "" };
    [units.to_string(), format!("{sign}{}.{:02}", hundredths.abs() / 100, hundredths.abs() % 100)]
}

/// Returns a leading column and the two measures in PostgreSQL's text format.
fn format_row((first_value, measures): (impl ToString, &(i64, i64))) -> [String; 3] {
    let [units, total] = format_measures(Some(measures));
    [first_value.to_string(), units, total]
}
