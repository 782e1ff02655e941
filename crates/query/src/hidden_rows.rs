//! The collections from which a query fetches rows that its role may not see.
//!
//! The optimizer moves the role's comparisons below a barrier. Which hidden rows pass them must not show in the keys that the
//! query looks up outside the barrier, or in the conflicts of its transaction.
//!
//! The read set therefore depends only on visible rows. A view that only filters one table is validated by its filter. Below
//! any other barrier, a lookup counts as a read of its keys only if the result proves that each has a visible row. A hidden key
//! and an absent one both count as a read of the whole table.

use std::collections::BTreeSet;

use tidemark_catalog::Catalog;
use tidemark_expr::{JoinKind, RelationExpr};
use tidemark_repr::CollectionId;
use tidemark_sql::optimizer::{find_unique_key, is_single_scan};

/// The inputs of those barriers of a query that have a table on which the role lacks `SELECT`.
#[derive(Clone, Debug, Default)]
pub(crate) struct HiddenRows {
    pub collections: BTreeSet<CollectionId>,
    /// Those of `collections` whose hidden rows can pass the filter of their fetch, because a later operator discards them.
    pub unfiltered_collections: BTreeSet<CollectionId>,
    /// Whether an earlier result has proven that the constant keys of the query have visible rows.
    has_visible_keys: bool,
}

/// What a fetch adds to the read set.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum ReadScope {
    /// Its primary keys, or its filter if it is no lookup.
    KeysOrFilter,
    /// Its filter, which no hidden row passes.
    Filter,
    /// Its primary keys if the result proves that all have visible rows, and otherwise the table.
    KeysIfVisible,
    /// All rows of the table.
    Table,
}

impl HiddenRows {
    /// Analyzes the unoptimized `relation` for the role `user`.
    pub fn new(relation: &RelationExpr, catalog: &Catalog, user: &str) -> Self {
        let mut hidden_rows = Self::default();
        relation.visit(&mut |operator| {
            if let RelationExpr::Barrier { input, .. } = operator
                && has_hidden_tables(input, catalog, user)
            {
                hidden_rows.collections.extend(input.list_collections());
                if !is_single_scan(input) {
                    hidden_rows.unfiltered_collections.extend(input.list_collections());
                }
            }
        });
        hidden_rows
    }

    /// Treats any fetched row of `collections` as hidden.
    pub fn from_collections(collections: BTreeSet<CollectionId>, has_visible_keys: bool) -> Self {
        Self { unfiltered_collections: collections.clone(), collections, has_visible_keys }
    }

    /// Returns the scope of a fetch from `table`. With `has_constant_keys`, it looks up primary keys that no stored row selects.
    pub fn choose_read_scope(&self, table: CollectionId, has_constant_keys: bool) -> ReadScope {
        match self.unfiltered_collections.contains(&table) {
            true if !has_constant_keys => ReadScope::Table,
            true if !self.has_visible_keys => ReadScope::KeysIfVisible,
            false if self.collections.contains(&table) => ReadScope::Filter,
            _ => ReadScope::KeysOrFilter,
        }
    }

    /// Returns the unfiltered collections to which the optimized `plan` refers once, and that contribute to each result row.
    pub fn list_row_sources(&self, plan: &RelationExpr, catalog: &Catalog) -> Vec<RowSource> {
        let mut sources = Vec::new();
        let mut pending = Vec::from_iter((!self.unfiltered_collections.is_empty()).then_some((plan, false)));
        while let Some((operator, may_repeat_rows)) = pending.pop() {
            if let RelationExpr::Get { collection, .. } = *operator
                && self.unfiltered_collections.contains(&collection)
                && count_references(plan, collection) == 1
            {
                sources.push(RowSource { collection, may_repeat_rows });
            }
            for (index, input) in list_required_inputs(operator).into_iter().enumerate() {
                pending.push((input, may_repeat_rows || index > 0 || may_repeat_first_input(operator, catalog)));
            }
        }
        sources
    }

    pub fn is_empty(&self) -> bool {
        self.collections.is_empty()
    }
}

/// Returns whether `user` lacks `SELECT` on a table that `relation` reads, directly or through materialized views.
pub(crate) fn has_hidden_tables(relation: &RelationExpr, catalog: &Catalog, user: &str) -> bool {
    relation.list_collections().into_iter().any(|id| !catalog.list_hidden_tables(user, id).is_empty())
}

/// A collection from one of whose rows each result row of a query derives.
#[derive(Debug)]
pub(crate) struct RowSource {
    pub collection: CollectionId,
    /// Whether several result rows can derive from the same row.
    may_repeat_rows: bool,
}

impl RowSource {
    /// Returns how many of the collection's keys are at least visible, if the result has `row_count` rows.
    pub fn count_visible_keys(&self, row_count: usize) -> usize {
        if self.may_repeat_rows { row_count.min(1) } else { row_count }
    }
}

/// Returns whether the unoptimized `relation` has a row only if each of its views that hide rows from `user` has one.
pub(crate) fn requires_visible_rows(relation: &RelationExpr, catalog: &Catalog, user: &str) -> bool {
    let required_inputs = list_required_inputs(relation);
    is_innermost_barrier(relation)
        || relation.list_inputs().into_iter().all(|input| {
            match required_inputs.iter().any(|required| std::ptr::eq(*required, input)) {
                true => requires_visible_rows(input, catalog, user),
                false => !has_hidden_tables(input, catalog, user),
            }
        })
}

/// An outer barrier can be the role's own, such as that of `WITH ... AS MATERIALIZED` around an outer join with a view.
fn is_innermost_barrier(relation: &RelationExpr) -> bool {
    let RelationExpr::Barrier { input, .. } = relation else { return false };
    let mut has_barrier = false;
    input.visit(&mut |operator| has_barrier |= matches!(operator, RelationExpr::Barrier { .. }));
    !has_barrier
}

/// Returns the inputs of `operator` that contribute a row to each of its rows.
fn list_required_inputs(operator: &RelationExpr) -> Vec<&RelationExpr> {
    use RelationExpr::*;
    match operator {
        BinaryJoin { kind: JoinKind::Left | JoinKind::Anti, left: input, .. } | Let { body: input, .. } => vec![input],
        Reduce { input, group_key, .. } if !group_key.is_empty() => vec![input],
        BinaryJoin { kind: JoinKind::Inner | JoinKind::Semi, .. } | Join { .. } => operator.list_inputs(),
        Map { .. } | Filter { .. } | Project { .. } | FlatMap { .. } => operator.list_inputs(),
        Distinct { .. } | TopK { .. } | Window { .. } => operator.list_inputs(),
        _ => Vec::new(),
    }
}

/// Returns whether several rows of `operator` can derive from one row of its first required input.
fn may_repeat_first_input(operator: &RelationExpr, catalog: &Catalog) -> bool {
    match operator {
        RelationExpr::BinaryJoin { kind, right, keys, .. } if kind.has_right_columns() => {
            let is_joined = |column: &usize| keys.iter().any(|key| key.right.as_column() == Some(*column));
            !find_unique_key(right, catalog).is_some_and(|key| key.iter().all(is_joined))
        }
        _ => matches!(operator, RelationExpr::Join { .. } | RelationExpr::FlatMap { .. }),
    }
}

fn count_references(plan: &RelationExpr, id: CollectionId) -> usize {
    let mut reference_count = 0;
    plan.visit(&mut |operator| {
        reference_count += usize::from(matches!(operator, RelationExpr::Get { collection, .. } if *collection == id));
    });
    reference_count
}
