//! The optimized plan of a materialized view, and the statistics from which it was chosen.
//!
//! **Invariant:** both are fixed when the definition is stored, and every generation of the definition derives its stages
//! from them. Replicas therefore run the same operators whichever builds they have, and whenever they start.

use std::collections::BTreeMap;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tidemark_expr::RelationExpr;
use tidemark_repr::CollectionId;

use crate::count_message_bytes;
use crate::stage_limits::is_decodable;

/// Over 50 times the largest plan of TPC-H. Every node holds the catalog, so a larger plan is derived by each worker.
const MAX_STORED_PLAN_BYTES: usize = 128 << 10;

/// The approximate size of a collection.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CollectionStatistics {
    /// The number of rows.
    pub row_count: u64,
    /// The number of distinct values in each of the first columns.
    pub distinct_counts: Vec<u64>,
}

/// The statistics of the collections that were measured.
pub type Statistics = BTreeMap<CollectionId, CollectionStatistics>;

/// How a materialized view is computed.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct DataflowPlan {
    /// The inputs at the time of the definition.
    pub statistics: Statistics,
    /// `None` if the optimizer must derive the plan from the definition and `statistics`.
    pub optimized_plan: Option<Arc<RelationExpr>>,
}

impl DataflowPlan {
    /// Keeps `optimized_plan` unless it is too large or too deep to store.
    pub fn new(optimized_plan: RelationExpr, statistics: Statistics) -> Self {
        let is_storable =
            count_message_bytes(&optimized_plan) <= MAX_STORED_PLAN_BYTES && is_decodable(&optimized_plan);
        Self { statistics, optimized_plan: is_storable.then(|| Arc::new(optimized_plan)) }
    }

    /// Replaces each collection identifier with `translate_id(id)`.
    pub(crate) fn translate_ids(&mut self, translate_id: impl Fn(CollectionId) -> CollectionId) {
        let entries = std::mem::take(&mut self.statistics).into_iter();
        self.statistics = entries.map(|(id, statistics)| (translate_id(id), statistics)).collect();
        if let Some(plan) = &mut self.optimized_plan {
            translate_plan_ids(Arc::make_mut(plan), translate_id);
        }
    }
}

/// Makes `plan` read `translate_id(id)` instead of each collection `id`.
pub(crate) fn translate_plan_ids(plan: &mut RelationExpr, translate_id: impl Fn(CollectionId) -> CollectionId) {
    plan.visit_mut(&mut |relation| {
        if let RelationExpr::Get { collection, .. } = relation {
            *collection = translate_id(*collection);
        }
    });
}
