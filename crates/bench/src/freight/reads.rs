//! The dashboards and the statements that read views.

use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use serde::{Deserialize, Serialize};

use super::operations::Family;
use super::schema::{DIMENSIONS, Dimension, KEY_DIMENSION_COUNT};
use super::views::{View, select_views};
use crate::{Mix, Profile};

const DASHBOARD_COUNT: usize = 120;
/// The row limit of range and top-k reads.
pub(crate) const PAGE_ROW_COUNT: usize = 100;
/// The row limit of a read of a list.
pub(crate) const LIST_ROW_LIMIT: usize = 50;
const LIST_ORDER: &str = "ORDER BY units DESC, id";
/// The number of views in which a dashboard looks up its shipment.
const SHIPMENT_LOOKUP_COUNT: usize = 3;

/// 10 to 30 views that show one row of the dimension `key`, and possibly one shipment.
pub(crate) struct Dashboard {
    pub(crate) key: usize,
    /// The rollups.
    pub(crate) views: Vec<usize>,
    pub(crate) list_view: Option<usize>,
    pub(crate) shipment_views: Vec<usize>,
}

impl Dashboard {
    /// Lists one statement for each view.
    pub(crate) fn list_statements(&self) -> Vec<Statement> {
        let lookups = self.views.iter().copied().map(Statement::Lookup);
        let shipments = self.shipment_views.iter().copied().map(Statement::Shipment);
        lookups.chain(self.list_view.map(Statement::List)).chain(shipments).collect()
    }
}

pub(crate) fn list_dashboards(profile: &Profile, views: &[View]) -> Vec<Dashboard> {
    let mut random = SmallRng::seed_from_u64(profile.seed);
    let dashboards = (0..DASHBOARD_COUNT).map(|index| {
        let key = index % KEY_DIMENSION_COUNT;
        let view_count: usize = random.random_range(10..=30);
        let mut sample_views = |count: usize, predicate: &dyn Fn(&View) -> bool| -> Vec<usize> {
            select_views(views, predicate).sample(&mut random, count).copied().collect()
        };
        let mut dashboard = Dashboard { key, views: Vec::new(), list_view: None, shipment_views: Vec::new() };
        if profile.mix == Mix::Operations {
            dashboard.views = sample_views(1, &|view| view.key == key && view.family == Some(Family::Temporal));
            dashboard.list_view = sample_views(1, &|view| view.key == key && view.family == Some(Family::List)).pop();
            if index % 2 == 1 {
                dashboard.shipment_views =
                    sample_views(SHIPMENT_LOOKUP_COUNT, &|view| view.family == Some(Family::Shipment));
            }
        }
        let remaining_count = view_count - dashboard.list_statements().len();
        let is_candidate = |view: &View| view.key == key && view.is_rollup() && view.family != Some(Family::Temporal);
        dashboard.views.extend(sample_views(remaining_count, &is_candidate));
        dashboard
    });
    dashboards.collect()
}

/// The keys that one transaction reads. A record stores them as one integer, which without a shipment is `dimension_id`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "u128", into = "u128")]
pub(crate) struct ReadKeys {
    pub(crate) dimension_id: u16,
    /// 0 if the transaction looks up no shipment.
    pub(crate) shipment_id: u64,
}

impl From<u128> for ReadKeys {
    fn from(bits: u128) -> Self {
        Self { dimension_id: bits as u16, shipment_id: (bits >> u16::BITS) as u64 }
    }
}

impl From<ReadKeys> for u128 {
    fn from(keys: ReadKeys) -> Self {
        Self::from(keys.shipment_id) << u16::BITS | Self::from(keys.dimension_id)
    }
}

/// A statement whose first result column is its timestamp. The payload is a dashboard or a view.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum Statement {
    Joined(usize),
    Lookup(usize),
    Range(usize),
    Top(usize),
    Aggregate(usize),
    List(usize),
    Shipment(usize),
}

impl Statement {
    /// Lists the values of `$1` and `$2`, as far as the statement has them.
    pub(crate) fn list_parameters(self, keys: ReadKeys, dashboards: &[Dashboard]) -> impl Iterator<Item = u64> + use<> {
        let (has_dimension, has_shipment) = match self {
            Self::Joined(dashboard) => (true, !dashboards[dashboard].shipment_views.is_empty()),
            Self::Lookup(_) | Self::Range(_) | Self::List(_) => (true, false),
            Self::Shipment(_) => (false, true),
            Self::Top(_) | Self::Aggregate(_) => (false, false),
        };
        has_dimension.then_some(keys.dimension_id.into()).into_iter().chain(has_shipment.then_some(keys.shipment_id))
    }

    /// Returns the statement with `keys` as literals.
    pub(crate) fn format_literal_sql(self, keys: ReadKeys, views: &[View], dashboards: &[Dashboard]) -> String {
        let mut sql = self.format_sql(views, dashboards);
        for (placeholder, value) in ["$1", "$2"].into_iter().zip(self.list_parameters(keys, dashboards)) {
            sql = sql.replace(placeholder, &value.to_string());
        }
        sql
    }

    pub(crate) fn format_sql(self, views: &[View], dashboards: &[Dashboard]) -> String {
        let describe = |view: usize| (&views[view].name, DIMENSIONS[views[view].key].column);
        match self {
            Self::Joined(dashboard) => {
                let Dimension { table, column, .. } = DIMENSIONS[dashboards[dashboard].key];
                let (mut columns, mut joins) = (String::new(), String::new());
                for view in &dashboards[dashboard].views {
                    columns += &format!(", v{view}.units, v{view}.total");
                    joins += &format!(" LEFT JOIN {} v{view} ON v{view}.{column} = d.id", views[*view].name);
                }
                if let Some(view) = dashboards[dashboard].list_view {
                    // One value, because a join would repeat all other columns for each row of the list.
                    columns += &format!(
                        ", (SELECT string_agg(concat_ws(':', id, units, total), ',' {LIST_ORDER}) \
                         FROM (SELECT id, units, total {}) entries)",
                        format_list_clauses(&views[view])
                    );
                }
                for view in &dashboards[dashboard].shipment_views {
                    columns += &format!(", v{view}.status, v{view}.units, v{view}.total");
                    joins += &format!(" LEFT JOIN {} v{view} ON v{view}.shipment_id = $2", views[*view].name);
                }
                format!("SELECT mz_now(), d.tier{columns} FROM {table} d{joins} WHERE d.id = $1")
            }
            Self::Lookup(view) => {
                let (name, key) = describe(view);
                format!("SELECT mz_now(), units, total FROM {name} WHERE {key} = $1")
            }
            Self::Range(view) => {
                let (name, key) = describe(view);
                format!(
                    "SELECT mz_now(), {key}, units, total FROM {name} WHERE {key} >= $1 ORDER BY {key} LIMIT {PAGE_ROW_COUNT}"
                )
            }
            Self::Top(view) => {
                let (name, key) = describe(view);
                format!(
                    "SELECT mz_now(), {key}, units, total FROM {name} ORDER BY total DESC, {key} LIMIT {PAGE_ROW_COUNT}"
                )
            }
            Self::Aggregate(view) => {
                format!("SELECT mz_now(), count(*), sum(units), sum(total) FROM {}", views[view].name)
            }
            Self::List(view) => format!("SELECT mz_now(), id, units, total {}", format_list_clauses(&views[view])),
            Self::Shipment(view) => {
                format!("SELECT mz_now(), status, units, total FROM {} WHERE shipment_id = $1", views[view].name)
            }
        }
    }
}

/// Returns the operand of a `SUBSCRIBE` that follows `view`, or its rows with `key`.
pub(crate) fn format_subscription_source(view: &View, key: Option<u16>) -> String {
    match key {
        None => view.name.clone(),
        Some(key) => format!("(SELECT * FROM {} WHERE {} = {key})", view.name, DIMENSIONS[view.key].column),
    }
}

fn format_list_clauses(view: &View) -> String {
    format!("FROM {} WHERE {} = $1 {LIST_ORDER} LIMIT {LIST_ROW_LIMIT}", view.name, DIMENSIONS[view.key].column)
}
