//! The statements that a session runs as the steps of DDL.

use std::sync::Arc;

use tidemark_catalog::{Item, QualifiedName};
use tidemark_expr::{Finishing, ScalarExpr};
use tidemark_repr::{CollectionId, SqlError, SqlResult};

use super::Binder;
use super::statement::Described;
use crate::ast::{ObjectName, Step, Violation, With, Write, WriteAction};
use crate::plan::{Plan, SelectPlan};

impl<'a> Binder<'a> {
    pub(super) fn bind_step(&mut self, step: &Step) -> SqlResult<Described> {
        match step {
            Step::FindViolation { table, violation } => self.bind_violation_query(*table, violation),
            Step::InsertQuery { table, query, .. } => {
                self.catalog.fills_new_table = true;
                self.bind_write(&Write {
                    with: With::default(),
                    table: ObjectName::from(table),
                    alias: None,
                    action: WriteAction::Insert { columns: Vec::new(), source: Some(query.clone()), on_conflict: None },
                    returning: Vec::new(),
                })
            }
            Step::Apply(operation) => Ok((Plan::Ddl(self.finish_ddl(operation.clone().into(), "ALTER TABLE")?), None)),
            Step::CopyRows { source, target } => Ok((Plan::Insert(self.bind_row_copy(*source, target)?), None)),
            Step::MoveDependents { source, target } => {
                self.catalog.is_ddl = true;
                let changes = self.bind_dependent_moves(*source, target)?;
                Ok((Plan::Ddl(self.finish_ddl(changes, "ALTER TABLE")?), None))
            }
        }
    }

    /// Returns the table `name`, which the step reads or writes as its owner.
    pub(super) fn resolve_step_table(&mut self, name: &QualifiedName) -> SqlResult<&'a Arc<Item>> {
        let item = self.resolve_item(&ObjectName::from(name))?;
        self.dependencies.insert(item.id);
        self.catalog.check_item_privilege(item, tidemark_catalog::Privilege::Select).map(|()| item)
    }

    fn bind_violation_query(&mut self, id: CollectionId, violation: &Violation) -> SqlResult<Described> {
        let item = self.resolve_step_table(&self.catalog.read_all().require_item(id)?.name)?;
        let predicate = match violation {
            Violation::Null(index) => ScalarExpr::new_is_null(ScalarExpr::Column(*index)),
            Violation::Check(name) => {
                let table = item.as_table().map(|table| self.rebind_table(item, table)).transpose()?;
                let check = table.into_iter().flat_map(|table| table.checks).find(|check| check.name == *name);
                let check = check.ok_or_else(|| SqlError::internal(format!("{} has no check {name}", item.name)))?;
                ScalarExpr::new_not(check.predicate.expression)
            }
        };
        let relation = item.build_get().filter(vec![predicate]).project(Vec::new());
        let finishing = Finishing { limit: Some(ScalarExpr::new_literal(1i64)), ..Finishing::new_identity(0) };
        Ok((Plan::Select(SelectPlan { relation, finishing, as_of: None, effects: Vec::new() }), Some(Vec::new())))
    }
}
