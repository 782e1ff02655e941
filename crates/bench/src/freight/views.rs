//! The materialized views. Each has an integer `units` and a numeric `total`. A rollup has one row per dimension key.

use std::ops::Range;

use super::hash_values;
use super::operations::{self, Family, ShipmentQuery};
use super::schema::*;
use crate::{Mix, Profile};

/// The number of views that a change should reach on average, after filters.
const TARGET_FAN_OUT: f64 = 6.3;
/// The longest chain of views that read views, the view on a table included.
const MAX_DEPTH: usize = 4;
/// The rows that a top-k view keeps for each key.
pub(crate) const TOP_ROW_COUNT: usize = 3;

/// What a view computes over the rows of a feed.
#[derive(Clone, Copy, Debug)]
pub(crate) enum FeedQuery {
    Rollup,
    StatusRollup {
        status: u8,
    },
    /// Joins the dimension of `reference` and excludes one tier.
    CostJoin {
        reference: usize,
        tier: u8,
    },
    /// Joins each event with its shipment, and keeps the events that are later than it.
    LateJoin,
    /// Counts the rows whose dimension row has `tier`, through an outer join.
    CoverageJoin {
        reference: usize,
        tier: u8,
    },
    Extremes,
    DistinctRoutes,
    TopRows,
    /// Joins each event with its shipment, and counts the events whose shipment has `status`.
    ShipmentJoin {
        status: u8,
    },
    /// The rows that were written in the last `window_ms`.
    Recent {
        window_ms: u64,
    },
    /// The rows that are past their due time and not delivered.
    Overdue,
}

#[derive(Clone, Debug)]
pub(crate) enum ViewQuery {
    Feed {
        feed: usize,
        /// `None` reads the whole feed.
        depots: Option<Range<usize>>,
        query: FeedQuery,
    },
    /// Joins two views.
    Balance([usize; 2]),
    /// Adds up two views.
    Combined([usize; 2]),
    /// The delayed rows of a feed, with the dimension key and their `id`.
    List {
        feed: usize,
        depots: Range<usize>,
    },
    Shipment(ShipmentQuery),
}

#[derive(Clone, Debug)]
pub(crate) struct View {
    pub(crate) name: String,
    /// The dimension that the view is grouped or indexed by. A shipment view does not use it.
    pub(crate) key: usize,
    pub(crate) query: ViewQuery,
    /// `None` for the views that both mixes have.
    pub(crate) family: Option<Family>,
    pub(super) depth: usize,
}

impl View {
    pub(super) fn new(index: usize, key: usize, kind: &str, query: ViewQuery) -> Self {
        let prefix = match query {
            ViewQuery::Shipment(_) => "shipment",
            _ => DIMENSIONS[key].column.trim_end_matches("_id"),
        };
        Self { name: format!("{prefix}_{kind}_{index}"), key, query, family: None, depth: 1 }
    }

    pub(crate) fn is_rollup(&self) -> bool {
        !matches!(self.query, ViewQuery::List { .. } | ViewQuery::Shipment(_))
    }

    /// Lists each feed that the view reads, with the depots that pass its filter.
    pub(crate) fn list_feed_inputs(&self) -> Vec<(usize, Range<usize>)> {
        let (feeds, depots) = match self.query.clone() {
            ViewQuery::Feed { feed, depots, query: FeedQuery::LateJoin | FeedQuery::ShipmentJoin { .. } } => {
                (vec![SHIPMENT_FEED, feed], depots)
            }
            ViewQuery::Feed { feed, depots, .. } => (vec![feed], depots),
            ViewQuery::Balance(_) | ViewQuery::Combined(_) => (Vec::new(), None),
            ViewQuery::List { feed, depots } => (vec![feed], Some(depots)),
            ViewQuery::Shipment(ShipmentQuery::Status) => (vec![SHIPMENT_FEED], None),
            ViewQuery::Shipment(ShipmentQuery::Events { feed, .. }) => (vec![feed], None),
            ViewQuery::Shipment(ShipmentQuery::Joined { feed, .. }) => (vec![SHIPMENT_FEED, feed], None),
        };
        feeds.into_iter().map(|feed| (feed, depots.clone().unwrap_or(0..DEPOT_COUNT))).collect()
    }
}

/// Returns the indexes of the views that satisfy `predicate`.
pub(crate) fn select_views(views: &[View], predicate: impl Fn(&View) -> bool) -> Vec<usize> {
    (0..views.len()).filter(|index| predicate(&views[*index])).collect()
}

/// Lists the views; each follows its inputs. Of twenty, four read views, six join tables, one joins
/// outer, and three use min and max, `DISTINCT` or top-k. The families of `--mix operations` come last.
pub(crate) fn list_views(profile: &Profile) -> Vec<View> {
    let family_members = match profile.mix {
        Mix::Rollups => Vec::new(),
        Mix::Operations => operations::list_family_members(profile.views).collect(),
    };
    let common_count = profile.views - family_members.len();
    let derived_count = profile.views / 5;
    let base_count = common_count - derived_count;
    let filtered_inputs = base_count + (0..base_count).filter(|index| matches!(index % 16, 3 | 11)).count();
    let selectivity = TARGET_FAN_OUT * FEEDS.len() as f64 / filtered_inputs as f64;
    let depot_count = ((selectivity * DEPOT_COUNT as f64).ceil() as usize).min(DEPOT_COUNT);
    let mut views: Vec<View> = (0..base_count).map(|index| build_feed_view(profile.seed, index, depot_count)).collect();
    for index in base_count..common_count {
        let key = index % KEY_DIMENSION_COUNT;
        let peers: Vec<usize> = (0..base_count).filter(|peer| views[*peer].key == key).collect();
        let random = hash_values(&[profile.seed, index as u64]) as usize;
        let previous = (index - KEY_DIMENSION_COUNT..index)
            .find(|view| views[*view].key == key && (2..MAX_DEPTH).contains(&views[*view].depth));
        let inputs = [previous.unwrap_or(peers[random % peers.len()]), peers[(random + 1) % peers.len()]];
        let (kind, query) = if index % 2 == 0 {
            ("balance", ViewQuery::Balance(inputs))
        } else {
            ("combined", ViewQuery::Combined(inputs))
        };
        views.push(View { depth: views[inputs[0]].depth + 1, ..View::new(index, key, kind, query) });
    }
    for (family, ordinal) in family_members {
        views.push(operations::build_view(profile, views.len(), family, ordinal, depot_count));
    }
    views
}

pub(super) fn choose_depots(random: usize, depot_count: usize) -> Range<usize> {
    let first_depot = (random >> 24) % (DEPOT_COUNT - depot_count + 1);
    first_depot..first_depot + depot_count
}

pub(super) fn format_depot_range(depots: &Range<usize>) -> String {
    format!("BETWEEN {} AND {}", depots.start, depots.end - 1)
}

fn build_feed_view(seed: u64, index: usize, depot_count: usize) -> View {
    let random = hash_values(&[seed, index as u64]) as usize;
    let key = index % KEY_DIMENSION_COUNT;
    let reference = (key + 1 + (random >> 8) % (REFERENCE_COUNT - 1)) % REFERENCE_COUNT;
    let tier = (random >> 16) as u8 % TIER_COUNT;
    let (kind, query) = match index % 16 {
        0 | 8 | 14 => ("load", FeedQuery::Rollup),
        2 | 6 | 12 => ("status", FeedQuery::StatusRollup { status: (random % STATUSES.len()) as u8 }),
        1 | 5 | 9 | 15 => ("cost", FeedQuery::CostJoin { reference, tier }),
        3 | 11 => ("late", FeedQuery::LateJoin),
        7 => ("coverage", FeedQuery::CoverageJoin { reference, tier }),
        4 => ("extremes", FeedQuery::Extremes),
        10 => ("routes", FeedQuery::DistinctRoutes),
        _ => ("top", FeedQuery::TopRows),
    };
    let feed = match query {
        FeedQuery::LateJoin => 1 + index / 8 % (FEEDS.len() - 1),
        _ => (index + index / 16) % FEEDS.len(),
    };
    View::new(index, key, kind, ViewQuery::Feed { feed, depots: Some(choose_depots(random, depot_count)), query })
}

/// Returns the `SELECT` statement that defines `view`.
pub(crate) fn format_definition(view: &View, views: &[View]) -> String {
    let key = DIMENSIONS[view.key].column;
    match &view.query {
        ViewQuery::Feed { feed, depots, query } => format_feed_query(key, *feed, depots.as_ref(), *query),
        ViewQuery::List { feed, depots } => operations::format_list_query(view.key, *feed, depots),
        ViewQuery::Shipment(query) => operations::format_shipment_query(*query),
        ViewQuery::Balance([left, right]) => format!(
            "SELECT a.{key}, sum(a.units + b.units)::bigint AS units, sum(a.total - b.total) AS total \
             FROM {} a JOIN {} b ON b.{key} = a.{key} GROUP BY a.{key}",
            views[*left].name, views[*right].name
        ),
        ViewQuery::Combined([left, right]) => format!(
            "SELECT {key}, sum(units)::bigint AS units, sum(total) AS total \
             FROM (SELECT * FROM {} UNION ALL SELECT * FROM {}) parts GROUP BY {key}",
            views[*left].name, views[*right].name
        ),
    }
}

fn format_feed_query(key: &str, feed: usize, depots: Option<&Range<usize>>, query: FeedQuery) -> String {
    let Feed { table, amount_column: amount } = FEEDS[feed];
    let range = format_depot_range(depots.unwrap_or(&(0..DEPOT_COUNT)));
    let get_dimension = |reference| &DIMENSIONS[get_referenced_dimension(feed, reference)];
    let format_rollup = |units: &str, total: &str, join: &str, condition: &str| {
        let is_filtered = depots.is_some() || !condition.is_empty();
        let filter = if is_filtered { format!(" WHERE f.depot {range}{condition}") } else { String::new() };
        format!("SELECT f.{key}, {units} AS units, {total} AS total FROM {table} f{join}{filter} GROUP BY f.{key}")
    };
    let sum = format!("sum(f.{amount})");
    let shipment_join = " JOIN shipments s ON s.id = f.shipment_id";
    match query {
        FeedQuery::Rollup => format_rollup("count(*)", &sum, "", ""),
        FeedQuery::StatusRollup { status } => {
            let units = format!("sum(CASE WHEN f.status = '{}' THEN 1 ELSE 0 END)", STATUSES[usize::from(status)]);
            format_rollup(&units, &sum, "", "")
        }
        FeedQuery::CostJoin { reference, tier } => {
            let Dimension { table, column, .. } = get_dimension(reference);
            let join = format!(" JOIN {table} d ON d.id = f.{column}");
            format_rollup("count(*)", &format!("sum(f.{amount} * d.rate)"), &join, &format!(" AND d.tier <> {tier}"))
        }
        FeedQuery::LateJoin => {
            let condition = format!(" AND s.depot {range} AND f.delay_minutes > s.delay_minutes");
            format_rollup("count(*)", "sum(s.declared_value)", shipment_join, &condition)
        }
        FeedQuery::CoverageJoin { reference, tier } => {
            let Dimension { table, column, .. } = get_dimension(reference);
            format_rollup(
                "count(d.id)",
                &sum,
                &format!(" LEFT JOIN {table} d ON d.id = f.{column} AND d.tier = {tier}"),
                "",
            )
        }
        FeedQuery::Extremes => {
            format_rollup("coalesce(min(f.delay_minutes), 0)::bigint", &format!("max(f.{amount})"), "", "")
        }
        FeedQuery::DistinctRoutes => format_rollup("count(DISTINCT f.route_id)", &sum, "", ""),
        FeedQuery::ShipmentJoin { status } => {
            let units = format!("count(*) FILTER (WHERE s.status = '{}')", STATUSES[usize::from(status)]);
            format_rollup(&units, &sum, shipment_join, "")
        }
        FeedQuery::Recent { window_ms } => {
            format_rollup("count(*)", &sum, "", &format!(" AND mz_now() < f.event_ms + {window_ms}"))
        }
        FeedQuery::Overdue => {
            format_rollup("count(*)", &sum, "", " AND f.status <> 'delivered' AND mz_now() > f.due_ms")
        }
        FeedQuery::TopRows => format!(
            "SELECT {key}, count(*) AS units, sum({amount}) AS total FROM (SELECT {key}, {amount}, \
             row_number() OVER (PARTITION BY {key} ORDER BY {amount} DESC, id) AS position \
             FROM {table} WHERE depot {range}) ranked WHERE position <= {TOP_ROW_COUNT} GROUP BY {key}"
        ),
    }
}

/// Returns the index of the cluster of a view. Views of one key, and chains of views, span all clusters.
pub(crate) fn get_cluster_index(view_index: usize, cluster_count: usize) -> usize {
    (view_index / KEY_DIMENSION_COUNT + view_index % KEY_DIMENSION_COUNT) % cluster_count
}
