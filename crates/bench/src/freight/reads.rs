//! The dashboards and the statements that read views.

use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use serde::{Deserialize, Serialize};

use super::schema::{DIMENSIONS, Dimension, KEY_DIMENSION_COUNT};
use super::views::View;

const DASHBOARD_COUNT: usize = 120;
/// The row limit of range and top-k reads.
pub(crate) const PAGE_ROW_COUNT: usize = 100;

/// 10 to 30 views with the same key.
pub(crate) struct Dashboard {
    pub(crate) key: usize,
    pub(crate) views: Vec<usize>,
}

pub(crate) fn list_dashboards(seed: u64, views: &[View]) -> Vec<Dashboard> {
    let mut random = SmallRng::seed_from_u64(seed);
    let dashboards = (0..DASHBOARD_COUNT).map(|index| {
        let key = index % KEY_DIMENSION_COUNT;
        let candidates: Vec<usize> = (0..views.len()).filter(|view| views[*view].key == key).collect();
        let view_count = random.random_range(10..=30);
        Dashboard { key, views: candidates.sample(&mut random, view_count).copied().collect() }
    });
    dashboards.collect()
}

/// A statement whose first result column is its timestamp. The payload is a dashboard or a view.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum Statement {
    Joined(usize),
    Lookup(usize),
    Range(usize),
    Top(usize),
    Aggregate(usize),
}

impl Statement {
    pub(crate) fn has_parameter(self) -> bool {
        matches!(self, Self::Joined(_) | Self::Lookup(_) | Self::Range(_))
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
        }
    }
}
