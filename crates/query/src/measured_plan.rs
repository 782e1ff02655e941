//! The join order of an analytical query, chosen from statistics before its first execution.
//!
//! Only an aggregate of a join that starts with scans has one. Any other query is a lookup or can be streamed, and must not
//! wait for a measurement.

use std::sync::OnceLock;
use std::time::Duration;

use parking_lot::Mutex;
use tidemark_catalog::Catalog;
use tidemark_expr::{Finishing, RelationExpr};
use tidemark_sql::optimizer::{count_joins, optimize_measured_query};
use tokio::time::Instant;

use crate::{ClusterSource, PreparedQuery};

/// If all inputs are smaller, any order takes milliseconds.
const MIN_ROW_COUNT: u64 = 10_000;
/// The time after which inputs that were small or unavailable are measured again.
const RETRY_DELAY: Duration = Duration::from_secs(60);

#[derive(Debug)]
pub(crate) struct MeasuredPlan {
    /// It is not optimized.
    relation: RelationExpr,
    finishing: Finishing,
    user: String,
    retry_at: Mutex<Option<Instant>>,
    /// It lasts as long as the statement's cached plan.
    pub query: OnceLock<PreparedQuery>,
}

impl MeasuredPlan {
    /// Returns `None` unless the unoptimized `relation` of the role `user` aggregates a join.
    pub fn new(relation: &RelationExpr, finishing: &Finishing, user: &str) -> Option<Box<Self>> {
        let mut aggregates_join = false;
        relation.visit(&mut |operator| {
            aggregates_join =
                aggregates_join || (matches!(operator, RelationExpr::Reduce { .. }) && count_joins(operator) > 0)
        });
        let (retry_at, query) = Default::default();
        aggregates_join.then(|| {
            Box::new(Self {
                relation: relation.clone(),
                finishing: finishing.clone(),
                user: user.to_owned(),
                retry_at,
                query,
            })
        })
    }
}

impl PreparedQuery {
    /// Returns whether [`Self::plan_with_statistics`] has anything to do.
    #[inline]
    pub(crate) fn needs_statistics(&self) -> bool {
        self.measured_plan.as_ref().is_some_and(|plan| {
            plan.query.get().is_none() && plan.retry_at.lock().is_none_or(|retry_at| retry_at <= Instant::now())
        })
    }

    /// Makes later executions and explanations use the order that statistics from `source` suggest, if they can gain from it.
    pub async fn plan_with_statistics(&self, catalog: &Catalog, source: Option<&ClusterSource>) {
        let Some((plan, source)) = self.measured_plan.as_ref().zip(source).filter(|_| self.needs_statistics()) else {
            return;
        };
        let statistics = source.measure_inputs(&plan.relation, &plan.user).await;
        if statistics.values().any(|collection| collection.row_count >= MIN_ROW_COUNT)
            && let optimized = optimize_measured_query(plan.relation.clone(), catalog, &statistics)
 && let Ok(query) = Self::from_optimized(optimized, plan.finishing.clone(), Default::default(), catalog)
            // The holds and the read set of the statement are for these.
            && query.get_collections() == self.get_collections()
        {
            plan.query.get_or_init(|| query);
        }
        *plan.retry_at.lock() = Some(Instant::now() + RETRY_DELAY);
    }
}
