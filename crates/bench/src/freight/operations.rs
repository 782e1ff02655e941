//! The views that `--mix operations` adds: whole-feed rollups, temporal filters, lists and one row per shipment.

use std::ops::Range;

use super::hash_values;
use super::schema::*;
use super::views::{FeedQuery, View, ViewQuery, choose_depots, format_depot_range};
use crate::Profile;

/// The families have their full size in a profile with this many views.
const FULL_VIEW_COUNT: usize = 450;
/// The lengths of the sliding windows. The second is short so that rows also expire in a run of a few seconds.
const WINDOWS_MS: [u64; 4] = [15_000, 2_000, 15_000, 5_000];
/// The mean length of a list. The generator gives a key 0.6 to 3 times the mean, which keeps it between 10 and 200.
const MEAN_LIST_ROW_COUNT: f64 = 50.0;
/// The share of generated rows with `delay_minutes > 0`.
const DELAYED_SHARE: f64 = 0.75;

/// How the events of one shipment become one row.
#[derive(Clone, Copy, Debug)]
pub(crate) enum EventSummary {
    /// The event with the highest `event_ms`.
    Latest,
    /// The count and the sum of the events, and whether all are delivered.
    Totals,
}

/// A view with the columns `shipment_id`, `status`, `units` and `total`.
#[derive(Clone, Copy, Debug)]
pub(crate) enum ShipmentQuery {
    /// A projection of the shipments.
    Status,
    /// A row for each shipment that has events in `feed`.
    Events { feed: usize, summary: EventSummary },
    /// The outer join of all shipments with [`ShipmentQuery::Events`].
    Joined { feed: usize, summary: EventSummary },
}

const SHIPMENT_QUERIES: [(&str, ShipmentQuery); 8] = [
    ("latest_scan", ShipmentQuery::Events { feed: SCAN_FEED, summary: EventSummary::Latest }),
    ("margin", ShipmentQuery::Joined { feed: CHARGE_FEED, summary: EventSummary::Totals }),
    ("status", ShipmentQuery::Status),
    ("scan_status", ShipmentQuery::Joined { feed: SCAN_FEED, summary: EventSummary::Latest }),
    ("charges", ShipmentQuery::Events { feed: CHARGE_FEED, summary: EventSummary::Totals }),
    ("dock_status", ShipmentQuery::Joined { feed: DOCK_FEED, summary: EventSummary::Latest }),
    ("dock_load", ShipmentQuery::Events { feed: DOCK_FEED, summary: EventSummary::Totals }),
    ("charge_status", ShipmentQuery::Joined { feed: CHARGE_FEED, summary: EventSummary::Latest }),
];

/// A group of views with one shape.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Family {
    WholeFeed,
    Temporal,
    List,
    Shipment,
}

/// Lists the family of each added view and its ordinal in the family, for a profile with `view_count` views.
pub(crate) fn list_family_members(view_count: usize) -> impl Iterator<Item = (Family, usize)> {
    // The minimum sizes give each key dimension a list and a temporal view, and keep the share of joins at a half.
    let sizes =
        [(Family::WholeFeed, 4, 16), (Family::Temporal, 3, 20), (Family::List, 3, 20), (Family::Shipment, 4, 8)];
    sizes.into_iter().flat_map(move |(family, min_size, full_size)| {
        let size = (view_count * full_size / FULL_VIEW_COUNT).clamp(min_size, full_size);
        (0..size).map(move |ordinal| (family, ordinal))
    })
}

/// Builds the view at `index`. A temporal view selects `depot_count` depots, as the filtered rollups do.
pub(super) fn build_view(profile: &Profile, index: usize, family: Family, ordinal: usize, depot_count: usize) -> View {
    let key = ordinal % KEY_DIMENSION_COUNT;
    let random = hash_values(&[profile.seed, index as u64]) as usize;
    let depots = Some(choose_depots(random, depot_count));
    let (kind, query) = match (family, ordinal % 2) {
        (Family::WholeFeed, 0) => {
            ("volume", ViewQuery::Feed { feed: ordinal / 2 % FEEDS.len(), depots: None, query: FeedQuery::Rollup })
        }
        (Family::WholeFeed, _) => {
            let status = (ordinal / KEY_DIMENSION_COUNT) as u8;
            ("scanned", ViewQuery::Feed { feed: SCAN_FEED, depots: None, query: FeedQuery::ShipmentJoin { status } })
        }
        (Family::Temporal, 0) => {
            let query = FeedQuery::Recent { window_ms: WINDOWS_MS[ordinal / 2 % WINDOWS_MS.len()] };
            ("recent", ViewQuery::Feed { feed: [DOCK_FEED, SCAN_FEED][ordinal / 4 % 2], depots, query })
        }
        (Family::Temporal, _) => {
            ("overdue", ViewQuery::Feed { feed: SHIPMENT_FEED, depots, query: FeedQuery::Overdue })
        }
        (Family::List, _) => {
            let depots = choose_depots(random, count_list_depots(profile, key));
            ("delays", ViewQuery::List { feed: ordinal % FEEDS.len(), depots })
        }
        (Family::Shipment, _) => {
            let (kind, query) = SHIPMENT_QUERIES[ordinal];
            (kind, ViewQuery::Shipment(query))
        }
    };
    View { family: Some(family), ..View::new(index, key, kind, query) }
}

/// Returns the number of depots that gives the lists of dimension `key` their mean length, if the feed is large enough.
fn count_list_depots(profile: &Profile, key: usize) -> usize {
    let delayed_rows_per_depot = profile.rows as f64 * DELAYED_SHARE / (FEEDS.len() * DEPOT_COUNT) as f64;
    let view_row_count = MEAN_LIST_ROW_COUNT * f64::from(DIMENSIONS[key].row_count);
    ((view_row_count / delayed_rows_per_depot).round() as usize).clamp(1, DEPOT_COUNT)
}

pub(super) fn format_list_query(key: usize, feed: usize, depots: &Range<usize>) -> String {
    let Feed { table, amount_column } = FEEDS[feed];
    format!(
        "SELECT {} AS {}, id, delay_minutes AS units, {amount_column} AS total FROM {table} \
         WHERE depot {} AND delay_minutes > 0",
        LIST_KEY_COLUMNS[key],
        DIMENSIONS[key].column,
        format_depot_range(depots)
    )
}

pub(super) fn format_shipment_query(query: ShipmentQuery) -> String {
    match query {
        ShipmentQuery::Status => {
            "SELECT id AS shipment_id, status, coalesce(delay_minutes, 0) AS units, declared_value AS total \
             FROM shipments"
                .into()
        }
        ShipmentQuery::Events { feed, summary } => format_event_summary(feed, summary),
        ShipmentQuery::Joined { feed, summary } => {
            let total = match summary {
                EventSummary::Latest => "s.declared_value",
                EventSummary::Totals => "s.declared_value - coalesce(e.total, 0)",
            };
            format!(
                "SELECT s.id AS shipment_id, coalesce(e.status, s.status) AS status, coalesce(e.units, 0) AS units, \
                 {total} AS total FROM shipments s LEFT JOIN ({}) e ON e.shipment_id = s.id",
                format_event_summary(feed, summary)
            )
        }
    }
}

fn format_event_summary(feed: usize, summary: EventSummary) -> String {
    let Feed { table, amount_column } = FEEDS[feed];
    match summary {
        EventSummary::Latest => format!(
            "SELECT DISTINCT ON (shipment_id) shipment_id, status, coalesce(delay_minutes, 0) AS units, \
             {amount_column} AS total FROM {table} ORDER BY shipment_id, event_ms DESC, id DESC"
        ),
        EventSummary::Totals => format!(
            "SELECT shipment_id, \
             CASE WHEN count(*) FILTER (WHERE status <> 'delivered') = 0 THEN 'closed' ELSE 'open' END AS status, \
             count(*) AS units, sum({amount_column}) AS total FROM {table} GROUP BY shipment_id"
        ),
    }
}
