//! Replacing the definition of a view under its identifier.
//!
//! # Invariant
//!
//! A view at `t` is its definition of `t` over its inputs at `t`. A definition takes effect at the timestamp of the cut that
//! commits it. That cut counts as a write to the view and to all its dependents: each gets a new [`Revision`].
//!
//! Workers compute the times before a replacement from the *former* definitions, which stay while a hold needs them. Before
//! its commit, a transaction *stages* its new definitions, so that they hydrate while the old ones serve. Staging changes no
//! object and no catalog version, and a commit without it is correct too: reads then wait for the hydration.

use imbl::ordmap::DiffItem;
use tidemark_repr::{SqlError, SqlResult, SqlState, Timestamp};

use crate::history::ObjectVersion;
use crate::metadata::Generation;
use crate::*;

/// A staged definition is removed if its session does not renew it for this long.
pub const STAGING_LEASE_MS: u64 = 10_000;
/// A view keeps at most this many former definitions. After a rebuild, only its archive has earlier times. See
/// [`crate::unarchived_definitions`].
pub(crate) const MAX_FORMER_DEFINITION_COUNT: usize = 256;

/// When the meaning of a relation has changed. All fields are 0 until it does.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Revision {
    /// Increases with each [`CatalogOp::AlterTable`] of a table, and each replacement of a view or of a view below it.
    pub number: u32,
    /// The time of the last of these that can have changed the columns or the rows.
    pub changed_at: Timestamp,
    /// Increases with each replacement of the view itself, and each change to the existing columns of a table.
    pub definition_number: u32,
    /// The time of the last of these.
    pub defined_at: Timestamp,
}

impl Revision {
    pub(crate) fn record_definition(&mut self, timestamp: Timestamp) {
        self.definition_number += 1;
        (self.changed_at, self.defined_at) = (timestamp, timestamp);
    }
}

/// A definition of a materialized view that hydrates before its transaction commits.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct StagedView {
    /// Identifies the transaction's attempt.
    pub token: u64,
    /// The view as it will be after the commit.
    pub item: Arc<Item>,
    /// The collections that it reads, as they will be after the commit and without their own plans.
    pub inputs: Vec<Arc<Item>>,
    /// Whether an error in its result fails the replacement.
    pub refuses_errors: bool,
    /// Whether its transaction has committed in the cut that is being built.
    pub is_committed: bool,
    /// The end of the lease.
    pub expires_at: Timestamp,
    /// Whether it can take over, or why it cannot. It is `None` while it hydrates.
    pub outcome: Option<SqlResult<()>>,
    /// The indexes of the output partitions that have hydrated it, and get no rows from the serving generation.
    #[serde(default)]
    pub waiting_outputs: BTreeSet<u32>,
}

/// One change to the staged and the former definitions.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[allow(missing_docs, reason = "the comment of each variant describes its fields")]
pub enum StagingOp {
    /// Stages all of `views`, or fails with 55006 if another transaction has staged one.
    Start { views: Vec<StagedView> },
    /// Is part of the commit, whose cut then switches to the generations of these definitions.
    Commit { token: u64 },
    /// Extends the lease.
    Renew { token: u64 },
    /// Sets the [outcome](StagedView::outcome) of the view `id`, unless it has one.
    SetOutcome { token: u64, id: CollectionId, outcome: SqlResult<()> },
    /// Removes the staged definitions.
    End { token: u64 },
    /// Removes the former definitions of the view `id` that ended at or before `since`.
    CompactDefinitions { id: CollectionId, since: Timestamp },
    /// Adds `index` to the [waiting outputs](StagedView::waiting_outputs) of the view `id`.
    AddWaitingOutput { token: u64, id: CollectionId, index: u32 },
    /// Like [`CatalogOp::RebindView`], for the former definition of the view `id` that ended at `end`.
    RebindDefinition { id: CollectionId, end: Timestamp, view: Box<MaterializedView> },
    /// See [`Catalog::plan_summary_upgrade`].
    SetSummary { id: CollectionId, summary: Box<DefinitionSummary> },
}

/// The definitions of materialized views that workers need beside the current ones.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Replacements {
    staged: OrdMap<CollectionId, StagedView>,
    /// By the view and the time at which the definition ended.
    pub ended: OrdMap<(CollectionId, Timestamp), Arc<Item>>,
    /// See [`crate::dropped_inputs`].
    #[serde(default)]
    pub dropped_inputs: OrdMap<CollectionId, Arc<Item>>,
}

impl StagedView {
    /// Stages the view `item` of `catalog`, which is that of a transaction.
    pub fn new(token: u64, item: &Arc<Item>, catalog: &Catalog, refuses_errors: bool) -> Self {
        let remove_plan = |input: &Arc<Item>| {
            let mut input = Item { create_sql: String::new(), ..Item::clone(input) };
            if let ItemKind::MaterializedView(view) = &mut input.kind {
                (view.plan, view.query_sql) = (tidemark_expr::RelationExpr::new_unit(), String::new());
            }
            Arc::new(input)
        };
        let inputs =
            item.list_plan_inputs().into_iter().filter_map(|id| catalog.get_item(id)).map(remove_plan).collect();
        Self {
            token,
            item: item.clone(),
            inputs,
            refuses_errors,
            is_committed: false,
            expires_at: 0,
            outcome: None,
            waiting_outputs: BTreeSet::new(),
        }
    }

    /// Returns the catalog in which its dataflow is planned.
    pub fn build_input_catalog(&self) -> Catalog {
        let mut catalog = Catalog::default();
        catalog.insert_items(self.inputs.clone());
        catalog
    }
}

impl MaterializedView {
    /// Returns whether the workers of `other` compute this view.
    pub fn has_same_dataflow(&self, other: &Self) -> bool {
        (&self.plan, &self.key_columns, self.cluster) == (&other.plan, &other.key_columns, other.cluster)
    }
}

impl Catalog {
    /// Applies [`CatalogOp::ReplaceDefinition`].
    pub(crate) fn replace_definition(&mut self, mut item: Item, timestamp: Timestamp) -> SqlResult<()> {
        let (id, changed_at) = (item.id, self.to_change_timestamp(timestamp));
        let previous = self.require_item(id)?.clone();
        self.check_definition(&item)?;
        if self.sort_dependencies(item.dependencies.iter().copied(), |_| true).iter().any(|input| input.id == id) {
            let message = format!("{} \"{}\" would depend on itself", item.kind.get_type(), item.name.item);
            return Err(SqlError::new(SqlState(*b"42P17"), message));
        }
        if let (ItemKind::MaterializedView(view), Some(old)) = (&mut item.kind, previous.as_materialized_view()) {
            (view.retain_history_ms, view.partition_count) = (old.retain_history_ms, old.partition_count);
            view.has_replaced_key = old.has_replaced_key || view.key_columns != old.key_columns;
            view.column_timestamps.clone_from(&old.column_timestamps);
            view.column_timestamps.extend(view.columns.iter().skip(old.columns.len()).map(|_| changed_at));
            self.keep_former_definition(previous, changed_at);
        }
        item.revision.number += 1;
        item.revision.record_definition(changed_at);
        self.write_version(ObjectVersion::Item(id, Some(Arc::new(item))), timestamp);
        let dependents = self.list_transitive_dependents([id]).into_iter().skip(1);
        let views = dependents.filter(|item| item.as_index().is_none());
        for (id, revision) in Vec::from_iter(views.map(|view| (view.id, view.revision))) {
            let revision = Revision { number: revision.number + 1, changed_at, ..revision };
            self.write_version(ObjectVersion::Revision(id, revision), timestamp);
        }
        Ok(())
    }

    pub(crate) fn keep_former_definition(&mut self, item: Arc<Item>, ended_at: Timestamp) {
        let id = item.id;
        if item.created_at.max(item.revision.defined_at) < ended_at {
            self.replacements.ended.insert((id, ended_at), item);
        }
        let excess = self.list_former_definitions(id).nth_back(MAX_FORMER_DEFINITION_COUNT);
        if let Some((since, _)) = excess {
            self.compact_definitions(id, since);
        }
    }

    fn compact_definitions(&mut self, id: CollectionId, since: Timestamp) {
        for key in Vec::from_iter(self.replacements.ended.range((id, 0)..=(id, since)).map(|(key, _)| *key)) {
            self.replacements.ended.remove(&key);
        }
    }

    /// Removes the staged and the former definitions of the dropped item `id`.
    pub(crate) fn remove_replacements(&mut self, id: CollectionId) {
        self.replacements.staged.remove(&id);
        self.compact_definitions(id, Timestamp::MAX);
    }

    pub(crate) fn apply_staging(&mut self, operation: &StagingOp, timestamp: Timestamp) -> SqlResult<()> {
        let expires_at = timestamp + STAGING_LEASE_MS;
        let list_views =
            |token: &u64| Vec::from_iter(self.list_staged_views().filter(|view| view.token == *token).cloned());
        let views = match operation {
            StagingOp::Start { views } => {
                for StagedView { item, .. } in views {
                    let name = &self.require_item(item.id)?.name;
                    if self.get_staged_view(item.id).is_some() {
                        let message = format!("another transaction is replacing materialized view {name}");
                        return Err(SqlError::new(SqlState(*b"55006"), message));
                    }
                }
                views.iter().map(|view| StagedView { expires_at, ..view.clone() }).collect()
            }
            StagingOp::Commit { token } => {
                list_views(token).into_iter().map(|view| StagedView { is_committed: true, ..view }).collect()
            }
            StagingOp::Renew { token } => {
                list_views(token).into_iter().map(|view| StagedView { expires_at, ..view }).collect()
            }
            StagingOp::SetOutcome { token, id, outcome } => {
                let view = self.get_staged_view(*id).filter(|view| view.token == *token && view.outcome.is_none());
                Vec::from_iter(view.map(|view| StagedView { outcome: Some(outcome.clone()), ..view.clone() }))
            }
            StagingOp::AddWaitingOutput { token, id, index } => {
                let mut view = self.get_staged_view(*id).filter(|view| view.token == *token).cloned();
                view.iter_mut().for_each(|view| _ = view.waiting_outputs.insert(*index));
                Vec::from_iter(view)
            }
            StagingOp::End { token } => {
                list_views(token).iter().for_each(|view| _ = self.replacements.staged.remove(&view.item.id));
                return Ok(());
            }
            StagingOp::RebindDefinition { id, end, view } => {
                if let Some(former) = self.replacements.ended.get_mut(&(*id, *end)) {
                    Arc::make_mut(former).kind = ItemKind::MaterializedView((**view).clone());
                }
                return Ok(());
            }
            StagingOp::SetSummary { id, summary } => {
                self.modify_item(*id)?.definition_summary = Some(summary.clone());
                return Ok(());
            }
            StagingOp::CompactDefinitions { id, since } => {
                self.compact_definitions(*id, *since);
                return Ok(());
            }
        };
        self.replacements.staged.extend(views.into_iter().map(|view| (view.item.id, view)));
        Ok(())
    }

    /// Lists the relations that have another definition than in the `earlier` catalog, each with that version and this one.
    pub fn list_redefined_items<'a>(
        &'a self,
        earlier: &'a Self,
    ) -> impl Iterator<Item = (&'a Arc<Item>, &'a Arc<Item>)> {
        earlier.items.diff(&self.items).filter_map(|change| match change {
            DiffItem::Update { old: (_, old), new: (_, new) } => {
                (old.revision.definition_number != new.revision.definition_number).then_some((old, new))
            }
            _ => None,
        })
    }

    /// Returns the staged definition of the view `id`.
    pub fn get_staged_view(&self, id: CollectionId) -> Option<&StagedView> {
        self.replacements.staged.get(&id)
    }

    /// Lists all staged definitions.
    pub fn list_staged_views(&self) -> impl Iterator<Item = &StagedView> {
        self.replacements.staged.values()
    }

    /// Lists the former definitions of the materialized view `id`, oldest first, each with the time at which it ended.
    pub fn list_former_definitions(
        &self,
        id: CollectionId,
    ) -> impl DoubleEndedIterator<Item = (Timestamp, &Arc<Item>)> {
        self.replacements.ended.range((id, 0)..=(id, Timestamp::MAX)).map(|((_, ended_at), item)| (*ended_at, item))
    }

    /// Lists the view and the end of every former definition.
    pub fn list_definition_ends(&self) -> impl Iterator<Item = (CollectionId, Timestamp)> {
        self.replacements.ended.keys().copied()
    }

    /// Returns the first known definition of the materialized view `id` that has not ended at `timestamp`, with its end. If
    /// it was defined after `timestamp`, the definition of that time is compacted.
    pub fn find_definition_at(
        &self,
        id: CollectionId,
        timestamp: Timestamp,
    ) -> Option<(Option<Timestamp>, &Arc<Item>)> {
        match self.list_former_definitions(id).find(|(ended_at, _)| timestamp < *ended_at) {
            Some((ended_at, item)) => Some((Some(ended_at), item)),
            None => Some((None, self.get_item(id)?)),
        }
    }

    /// Returns the definition that `generation` of the view `id` was planned for, with the time at which it ended.
    pub fn find_generation_definition(
        &self,
        id: CollectionId,
        generation: &Generation,
    ) -> Option<(Option<Timestamp>, &Arc<Item>)> {
        match (generation.valid_from, generation.staging_token) {
            (None, Some(token)) => Some((None, &self.get_staged_view(id).filter(|view| view.token == token)?.item)),
            (valid_from, _) => self.find_definition_at(id, valid_from.unwrap_or(generation.created_at)),
        }
    }

    /// Returns a copy in which each of `inputs` is [`Item::without_changed_constraints`].
    pub fn without_changed_constraints(&self, inputs: impl IntoIterator<Item = CollectionId>) -> Self {
        let mut catalog = self.clone();
        for item in inputs.into_iter().filter_map(|id| self.get_item(id)) {
            if let std::borrow::Cow::Owned(item) = item.without_changed_constraints() {
                catalog.items.insert(item.id, Arc::new(item));
            }
        }
        catalog
    }
}
