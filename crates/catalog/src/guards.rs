//! Operations that fail if concurrent DDL has changed what the binder checked.
//!
//! `ADD COLUMN` conflicts with three things that [`Catalog::apply`] cannot see by itself: rows that were written for
//! another position of the column, a new materialized view whose whole-row reference lacks it, and a read of all columns.

use tidemark_repr::{SqlError, SqlResult, SqlState};

use crate::*;

impl CatalogOp {
    /// Returns whether the operation only checks the catalog.
    pub fn is_guard(&self) -> bool {
        matches!(
            self,
            Self::RequireVersion(_)
                | Self::Require(_)
                | Self::RequireRole(_)
                | Self::RequireColumnCount { .. }
                | Self::RequireReaders { .. }
                | Self::RequireOutcome { .. }
        )
    }
}

impl Catalog {
    /// Returns the guards that must precede `operation`, which was bound against this catalog.
    pub fn list_guards(&self, operation: &CatalogOp) -> Vec<CatalogOp> {
        let to_guard = |(table, column_count)| CatalogOp::RequireColumnCount { table, column_count };
        match operation {
            CatalogOp::AddColumn { table, .. } => {
                let readers = CatalogOp::RequireReaders { table: *table, views: self.list_readers(*table).collect() };
                self.list_column_counts([*table]).map(to_guard).chain([readers]).collect()
            }
            CatalogOp::CreateItem { kind, dependencies, .. }
            | CatalogOp::ReplaceView { kind, dependencies, .. }
            | CatalogOp::ReplaceDefinition { kind, dependencies, .. }
                if let ItemKind::MaterializedView(MaterializedView { plan, .. })
                | ItemKind::View(View { plan, .. }) = kind.as_ref() =>
            {
                let collections = plan.list_collections();
                let inputs = dependencies.union(&collections).filter_map(|id| self.get_item(*id));
                let revisions = inputs.map(|input| CatalogOp::Require(input.build_revision_condition()));
                // Their owners decide where a stored plan has barriers.
                let inlined = self.sort_dependencies(dependencies.iter().copied(), Item::is_plain_view).into_iter();
                let inlined = inlined.filter(|item| item.is_plain_view() && kind.get_type() != ItemType::View);
                let owners = inlined.map(|view| CatalogOp::Require(view.build_owner_condition()));
                self.list_column_counts(collections.iter().copied())
                    .map(to_guard)
                    .chain(revisions)
                    .chain(owners)
                    .collect()
            }
            _ => self.list_cascade_conditions(operation).into_iter().map(CatalogOp::Require).collect(),
        }
    }

    /// Returns each table among `ids` with the number of its columns.
    pub fn list_column_counts(
        &self,
        ids: impl IntoIterator<Item = CollectionId>,
    ) -> impl Iterator<Item = (CollectionId, usize)> {
        ids.into_iter().filter_map(|id| Some((id, self.get_item(id)?.as_table()?.columns.len())))
    }

    /// Returns the materialized views whose plans read `table`.
    fn list_readers(&self, table: CollectionId) -> impl Iterator<Item = CollectionId> {
        let views = self
            .list_transitive_dependents([table])
            .into_iter()
            .filter_map(|item| Some((item.id, item.as_materialized_view()?)));
        views.filter(move |(_, view)| view.plan.list_collections().contains(&table)).map(|(id, _)| id)
    }

    pub(crate) fn check_outcome(&self, operations: &[CatalogOp], failure: Option<(usize, SqlState)>) -> SqlResult<()> {
        if self.find_failure(operations).map(|(index, error)| (index, error.state)) == failure {
            return Ok(());
        }
        Err(build_concurrent_ddl_error("an object that a rolled-back statement uses changed"))
    }

    /// Applies `operations` to a copy, and returns the index and the error of the first that fails.
    pub fn find_failure(&self, operations: &[CatalogOp]) -> Option<(usize, SqlError)> {
        let mut copy = self.clone();
        operations.iter().enumerate().find_map(|(index, operation)| Some((index, copy.apply(operation, 0).err()?)))
    }

    pub(crate) fn check_no_added_column(&self, table: CollectionId, column_count: usize) -> SqlResult<()> {
        let item = self.require_item(table)?;
        if item.get_columns().len() == column_count {
            return Ok(());
        }
        Err(build_concurrent_ddl_error(format_args!("a column was added to {}", item.name)))
    }

    pub(crate) fn check_no_added_reader(&self, table: CollectionId, views: &BTreeSet<CollectionId>) -> SqlResult<()> {
        let Some(view) = self.list_readers(table).find(|view| !views.contains(view)) else { return Ok(()) };
        Err(build_concurrent_ddl_error(format_args!("materialized view {} was created", self.require_item(view)?.name)))
    }
}

/// Returns error 40001 for a `change` to the catalog.
pub fn build_concurrent_ddl_error(change: impl std::fmt::Display) -> SqlError {
    let message = format!("could not serialize access because {change} during the transaction");
    SqlError::new(SqlState::SERIALIZATION_FAILURE, message).with_hint("Retry the transaction.")
}
