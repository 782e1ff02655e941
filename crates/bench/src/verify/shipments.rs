//! Recomputes the views that have one row per shipment. They are large, so rows are computed on demand.

use super::tables::Tables;
use crate::freight::changes::FeedRow;
use crate::freight::operations::{EventSummary, ShipmentQuery};
use crate::freight::schema::SHIPMENT_FEED;

/// A row's `status`, with its `units` and its `total` in hundredths.
pub(super) type ShipmentRow = (&'static str, (i64, i64));

/// Returns the view's row for the shipment `sequence` of `writer`.
pub(super) fn compute_row(tables: &Tables, query: ShipmentQuery, writer: u32, sequence: u64) -> Option<ShipmentRow> {
    let shipment = tables.find_row(SHIPMENT_FEED, writer, sequence).map(project_row);
    match query {
        ShipmentQuery::Status => shipment,
        ShipmentQuery::Events { feed, summary } => {
            summarize_events(tables.list_events(feed, writer, sequence), summary)
        }
        ShipmentQuery::Joined { feed, summary } => {
            let (shipment_status, (_, declared_value)) = shipment?;
            let events = summarize_events(tables.list_events(feed, writer, sequence), summary);
            let (status, (units, event_total)) = events.unwrap_or((shipment_status, (0, 0)));
            match summary {
                EventSummary::Latest => Some((status, (units, declared_value))),
                EventSummary::Totals => Some((status, (units, declared_value - event_total))),
            }
        }
    }
}

/// Returns all rows of the view.
pub(super) fn compute_rows(tables: &Tables, query: ShipmentQuery) -> Vec<ShipmentRow> {
    let mut shipments: Vec<(u32, u64)> = match query {
        ShipmentQuery::Events { feed, .. } => {
            tables.list_rows(feed).map(|(writer, row)| (writer, row.get_parent_sequence())).collect()
        }
        _ => tables.list_rows(SHIPMENT_FEED).map(|(writer, row)| (writer, row.sequence)).collect(),
    };
    shipments.sort_unstable();
    shipments.dedup();
    shipments.into_iter().filter_map(|(writer, sequence)| compute_row(tables, query, writer, sequence)).collect()
}

fn project_row(row: FeedRow) -> ShipmentRow {
    (row.get_status_name(), (row.delay_minutes.unwrap_or(0).into(), row.amount_cents.into()))
}

fn summarize_events(events: impl Iterator<Item = FeedRow>, summary: EventSummary) -> Option<ShipmentRow> {
    match summary {
        // The primary keys of one writer ascend with the sequence.
        EventSummary::Latest => events.max_by_key(|event| (event.event_ms, event.sequence)).map(project_row),
        EventSummary::Totals => {
            let events: Vec<FeedRow> = events.collect();
            let status = if events.iter().all(FeedRow::is_delivered) { "closed" } else { "open" };
            let total = events.iter().map(|event| i64::from(event.amount_cents)).sum();
            (!events.is_empty()).then_some((status, (events.len() as i64, total)))
        }
    }
}
