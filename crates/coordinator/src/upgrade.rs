//! What a leader changes in the metadata of another build, before it handles any request.
//!
//! No node can register until the last step has committed, so no worker of this build ever runs a plan of a build with
//! other results. Only that step records the results version of the plans. After a crash, the next leader therefore
//! starts again, and every change here can be repeated.

use std::collections::VecDeque;
use std::sync::Arc;

use tidemark_catalog::metadata::{LayoutChange, Metadata, MetadataChange};
use tidemark_catalog::{
    Catalog, CatalogOp, HotKeys, Item, ItemKind, MaterializedView, StagingOp, count_message_bytes, has_load_error,
    is_failing_plan,
};
use tidemark_repr::{CollectionId, SqlResult, Timestamp};

use crate::generations::MAX_TOTAL_STAGE_BYTES;
use crate::metadata_draft::MetadataDraft;
use crate::stage_planning::{PlanRequest, PlanStages};
use crate::state::{Command, State};

/// Returns the operations that plan stored views again: all of them if the flag is set, and else those that need it
/// in any build. The coordinator has no binder.
pub type ListUpgradeOperations = fn(&Catalog, bool) -> Vec<CatalogOp>;

/// A step ends with the change that takes it to this size in a message, which keeps its command far below a Raft entry's limit.
const STEP_BYTES: usize = 4 << 20;

/// The changes that remain.
#[derive(Default)]
pub(crate) struct Upgrade {
    changes: VecDeque<MetadataChange>,
    /// The replacements of views. They are in the last step, whose cut also switches their generations.
    replacements: Vec<CatalogOp>,
    /// This build's results version, unless the stored plans have it.
    results_version: Option<String>,
}

impl Upgrade {
    /// Plans the upgrade of `state`, which can take seconds.
    pub(crate) fn plan_changes(
        state: &State,
        list_operations: ListUpgradeOperations,
        plan_stages: PlanStages,
    ) -> SqlResult<Self> {
        let results_version = Some(tidemark_runtime::format_results_version())
            .filter(|version| state.planned_results_version.as_ref() != Some(version));
        // This must be in the first command, which overwrites the results version of the lineage.
        let mut operations =
            Vec::from_iter(may_have_lost_password_removals(state).then_some(CatalogOp::SuspendPasswords));
        operations.extend(list_operations(&state.metadata.catalog, results_version.is_some()));
        let replacements = extract_replacements(&state.metadata.catalog, &mut operations);
        if results_version.is_some() {
            operations.extend(replan_other_definitions(&state.metadata.catalog, list_operations));
        }
        operations.extend(state.plan_history_upgrade());
        operations.extend(state.metadata.catalog.plan_summary_upgrade());
        let mut catalog = Catalog::clone(&state.metadata.catalog);
        catalog.apply_all(&operations, state.last_cut)?;
        let mut changes = VecDeque::from_iter(operations.into_iter().map(|op| MetadataChange::Catalog(vec![op])));
        let suspended_roles = Vec::from_iter(catalog.list_password_confirmations().map(|(name, _)| name));
        if !suspended_roles.is_empty() {
            tracing::warn!(?suspended_roles, "passwords are suspended; see `tidemark confirm-passwords --help`");
        }
        if results_version.is_some() {
            changes.extend(replan_stages(&state.metadata, &catalog, plan_stages));
        }
        if !changes.is_empty() {
            tracing::info!(change_count = changes.len(), "upgrading the stored metadata");
        }
        Ok(Self { changes, replacements, results_version })
    }

    /// Adds the next step to `draft` and `command`. Returns whether the upgrade is then complete.
    pub(crate) fn push_step(&mut self, draft: &mut MetadataDraft, command: &mut Command) -> bool {
        let mut byte_count = 0;
        while byte_count < STEP_BYTES
            && let Some(change) = self.changes.pop_front()
        {
            byte_count += count_message_bytes(&change);
            draft.push_changes([change]);
        }
        let is_complete = self.changes.is_empty();
        if is_complete && !self.replacements.is_empty() {
            draft.push_changes([MetadataChange::Ddl(std::mem::take(&mut self.replacements))]);
        }
        command.planned_results_version = self.results_version.take_if(|_| is_complete);
        is_complete
    }
}

/// Panics if binding the views of `state` again gives one another plan or other columns. It skips the catalog that has
/// `checked_version`, and one whose upgrade is incomplete.
pub(crate) fn check_stored_views(
    state: &State,
    list_operations: ListUpgradeOperations,
    checked_version: &mut Option<u64>,
) {
    let catalog = &state.metadata.catalog;
    if checked_version.replace(catalog.get_version()) == Some(catalog.get_version())
        || state.planned_results_version != Some(tidemark_runtime::format_results_version())
    {
        return;
    }
    if let Some(operation) =
        list_operations(catalog, true).iter().find(|operation| changes_definition(catalog, operation))
    {
        let stored = match operation {
            CatalogOp::RebindView { id, .. } | CatalogOp::RebindPlainView { id, .. } => catalog.get_item(*id),
            _ => None,
        };
        panic!("binding a stored definition again gives {operation:?}, but it is {stored:?}");
    }
}

/// Returns false if `operation` only gives a plan another time zone where it uses none. A repeated `CREATE OR REPLACE` with
/// another `TIME ZONE` stores that zone, and keeps such a plan.
fn changes_definition(catalog: &Catalog, operation: &CatalogOp) -> bool {
    let CatalogOp::RebindView { id, view } = operation else { return true };
    let reset_zones = |view: &MaterializedView| {
        let mut view = view.clone();
        view.plan.reset_unused_time_zones(false);
        view
    };
    catalog.get_item(*id).and_then(|item| item.as_materialized_view()).map(reset_zones) != Some(reset_zones(view))
}

/// Returns whether the last build did not store `PASSWORD NULL`, or can have taken its passwords unasked from one that did not.
pub(crate) fn may_have_lost_password_removals(state: &State) -> bool {
    let (lineage, catalog) = (&state.lineage, &state.metadata.catalog);
    let Some(version) = lineage.get_results_version() else { return state.last_cut > 0 };
    // That build recorded neither an upgrade from format 1, nor which release had written a backup that it restored.
    let has_format_1_item = || catalog.list_items().any(|item| lineage.is_before_first_epoch(item.created_at));
    version.starts_with("3/") && (!lineage.list_upgrades().is_empty() || catalog.is_restored() || has_format_1_item())
}

/// Returns whether the failing plan of `rebound` would make retained times unreadable that the plan of `stored` can compute.
fn discards_retained_times(catalog: &Catalog, stored: &Item, rebound: &MaterializedView) -> bool {
    is_failing_plan(&rebound.plan)
        && stored.as_materialized_view().is_some_and(|view| view.environment.is_some() && !has_load_error(&view.plan))
        && catalog.list_transitive_dependents([stored.id]).iter().any(|item| item.get_retain_history_ms() > 0)
}

/// Removes those of `operations` that would discard retained times, and returns replacements with their failing plans. The
/// stored plan then stays as a former definition, and computes the times between the end of the archive and the upgrade.
fn extract_replacements(catalog: &Catalog, operations: &mut Vec<CatalogOp>) -> Vec<CatalogOp> {
    let mut replacements = Vec::new();
    operations.retain(|operation| {
        let CatalogOp::RebindView { id, view } = operation else { return true };
        let stored = catalog.get_item(*id).filter(|_| catalog.check_no_restore().is_ok());
        let Some(stored) = stored.filter(|stored| discards_retained_times(catalog, stored, view)) else { return true };
        replacements.push(CatalogOp::ReplaceDefinition {
            id: *id,
            create_sql: stored.create_sql.clone(),
            dependencies: stored.dependencies.clone(),
            kind: Box::new(ItemKind::MaterializedView((**view).clone())),
        });
        false
    });
    replacements
}

/// Returns the operations that end the staged definitions, whose sessions are gone, and plan the former ones again. One
/// whose catalog is evicted cannot be bound. It keeps its plan, which has the results that its times had. So does one that
/// this build refuses, if its times are retained.
fn replan_other_definitions(catalog: &Catalog, list_operations: ListUpgradeOperations) -> Vec<CatalogOp> {
    let replan_former = |(id, end): (CollectionId, Timestamp)| {
        let (_, former) = catalog.find_definition_at(id, end - 1)?;
        let operations = list_operations(&catalog.rewind_definition(id, end - 1)?, true);
        operations.into_iter().find_map(|operation| match operation {
            CatalogOp::RebindView { id: rebound_id, view }
                if rebound_id == id && !discards_retained_times(catalog, former, &view) =>
            {
                Some(StagingOp::RebindDefinition { id, end, view })
            }
            _ => None,
        })
    };
    let staged = catalog.list_staged_views().map(|view| StagingOp::End { token: view.token });
    staged.chain(catalog.list_definition_ends().filter_map(replan_former)).map(CatalogOp::Staging).collect()
}

/// Returns the changes that give each split generation of `metadata` the stages of its definition in `catalog`. The first
/// review cancels the staged generations.
fn replan_stages(metadata: &Metadata, catalog: &Catalog, plan_stages: PlanStages) -> Vec<MetadataChange> {
    let (mut changes, mut stage_bytes) = (Vec::new(), 0);
    for (view, layout) in metadata.layouts.iter() {
        for generation in layout.list_generations().iter().filter(|generation| generation.plan.is_some()) {
            let Some((_, item)) = catalog.find_generation_definition(*view, generation) else { continue };
            // Hot keys belong to the routes of the old plan.
            let request = PlanRequest {
                catalog: Arc::new(catalog.extract_inputs(item)),
                item: item.clone(),
                hot_keys: HotKeys::new(),
            };
            let plan = request.compute_result(plan_stages).plan;
            stage_bytes += count_message_bytes(&plan);
            let plan = plan.filter(|_| stage_bytes <= MAX_TOTAL_STAGE_BYTES);
            let change = LayoutChange::SetStages { generation: generation.id, plan };
            changes.push(MetadataChange::ChangeLayout(*view, change));
        }
    }
    changes
}
