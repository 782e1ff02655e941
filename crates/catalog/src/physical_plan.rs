//! The stages of a partitioned view. The coordinator stores them, so all workers agree on every exchange.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use tidemark_expr::{Function, RelationExpr, RouteId, ScalarExpr};
use tidemark_repr::{CollectionId, HashRange, Stage};

/// For each route, the hashes of the keys that have too many rows for one partition.
pub type HotKeys = BTreeMap<RouteId, BTreeSet<u16>>;

/// A plan that is split at its changes of key. It holds for any number of hash ranges.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct PhysicalPlan {
    /// The intermediate results. Each reads only earlier ones.
    pub exchanges: Vec<StagePlan>,
    /// The rows of the view. Each of its partitions has all errors of the view.
    pub output: StagePlan,
    /// The columns of the view whose hash determines the partition of a row, if there are such columns.
    pub columns: Option<Vec<usize>>,
    /// The keys that the plan spreads over all partitions.
    pub hot_keys: HotKeys,
}

/// The operators between two exchanges.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct StagePlan {
    /// An optimized plan. Each [`Function::IsInRange`] stands for the range of the partition that runs it, and a `Get`
    /// of [`PhysicalPlan::get_exchange_id`] reads an earlier stage.
    pub relation: RelationExpr,
    /// False if the stage has one partition, because one of its operators has no key.
    pub is_split: bool,
}

impl StagePlan {
    /// Returns the plan of the partition with `range`.
    pub fn bind_range(&self, range: HashRange) -> RelationExpr {
        let mut bind_scalar = |scalar: &mut ScalarExpr| {
            if let ScalarExpr::Call { function: Function::IsInRange(placeholder, _), .. } = scalar {
                *placeholder = range;
            }
        };
        let mut relation = self.relation.clone();
        relation.visit_mut(&mut |operator| {
            operator.list_scalars_mut().into_iter().for_each(|scalar| scalar.visit_mut(&mut bind_scalar));
        });
        relation
    }
}

impl PhysicalPlan {
    /// Returns the plan of `stage`.
    pub fn get_stage(&self, stage: Stage) -> Option<&StagePlan> {
        match stage {
            Stage::Output => Some(&self.output),
            Stage::Exchange(index) => self.exchanges.get(usize::from(index)),
            Stage::Copy(_) => None,
        }
    }

    /// Returns this plan with one more stage, which has all rows of the output in one partition.
    pub fn gather_output(&self) -> Self {
        let id = Self::get_exchange_id(self.exchanges.len() as u16);
        Self {
            exchanges: self.exchanges.iter().chain([&self.output]).cloned().collect(),
            output: StagePlan {
                relation: RelationExpr::new_get(id, self.output.relation.get_arity()),
                is_split: false,
            },
            columns: None,
            hot_keys: self.hot_keys.clone(),
        }
    }

    /// Returns the identifier under which stages read the exchange at `index`. The catalog assigns none that high.
    pub fn get_exchange_id(index: u16) -> CollectionId {
        CollectionId(u32::MAX - u32::from(index))
    }

    /// Returns the stage for which `id` stands, or `None` if it is a table or a view.
    pub fn find_exchange(id: CollectionId) -> Option<Stage> {
        u16::try_from(u32::MAX - id.0).ok().map(Stage::Exchange)
    }
}
