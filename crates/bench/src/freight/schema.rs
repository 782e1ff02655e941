//! The twelve tables.

use crate::{Mix, Profile};

/// A slowly changing table that feed rows refer to.
pub(crate) struct Dimension {
    pub(crate) table: &'static str,
    /// The referring column in the feeds.
    pub(crate) column: &'static str,
    pub(crate) row_count: u16,
}

/// Every feed refers to the first four dimensions, and feed `i` also to dimension `4 + i`.
pub(crate) const DIMENSIONS: [Dimension; 8] = [
    Dimension { table: "customers", column: "customer_id", row_count: 5000 },
    Dimension { table: "carriers", column: "carrier_id", row_count: 500 },
    Dimension { table: "docks", column: "dock_id", row_count: 1000 },
    Dimension { table: "routes", column: "route_id", row_count: 2000 },
    Dimension { table: "contracts", column: "contract_id", row_count: 1500 },
    Dimension { table: "vehicles", column: "vehicle_id", row_count: 3000 },
    Dimension { table: "drivers", column: "driver_id", row_count: 2500 },
    Dimension { table: "tariffs", column: "tariff_id", row_count: 800 },
];
/// Views are grouped by one of this many leading dimensions, and dashboards show one of its rows.
pub(crate) const KEY_DIMENSION_COUNT: usize = 3;
/// With `--mix operations`, these columns refer to the key dimensions too, with so little skew that lists stay short.
pub(crate) const LIST_KEY_COLUMNS: [&str; KEY_DIMENSION_COUNT] = ["consignee_id", "final_carrier_id", "final_dock_id"];
/// The number of dimensions that one feed row refers to.
pub(crate) const REFERENCE_COUNT: usize = 5;

/// A partitioned, high-rate table.
pub(crate) struct Feed {
    pub(crate) table: &'static str,
    /// The name of its `numeric` measure.
    pub(crate) amount_column: &'static str,
}

/// The rows of the later feeds each belong to a row of the first.
pub(crate) const FEEDS: [Feed; 4] = [
    Feed { table: "shipments", amount_column: "declared_value" },
    Feed { table: "scan_events", amount_column: "weight_kg" },
    Feed { table: "dock_events", amount_column: "load_kg" },
    Feed { table: "carrier_charges", amount_column: "charge" },
];
pub(crate) const SHIPMENT_FEED: usize = 0;
pub(crate) const SCAN_FEED: usize = 1;
pub(crate) const DOCK_FEED: usize = 2;
pub(crate) const CHARGE_FEED: usize = 3;
pub(crate) const STATUSES: [&str; 6] =
    ["booked", "picked_up", "in_transit", "at_dock", "out_for_delivery", "delivered"];
/// Views select ranges of depots.
pub(crate) const DEPOT_COUNT: usize = 1000;
pub(crate) const TIER_COUNT: u8 = 8;

/// Returns the dimension that reference `index` of a row of `feed` refers to.
pub(crate) fn get_referenced_dimension(feed: usize, index: usize) -> usize {
    if index + 1 < REFERENCE_COUNT { index } else { index + feed }
}

pub(crate) fn list_table_definitions(profile: &Profile) -> Vec<String> {
    let partition_count = profile.partitions;
    let mut mix_columns = String::new();
    if profile.mix == Mix::Operations {
        mix_columns.extend(LIST_KEY_COLUMNS.map(|column| format!(", {column} int NOT NULL")));
        mix_columns += ", event_ms bigint NOT NULL, due_ms bigint NOT NULL";
    }
    let dimensions = DIMENSIONS.iter().map(|Dimension { table, .. }| {
        format!("CREATE TABLE {table} (id int PRIMARY KEY, name text NOT NULL, tier int NOT NULL, rate int NOT NULL)")
    });
    let feeds = FEEDS.iter().enumerate().map(|(feed, Feed { table, amount_column })| {
        let references = (0..REFERENCE_COUNT).map(|index| DIMENSIONS[get_referenced_dimension(feed, index)].column);
        let references: String = references.map(|column| format!("{column} int NOT NULL, ")).collect();
        let parent = if feed == 0 { "order_id" } else { "shipment_id" };
        format!(
            "CREATE TABLE {table} (id bigint PRIMARY KEY, depot int NOT NULL, {parent} bigint NOT NULL, {references}\
             status text NOT NULL, {amount_column} numeric(12, 2) NOT NULL, delay_minutes int, \
             tracking_code text NOT NULL, remark text{mix_columns}) PARTITION BY HASH (id) PARTITIONS {partition_count}"
        )
    });
    dimensions.chain(feeds).collect()
}
