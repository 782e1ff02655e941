//! `ALTER TABLE ... ADD PRIMARY KEY`.
//!
//! A table is stored by its key. So the transaction moves the rows to a new table, and gives that the name, the dependents,
//! the grants and the comments of the old one.

use tidemark_catalog::{ItemKind, PUBLIC_ROLE, QualifiedName, RelationScope, format_create_table, format_name};
use tidemark_expr::quote_identifier;
use tidemark_repr::{CollectionId, SqlError, SqlResult, SqlState};

use super::ddl::{Changes, generate_name};
use super::table::resolve_key_columns;
use super::{Binder, add_literal_offsets};
use crate::ast::{AlterAction, Constraint};
use crate::definition::format_definition;
use crate::plan::DdlStep;

impl Binder<'_> {
    /// Appends the steps that give the table `id` the only one of `keys`, after the other `changes` of the statement.
    pub(super) fn append_key_steps(
        &self,
        id: CollectionId,
        keys: &[&AlterAction],
        changes: &mut Changes,
    ) -> SqlResult<()> {
        let mut catalog = self.catalog.read_all().clone();
        self.catalog.record_condition(catalog.build_scope_condition(RelationScope::Dependents([id].into())));
        catalog.apply_all(&changes.operations, 0)?;
        let item = catalog.require_item(id)?;
        catalog.check_no_source(id)?;
        let (Some(table), [AlterAction::AddConstraint(Constraint::PrimaryKey { name: key_name, columns })]) =
            (item.as_table().filter(|table| table.hidden_key.is_some()), keys)
        else {
            let message = format!("multiple primary keys for table \"{}\" are not allowed", item.name.item);
            return Err(SqlError::new(SqlState::INVALID_TABLE_DEFINITION, message));
        };
        if table.retain_history_ms > 0 {
            let error = SqlError::unsupported("ADD PRIMARY KEY on a table with retained history");
            return Err(error.with_hint("The table's history would be lost. RESET (RETAIN HISTORY) first."));
        }
        let (indexes, visible): (Vec<_>, Vec<_>) =
            item.list_visible_columns().map(|(index, column)| (index, column.clone())).unzip();
        let mut keyed = add_literal_offsets(&catalog, item, table);
        keyed.key_columns = resolve_key_columns(&visible, columns, "the primary key")?
            .into_iter()
            .map(|position| indexes[position])
            .collect();
        keyed.key_name = key_name.clone().unwrap_or_else(|| generate_name(&item.name.item, "pkey", |_| false));
        keyed.hidden_key = None;
        let old_item =
            generate_name(&item.name.item, "without_key", |name| catalog.find_item(&item.name.schema, name).is_some());
        let (name, old_name) =
            (format_name(&item.name), format_name(&QualifiedName { item: old_item.clone(), ..item.name.clone() }));
        changes.steps.extend([
            DdlStep::Ddl(format!("ALTER TABLE {name} RENAME TO {}", quote_identifier(&old_item))),
            DdlStep::Ddl(format_create_table(item, &keyed)),
            DdlStep::Insert(format!("INSERT INTO {name} SELECT * FROM {old_name}")),
        ]);
        let mut statements = vec![format!("ALTER TABLE {name} OWNER TO {}", quote_identifier(&item.owner))];
        let grantees = Vec::from_iter(
            catalog
                .list_roles()
                .map(|(role, _)| role)
                .chain([PUBLIC_ROLE])
                .filter(|role| *role != item.owner)
                .map(quote_identifier),
        );
        // That removes the default privileges of a new table.
        statements.push(format!("REVOKE ALL ON TABLE {name} FROM {}", grantees.join(", ")));
        for (grantee, privileges) in &item.grants {
            statements.extend(
                privileges
                    .iter()
                    .map(|privilege| format!("GRANT {privilege:?} ON TABLE {name} TO {}", quote_identifier(grantee))),
            );
        }
        for (column, comment) in
            item.comments.iter().filter(|(column, _)| column.is_none_or(|index| table.is_visible(index)))
        {
            let target = column
                .map_or(format!("TABLE {name}"), |index| format!("COLUMN {name}.{}", item.format_columns([index])));
            statements.push(format!("COMMENT ON {target} IS '{}'", comment.replace('\'', "''")));
        }
        for dependent in catalog.list_dependents(id) {
            match &dependent.kind {
                ItemKind::Index(index) => statements.extend([
                    format!("DROP INDEX {}", format_name(&dependent.name)),
                    format!(
                        "CREATE INDEX {} ON {name} ({})",
                        quote_identifier(&dependent.name.item),
                        item.format_columns(index.columns.iter().copied())
                    ),
                ]),
                _ => statements.push(format_definition(&catalog, dependent, true).replacen(
                    "CREATE",
                    "CREATE OR REPLACE",
                    1,
                )),
            }
        }
        changes.steps.extend(statements.into_iter().map(DdlStep::Ddl));
        let has_dataflows =
            catalog.list_transitive_dependents([id]).iter().any(|view| view.as_materialized_view().is_some());
        changes.steps.push(if has_dataflows {
            DdlStep::DropAfterCommit(id)
        } else {
            DdlStep::Ddl(format!("DROP TABLE {old_name}"))
        });
        Ok(())
    }
}
