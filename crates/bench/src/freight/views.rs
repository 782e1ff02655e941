//! The materialized views. Each has a dimension key, an integer `units` and a numeric `total`.

use std::ops::Range;

use super::hash_values;
use super::schema::*;
use crate::Profile;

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
}

#[derive(Clone, Debug)]
pub(crate) enum ViewQuery {
    Feed {
        feed: usize,
        depots: Range<usize>,
        query: FeedQuery,
    },
    /// Joins two views.
    Balance([usize; 2]),
    /// Adds up two views.
    Combined([usize; 2]),
}

#[derive(Clone, Debug)]
pub(crate) struct View {
    pub(crate) name: String,
    /// The dimension that the view is grouped by.
    pub(crate) key: usize,
    pub(crate) query: ViewQuery,
    depth: usize,
}

impl View {
    /// Lists each feed that the view reads, with the depots that pass its filter.
    pub(crate) fn list_feed_inputs(&self) -> Vec<(usize, Range<usize>)> {
        match &self.query {
            ViewQuery::Feed { feed, depots, query: FeedQuery::LateJoin } => {
                vec![(0, depots.clone()), (*feed, depots.clone())]
            }
            ViewQuery::Feed { feed, depots, .. } => vec![(*feed, depots.clone())],
            ViewQuery::Balance(_) | ViewQuery::Combined(_) => Vec::new(),
        }
    }
}

/// Lists the views; each follows its inputs. Of twenty, four read views, six join tables, one joins
/// outer, and three use min and max, `DISTINCT` or top-k.
pub(crate) fn list_views(profile: &Profile) -> Vec<View> {
    let derived_count = profile.views / 5;
    let base_count = profile.views - derived_count;
    let filtered_inputs = base_count + (0..base_count).filter(|index| matches!(index % 16, 3 | 11)).count();
    let selectivity = TARGET_FAN_OUT * FEEDS.len() as f64 / filtered_inputs as f64;
    let depot_count = ((selectivity * DEPOT_COUNT as f64).ceil() as usize).min(DEPOT_COUNT);
    let mut views: Vec<View> = (0..base_count).map(|index| build_feed_view(profile.seed, index, depot_count)).collect();
    for index in base_count..profile.views {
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
        views.push(View { name: format_name(key, kind, index), key, query, depth: views[inputs[0]].depth + 1 });
    }
    views
}

fn format_name(key: usize, kind: &str, index: usize) -> String {
    format!("{}_{kind}_{index}", DIMENSIONS[key].column.trim_end_matches("_id"))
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
    let first_depot = (random >> 24) % (DEPOT_COUNT - depot_count + 1);
    let query = ViewQuery::Feed { feed, depots: first_depot..first_depot + depot_count, query };
    View { name: format_name(key, kind, index), key, query, depth: 1 }
}

/// Returns the `SELECT` statement that defines `view`.
pub(crate) fn format_definition(view: &View, views: &[View]) -> String {
    let key = DIMENSIONS[view.key].column;
    match &view.query {
        ViewQuery::Feed { feed, depots, query } => format_feed_query(key, *feed, depots, *query),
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

fn format_feed_query(key: &str, feed: usize, depots: &Range<usize>, query: FeedQuery) -> String {
    let Feed { table, amount_column: amount } = FEEDS[feed];
    let range = format!("BETWEEN {} AND {}", depots.start, depots.end - 1);
    let get_dimension = |reference| &DIMENSIONS[get_referenced_dimension(feed, reference)];
    let format_rollup = |units: &str, total: &str, join: &str, condition: &str| {
        format!(
            "SELECT f.{key}, {units} AS units, {total} AS total FROM {table} f{join} \
             WHERE f.depot {range}{condition} GROUP BY f.{key}"
        )
    };
    let sum = format!("sum(f.{amount})");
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
            format_rollup("count(*)", "sum(s.declared_value)", " JOIN shipments s ON s.id = f.shipment_id", &condition)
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
