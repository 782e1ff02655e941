//! What a view remembers of its earlier definitions after the history has evicted them, or their inputs are dropped.
//!
//! # Invariant
//!
//! A view's rows of an earlier time are readable only while its owner may select from the relations that they came from. For
//! a dropped relation, the privileges at its drop decide. So [`DefinitionSummary::inputs`] has every existing relation that an
//! earlier definition read, and exactly those dropped ones that the owner could not read then. A relation that has taken over
//! the ordinal and the grants of another one, as after `ADD PRIMARY KEY`, counts as the same.

use std::collections::BinaryHeap;

use imbl::ordmap::DiffItem;
use tidemark_repr::{SqlResult, Timestamp};

use crate::*;

/// Above this number of inputs, a summary forgets the oldest definitions.
const MAX_INPUT_COUNT: usize = 4096;

/// The definitions that a plain or a materialized view has had.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct DefinitionSummary {
    /// The [`Revision::definition_number`] that it describes. A catalog that only predicts a commit does not update it.
    definition_number: u32,
    /// Nothing is known about the definitions of earlier times.
    since: Timestamp,
    /// The last time at which the view got another query. A move, a renamed column or a new plan for the same text is none.
    query_changed_at: Timestamp,
    /// The last time at which one of its existing columns got another name or type.
    columns_changed_at: Timestamp,
    /// The relations that earlier definitions read directly, each with the first time that does not depend on it.
    inputs: BTreeMap<CollectionId, Timestamp>,
}

impl DefinitionSummary {
    fn insert_input(&mut self, id: CollectionId, until: Timestamp) {
        let entry = self.inputs.entry(id).or_default();
        *entry = until.max(*entry);
        if self.inputs.len() > MAX_INPUT_COUNT {
            let since = self.inputs.values().copied().fold(Timestamp::MAX, Ord::min);
            self.inputs.retain(|_, until| *until > since);
            self.since = self.since.max(since);
        }
    }

    /// Replaces each identifier with the result of `translate_id`.
    pub(crate) fn translate_ids(&mut self, translate_id: impl Fn(CollectionId) -> CollectionId) {
        self.inputs = self.inputs.iter().map(|(id, until)| (translate_id(*id), *until)).collect();
    }
}

/// Returns whether `operations`, which turn the view `old` into `new`, give it another query.
pub fn changes_query(old: &Item, new: &Item, operations: &[CatalogOp]) -> bool {
    let Some(((old_sql, old_plan, old_names), (new_sql, new_plan, new_names))) =
        old.get_view_parts().zip(new.get_view_parts())
    else {
        return false;
    };
    // Only a statement of the view itself can give the same text another meaning.
    let is_statement = |operation: &CatalogOp| matches!(operation, CatalogOp::ReplaceDefinition { id, create_sql, .. } if *id == old.id && !create_sql.is_empty());
    old_plan != new_plan && (old_sql != new_sql || old_names != new_names && operations.iter().any(is_statement))
}

impl Item {
    fn get_summary(&self) -> Option<&DefinitionSummary> {
        self.definition_summary
            .as_deref()
            .filter(|summary| summary.definition_number == self.revision.definition_number)
    }

    /// Without a summary, as after a replacement by an earlier release, only the current definition is known.
    fn copy_summary(&self) -> DefinitionSummary {
        let Revision { definition_number, defined_at, .. } = self.revision;
        self.get_summary().cloned().unwrap_or(DefinitionSummary {
            definition_number,
            since: defined_at,
            query_changed_at: defined_at,
            // An earlier release has served those times under the present columns. A refusal would lose that history for good.
            columns_changed_at: 0,
            inputs: BTreeMap::new(),
        })
    }

    /// Returns the time since which a view is known to have had its query.
    pub fn get_query_timestamp(&self) -> Timestamp {
        self.get_summary().map_or(self.revision.defined_at, |summary| summary.query_changed_at)
    }

    /// Returns the time since which each column of a relation is known to have had its name and its type.
    pub fn get_columns_timestamp(&self) -> Timestamp {
        self.get_summary().map_or(self.revision.defined_at, |summary| summary.columns_changed_at)
    }

    /// Returns whether this view is known to have the query of its `earlier` version.
    pub(crate) fn has_query_of(&self, earlier: &Self) -> bool {
        self.revision.definition_number == earlier.revision.definition_number
            || self.get_summary().is_some_and(|summary| summary.query_changed_at <= earlier.revision.defined_at)
    }

    /// Returns whether the owner of this view could select from its former `input` when that was dropped, as far as the rows
    /// of `timestamp` depend on it. Returns `None` if that is unknown.
    pub(crate) fn could_read_dropped_input(&self, input: &Self, timestamp: Timestamp) -> Option<bool> {
        let summary = self.get_summary().filter(|summary| summary.since <= timestamp)?;
        Some(
            [input.id, input.get_first_id()]
                .iter()
                .filter_map(|id| summary.inputs.get(id))
                .all(|until| *until <= timestamp),
        )
    }

    /// Returns the identifier of the first relation that had the ordinal of this one.
    pub(crate) fn get_first_id(&self) -> CollectionId {
        self.inherited_ordinal.map_or(self.id, |ordinal| CollectionId(ordinal + self.id_offset))
    }

    /// Returns whether the current or an earlier definition of this view names the existing relation `id`.
    pub(crate) fn has_read_relation(&self, id: CollectionId) -> bool {
        self.dependencies.contains(&id) || self.get_summary().is_some_and(|summary| summary.inputs.contains_key(&id))
    }
}

impl Catalog {
    /// Applies the `operations` of one transaction, and keeps what the earlier definitions of views need.
    pub fn commit_operations(&mut self, operations: &[CatalogOp], timestamp: Timestamp) -> SqlResult<()> {
        let previous = self.clone();
        self.apply_all(operations, timestamp)?;
        self.update_summaries(&previous, timestamp, |old, new| changes_query(old, new, operations));
        self.update_dropped_inputs(&previous, timestamp);
        Ok(())
    }

    /// Like [`Self::list_base_tables`] in a catalog that is rewound to `timestamp`. A view whose query of that time is evicted has
    /// a later one there, and cannot have read those of its tables that were created later too.
    pub fn list_base_tables_at(&self, id: CollectionId, timestamp: Timestamp) -> BTreeSet<CollectionId> {
        let known = self.list_reachable_items(id, |item| item.get_query_timestamp() <= timestamp);
        let possible = self.list_transitive_dependencies(id).into_iter().filter(|item| item.created_at <= timestamp);
        known.into_iter().chain(possible).filter(|item| item.as_table().is_some()).map(|item| item.id).collect()
    }

    /// Returns the operations that give the views which an earlier release has replaced the summaries that the history implies.
    pub fn plan_summary_upgrade(&self) -> Vec<CatalogOp> {
        let lacks_summary = |item: &&Arc<Item>| {
            item.get_view_parts().is_some() && item.revision.definition_number > 0 && item.get_summary().is_none()
        };
        let views = Vec::from_iter(self.list_items().filter(lacks_summary));
        if views.is_empty() || self.check_no_restore().is_err() {
            return Vec::new();
        }
        let summarized = self.summarize_history();
        let build_operation = |view: &Arc<Item>| {
            let summary = Box::new(summarized.get_item(view.id).unwrap_or(view).copy_summary());
            CatalogOp::Staging(StagingOp::SetSummary { id: view.id, summary })
        };
        views.into_iter().map(build_operation).collect()
    }

    /// Returns this catalog as if every version in its history had updated the summaries.
    fn summarize_history(&self) -> Self {
        let since = self.get_history_since();
        let mut previous = self.rewind_to(since);
        let mut previous_items = previous.items.clone();
        for later in Vec::from_iter(self.list_catalogs_after(since)).into_iter().rev() {
            let mut items = previous.items.clone();
            for change in previous_items.diff(&later.items) {
                match change {
                    DiffItem::Remove(id, _) => items.remove(id),
                    DiffItem::Add(id, item) | DiffItem::Update { new: (id, item), .. } => {
                        let definition_summary = items.get(id).and_then(|old| old.definition_summary.clone());
                        items.insert(*id, Arc::new(Item { definition_summary, ..Item::clone(item) }))
                    }
                };
            }
            let (timestamp, later_items) = (later.get_change_timestamp(), later.items.clone());
            let mut next = Self { items, ..later };
            // The history has no operations, so every other meaning of the text counts.
            next.update_summaries(&previous, timestamp, |old, new| {
                let [old, new] = [old, new].map(|view| view.get_view_parts().map(|(sql, _, names)| (sql, names)));
                old != new
            });
            (previous, previous_items) = (next, later_items);
        }
        previous
    }

    fn update_summaries(
        &mut self,
        previous: &Self,
        timestamp: Timestamp,
        has_new_query: impl Fn(&Item, &Item) -> bool,
    ) {
        let (items, mut dropped) = (self.items.clone(), BTreeMap::new());
        for change in previous.items.diff(&items) {
            match change {
                DiffItem::Remove(id, item) => drop(dropped.insert(*id, item)),
                DiffItem::Update { old: (_, old), new: (_, new) }
                    if old.get_view_parts().is_some()
                        && (old.revision.definition_number, &old.dependencies)
                            != (new.revision.definition_number, &new.dependencies) =>
                {
                    let mut summary = old.copy_summary();
                    summary.definition_number = new.revision.definition_number;
                    if has_new_query(old, new) {
                        summary.query_changed_at = timestamp;
                    }
                    if !new.get_columns().starts_with(old.get_columns()) {
                        summary.columns_changed_at = timestamp;
                    }
                    previous.list_read_inputs(old).iter().for_each(|input| summary.insert_input(input.id, timestamp));
                    self.store_summary(new.id, summary);
                }
                _ => {}
            }
        }
        if !dropped.is_empty() {
            self.settle_dropped_inputs(previous, &dropped);
        }
    }

    /// Removes those of the `dropped` items from the summaries that the views' owners could read in `previous`.
    fn settle_dropped_inputs(&mut self, previous: &Self, dropped: &BTreeMap<CollectionId, &Arc<Item>>) {
        let inheritors = self.list_items().filter(|item| item.inherited_ordinal.is_some());
        let successors = BTreeMap::from_iter(inheritors.map(|item| (item.get_ordinal(), item.id)));
        for view in self.items.clone().values() {
            let inputs = view.get_summary().into_iter().flat_map(|summary| &summary.inputs);
            let mut pending = Vec::from_iter(inputs.filter_map(|(id, until)| Some((*dropped.get(id)?, *until))));
            if pending.is_empty() {
                continue;
            }
            let (mut summary, mut visited) = (view.copy_summary(), BTreeSet::new());
            // A role that the same transaction creates can only have got the view from its previous owner.
            let reader = previous.get_item(view.id).unwrap_or(view);
            while let Some((input, until)) = pending.pop() {
                let denied_until = match previous.check_view_input(reader, input) {
                    // The summary takes over its existing inputs below, so that a later grant on one of them counts.
                    Ok(()) if input.owner == reader.owner => previous.find_final_denial(input).min(until),
                    Ok(()) => previous.find_denied_until(input).min(until),
                    Err(_) => until,
                };
                summary.inputs.remove(&input.id);
                let successor = successors.get(&input.get_ordinal());
                // The privileges on a table's successor can still change, and decide at its own drop.
                if denied_until > 0 && !(successor.is_some() && input.as_table().is_some()) {
                    summary.insert_input(input.id, denied_until);
                    summary.insert_input(input.get_first_id(), denied_until);
                }
                if let Some(successor) = successor {
                    summary.insert_input(*successor, until);
                }
                // A later revocation from the same owner covers what it has read through the dropped view.
                if input.owner == reader.owner && visited.insert((input.id, until)) {
                    for (id, end) in previous.list_recorded_inputs(input) {
                        match dropped.get(&id) {
                            Some(item) => pending.push((item, until.min(end))),
                            None if self.items.contains_key(&id) => summary.insert_input(id, until.min(end)),
                            _ => {}
                        }
                    }
                }
            }
            self.store_summary(view.id, summary);
        }
    }

    /// The view means the same before and after, so it gets no new version.
    fn store_summary(&mut self, id: CollectionId, summary: DefinitionSummary) {
        self.modify_item(id).expect("the view of a summary exists").definition_summary = Some(Box::new(summary));
    }

    /// Lists what the current and the earlier definitions of `view` read, each with the first time that does not depend on it.
    fn list_recorded_inputs<'a>(&'a self, view: &'a Item) -> impl Iterator<Item = (CollectionId, Timestamp)> {
        let earlier = view.get_summary().into_iter().flat_map(|summary| &summary.inputs);
        let current = self.list_read_inputs(view).into_iter().map(|input| (input.id, Timestamp::MAX));
        current.chain(earlier.map(|(id, until)| (*id, *until)))
    }

    /// Returns the time before which the definitions of `view` are unknown, or read a dropped relation that its owner could not read.
    fn find_final_denial(&self, view: &Item) -> Timestamp {
        if view.as_table().is_some() || self.has_ownership(&view.owner, READ_ALL_ROLE) {
            return 0;
        }
        let dropped_inputs = self.list_recorded_inputs(view).filter(|(id, _)| self.get_item(*id).is_none());
        let since = view.get_summary().map_or(view.revision.defined_at, |summary| summary.since);
        dropped_inputs.map(|(_, until)| until).fold(since, Ord::max)
    }

    /// Returns the time before which the rows of `root` can come from a relation that the owner of a view may not read.
    pub(crate) fn find_denied_until(&self, root: &Item) -> Timestamp {
        let (mut pending, mut visited) = (BinaryHeap::from([(Timestamp::MAX, root.id)]), BTreeSet::new());
        let mut denied_until = 0;
        while let Some((limit, id)) = pending.pop() {
            let Some(view) = self.get_item(id).filter(|item| item.as_table().is_none() && visited.insert(id)) else {
                continue;
            };
            denied_until = denied_until.max(self.find_final_denial(view).min(limit));
            for (id, until) in self.list_recorded_inputs(view) {
                match self.get_item(id) {
                    Some(input) if self.check_view_input(view, input).is_ok() => pending.push((until.min(limit), id)),
                    None => {}
                    Some(_) => denied_until = denied_until.max(until.min(limit)),
                }
            }
        }
        denied_until
    }
}
