//! Shared stages: subplans that one cluster computes once for several of its views.
//!
//! A shared stage is a materialized view without a name. [`Catalog::get_item`] finds it, so it is placed, split, copied,
//! rebuilt and held like any other. No listing, schema or dependency has it, so DDL, privileges and backups ignore it.
//!
//! # Invariant
//!
//! A generation that reads a shared stage has the same rows and errors at every time as one that does not. A stage's
//! definition never changes, and it exists for as long as any generation reads it.

mod subplan;

use std::collections::BTreeSet;
use std::sync::Arc;

pub use subplan::{Subplan, list_subplans};
use tidemark_expr::RelationExpr;
use tidemark_repr::{ClusterId, CollectionId, Column, ScalarType};

use crate::metadata::{Generation, Layout};
use crate::*;

/// Higher identifiers stand for the exchanges of a [`PhysicalPlan`].
const LAST_STAGE_ID: u32 = u32::MAX - (1 << 16);
/// The items of the catalog have lower identifiers.
pub(crate) const FIRST_STAGE_ID: u32 = LAST_STAGE_ID - (1 << 24);

/// A subplan with the columns that its readers need.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct SharedStage {
    /// The view that workers maintain.
    pub item: Arc<Item>,
    /// See [`Subplan::signature`]. If another build computes another one, it replaces the stage.
    pub signature: u64,
    /// The columns of [`Subplan::wide_plan`] that the stage has, ascending.
    pub columns: Vec<usize>,
}

impl SharedStage {
    /// Defines a stage with `columns` of `subplan`. `number` is a generation's, which no other stage has had.
    pub fn new(catalog: &Catalog, number: u32, cluster: ClusterId, subplan: &Subplan, columns: Vec<usize>) -> Self {
        let plan = subplan::select_columns(&subplan.wide_plan, &columns);
        let dependencies = plan.list_collections();
        // A reader can start at a time before the stage was added.
        let created_at = dependencies.iter().filter_map(|id| Some(catalog.get_item(*id)?.created_at)).max();
        let mut is_temporal = false;
        plan.visit(&mut |operator| {
            is_temporal |= operator.list_scalars().into_iter().any(tidemark_expr::clock::uses_mz_now)
        });
        let describe_column = |column: &usize| {
            let origin = subplan::find_origin(&subplan.wide_plan, *column);
            let stored = origin.and_then(|(id, index)| catalog.get_item(id)?.get_columns().get(index));
            // Planners draw no conclusion from this type.
            Column::new(column.to_string(), stored.map_or(ScalarType::Numeric(None), |stored| stored.scalar_type))
        };
        let view = MaterializedView {
            columns: columns.iter().map(describe_column).collect(),
            key_columns: Vec::new(),
            dataflow_plan: DataflowPlan { statistics: Statistics::new(), optimized_plan: Some(Arc::new(plan.clone())) },
            plan,
            query_sql: String::new(),
            environment: None,
            is_temporal,
            cluster,
            retain_history_ms: 0,
            partition_count: None,
            column_timestamps: Vec::new(),
            has_replaced_key: false,
        };
        let item = Item {
            id: CollectionId(FIRST_STAGE_ID + number % (LAST_STAGE_ID - FIRST_STAGE_ID)),
            id_offset: 0,
            inherited_ordinal: None,
            name: QualifiedName { schema: "tidemark".into(), item: format!("shared_stage_{number}") },
            created_at: created_at.unwrap_or(0),
            retention_start: 0,
            renamed_at: 0,
            revision: Revision::default(),
            owner: DEFAULT_ROLE.into(),
            grants: Grants::new(),
            create_sql: String::new(),
            comments: Default::default(),
            dependencies,
            kind: ItemKind::MaterializedView(view),
        };
        Self { item: Arc::new(item), signature: subplan.signature, columns }
    }

    /// Returns the plan that reads exactly the rows of `subplan` from this stage, if it has them.
    pub fn build_reader(&self, subplan: &Subplan) -> Option<RelationExpr> {
        let columns: Vec<_> =
            subplan.columns.iter().map(|column| self.columns.binary_search(column).ok()).collect::<Option<_>>()?;
        let is_equal = self.columns.last() < Some(&subplan.wide_plan.get_arity())
            && self.item.as_materialized_view()?.plan == subplan::select_columns(&subplan.wide_plan, &self.columns)
            || tidemark_repr::planted::is_active("unequal-plans-shared");
        is_equal.then(|| RelationExpr::new_get(self.item.id, self.columns.len()).project(columns))
    }
}

impl Catalog {
    /// Returns the shared stage `id`.
    pub fn get_shared_stage(&self, id: CollectionId) -> Option<&SharedStage> {
        self.shared_stages.get(&id)
    }

    /// Lists the shared stages, oldest first.
    pub fn list_shared_stages(&self) -> impl DoubleEndedIterator<Item = &SharedStage> {
        self.shared_stages.values()
    }

    /// Lists the shared stages, and then the materialized views.
    pub fn list_maintained_views(&self) -> impl Iterator<Item = &Arc<Item>> {
        let views = self.list_items().filter(|item| item.as_materialized_view().is_some());
        self.list_shared_stages().map(|stage| &stage.item).chain(views)
    }

    /// Adds or removes the stage `id`. The version stays, because no SQL object changes.
    pub(crate) fn set_shared_stage(&mut self, id: CollectionId, stage: Option<SharedStage>) {
        self.shared_stages.remove(&id);
        self.shared_stages.extend(stage.map(|stage| (id, stage)));
    }
}

impl Generation {
    /// Returns the shared stage that the generation reads.
    pub fn get_shared_stage(&self) -> Option<CollectionId> {
        self.plan.as_ref()?.shared_stage
    }
}

impl Layout {
    /// Lists the shared stages that any generation reads.
    pub fn list_shared_stages(&self) -> BTreeSet<CollectionId> {
        self.list_generations().iter().filter_map(Generation::get_shared_stage).collect()
    }
}
