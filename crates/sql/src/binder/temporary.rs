//! The creation of temporary tables and views.

use tidemark_catalog::{CatalogOp, DEFAULT_ROLE, QualifiedName, TEMPORARY_SCHEMA_ALIAS, is_temporary_schema};
use tidemark_repr::{CollectionId, SqlResult};

use super::Binder;
use super::ddl::Changes;
use crate::ast::ObjectName;
use crate::plan::DdlStep;

impl Binder<'_> {
    /// Like [`Self::resolve_new_name`], for a relation that may be temporary.
    pub(super) fn resolve_new_relation_name(&self, name: &ObjectName) -> SqlResult<QualifiedName> {
        match name.schema.as_deref().and_then(|schema| self.context.resolve_schema_name(schema)) {
            Some(schema) if is_temporary_schema(schema) => {
                Ok(QualifiedName { schema: schema.to_owned(), item: name.name.clone() })
            }
            _ => self.resolve_new_name(name),
        }
    }

    /// Returns the full name of a new plain view of `inputs`. Without a schema, it is temporary if one of them is.
    pub(super) fn resolve_new_view_name<'i>(
        &self,
        name: &ObjectName,
        inputs: impl IntoIterator<Item = &'i CollectionId>,
    ) -> SqlResult<QualifiedName> {
        let mut inputs = inputs.into_iter().filter_map(|id| self.catalog.read_all().get_item(*id));
        let alias =
            inputs.any(|input| is_temporary_schema(&input.name.schema)).then(|| TEMPORARY_SCHEMA_ALIAS.to_owned());
        self.resolve_new_relation_name(&ObjectName { schema: name.schema.clone().or(alias), name: name.name.clone() })
    }

    /// Returns the operation that must precede the creation of an item in `schema`, if that is temporary and new.
    pub(super) fn build_schema_creation(&self, schema: &str) -> Option<CatalogOp> {
        (is_temporary_schema(schema) && self.catalog.find_schema_oid(schema).is_none()).then(|| {
            CatalogOp::CreateSchema { name: schema.to_owned(), owner: DEFAULT_ROLE.to_owned(), if_not_exists: false }
        })
    }
}

impl Changes {
    /// Applies `ON COMMIT DROP` to the table that the operations create, if any.
    pub(super) fn with_drop_on_commit(mut self) -> Self {
        if let Some(CatalogOp::CreateItem { name, .. }) = self.operations.last() {
            self.steps.insert(0, DdlStep::DropOnCommit(name.clone()));
        }
        self
    }
}
