//! `ALTER`.

use tidemark_catalog::{ItemType, RoleOptions};
use tidemark_repr::{SqlError, SqlResult};

use super::Parser;
use super::expression::Precedence;
use crate::ast::*;

impl Parser<'_> {
    pub(super) fn parse_alter(&mut self) -> SqlResult<Ddl> {
        if self.accept_all(&["default", "privileges"]) {
            return self.parse_default_privileges();
        }
        match self.parse_object_type("ALTER")? {
            ObjectType::Item(item_type) => self.parse_alter_item(item_type),
            ObjectType::Cluster => {
                let name = self.parse_identifier()?;
                if !self.accept("set") {
                    return Err(self.build_unsupported_error("ALTER CLUSTER ..."));
                }
                Ok(Ddl::AlterCluster { name, replication_factor: self.parse_cluster_options()? })
            }
            ObjectType::Role => {
                let (name, mut options) = (self.parse_identifier()?, RoleOptions::default());
                self.refuse_keywords("ALTER ROLE ...", &["in"])?;
                if self.accept("set") {
                    options.setting = Some(self.parse_setting()?);
                } else if self.accept_all(&["reset", "all"]) {
                    options.resets_settings = true;
                } else if self.accept("reset") {
                    options.setting = Some((self.parse_setting_name()?, None));
                } else {
                    self.parse_role_options(&mut options)?;
                }
                Ok(Ddl::AlterRole { name, options })
            }
            ObjectType::Schema => {
                let name = self.parse_identifier()?;
                let action = if self.accept_all(&["rename", "to"]) {
                    SchemaAction::Rename(self.parse_identifier()?)
                } else if self.accept_all(&["swap", "with"]) {
                    SchemaAction::Swap(self.parse_identifier()?)
                } else {
                    self.expect_all(&["owner", "to"])?;
                    SchemaAction::SetOwner(self.parse_role_name()?)
                };
                Ok(Ddl::AlterSchema { name, action })
            }
        }
    }

    /// Parses the name of a role, or `CURRENT_USER` for `None`.
    pub(super) fn parse_role_name(&mut self) -> SqlResult<Option<String>> {
        if self.accept_any(&["current_user", "current_role"]) { Ok(None) } else { self.parse_identifier().map(Some) }
    }

    fn parse_alter_item(&mut self, item_type: ItemType) -> SqlResult<Ddl> {
        let if_exists = self.accept_all(&["if", "exists"]);
        self.accept("only");
        let name = self.parse_object_name()?;
        let actions = if self.accept("rename") {
            vec![self.parse_rename()?]
        } else if self.accept_all(&["set", "schema"]) {
            vec![AlterAction::SetSchema(self.parse_identifier()?)]
        } else {
            self.parse_list(|parser| match item_type == ItemType::Table && parser.accept("add") {
                true => parser.parse_additions(),
                false => Ok(vec![parser.parse_alter_action(item_type)?]),
            })?
            .concat()
        };
        Ok(Ddl::AlterItem { item_type, name, if_exists, actions })
    }

    fn parse_rename(&mut self) -> SqlResult<AlterAction> {
        if self.accept("to") {
            return self.parse_identifier().map(AlterAction::Rename);
        }
        let is_constraint = !self.accept("column") && self.accept("constraint");
        let name = self.parse_identifier()?;
        self.expect("to")?;
        let new_name = self.parse_identifier()?;
        Ok(match is_constraint {
            true => AlterAction::RenameConstraint { name, new_name },
            false => AlterAction::AlterColumn { name, action: ColumnAction::Rename(new_name) },
        })
    }

    fn parse_alter_action(&mut self, item_type: ItemType) -> SqlResult<AlterAction> {
        let (is_table, is_view) = (item_type == ItemType::Table, item_type == ItemType::MaterializedView);
        Ok(if self.accept_all(&["owner", "to"]) {
            AlterAction::SetOwner(self.parse_role_name()?)
        } else if is_view && self.accept_all(&["set", "cluster"]) {
            AlterAction::SetCluster(self.parse_identifier()?)
        } else if is_view && self.accept_all(&["reset", "(", "partitions", ")"]) {
            AlterAction::SetPartitionCount(None)
        } else if is_view && self.peek_at(2) == "partitions" && self.accept("set") {
            AlterAction::SetPartitionCount(Some(self.parse_parenthesized(Self::parse_partitions_option)?))
        } else if (is_table || is_view) && self.accept_all(&["reset", "(", "retain", "history", ")"]) {
            AlterAction::SetRetainHistory(0)
        } else if (is_table || is_view) && self.peek_at(1) == "(" && self.accept("set") {
            AlterAction::SetRetainHistory(self.parse_retain_history()?)
        } else if is_table && self.accept("alter") {
            self.accept("column");
            let name = self.parse_identifier()?;
            AlterAction::AlterColumn { action: self.parse_column_action(&name)?, name }
        } else if is_table && self.accept("drop") {
            let is_constraint = !self.accept("column") && self.accept("constraint");
            let (if_exists, name) = (self.accept_all(&["if", "exists"]), self.parse_identifier()?);
            let cascade = !self.accept("restrict") && self.accept("cascade");
            match is_constraint {
                true => AlterAction::DropConstraint { name, if_exists },
                false => AlterAction::AlterColumn { name, action: ColumnAction::Drop { if_exists, cascade } },
            }
        } else {
            return Err(self.build_unsupported_error(&format!("ALTER {} ...", item_type.to_string().to_uppercase())));
        })
    }

    /// Parses a constraint, or a column with its constraints.
    fn parse_additions(&mut self) -> SqlResult<Vec<AlterAction>> {
        if matches!(self.peek(), "constraint" | "primary" | "unique" | "check" | "foreign") {
            let name = self.parse_after(&["constraint"], Self::parse_identifier)?;
            let constraint = self.parse_constraint(name, None)?;
            if self.accept_all(&["not", "valid"]) {
                return Err(SqlError::unsupported("NOT VALID"));
            }
            return Ok(vec![AlterAction::AddConstraint(constraint)]);
        }
        self.accept("column");
        let (if_not_exists, mut constraints) = (self.accept_all(&["if", "not", "exists"]), Vec::new());
        let column = self.parse_column_definition(&mut constraints)?;
        if if_not_exists && !constraints.is_empty() {
            return Err(SqlError::unsupported("ADD COLUMN IF NOT EXISTS with PRIMARY KEY or CHECK"));
        }
        let constraints = constraints.into_iter().map(AlterAction::AddConstraint);
        Ok([AlterAction::AddColumn { column, if_not_exists }].into_iter().chain(constraints).collect())
    }

    fn parse_column_action(&mut self, name: &str) -> SqlResult<ColumnAction> {
        Ok(if self.accept_all(&["set", "default"]) {
            ColumnAction::SetDefault(Some(self.parse_source_expression(Precedence::Lowest)?))
        } else if self.accept_all(&["drop", "default"]) {
            ColumnAction::SetDefault(None)
        } else if self.accept_all(&["set", "not", "null"]) {
            ColumnAction::SetNullable(false)
        } else if self.accept_all(&["drop", "not", "null"]) {
            ColumnAction::SetNullable(true)
        } else if self.accept("type") || self.accept_all(&["set", "data", "type"]) {
            let target = self.parse_type()?;
            let column = Expr::Column { relation: None, name: name.to_owned() };
            let cast = Expr::Cast { operand: Box::new(column.clone()), target };
            if self
                .parse_after(&["using"], Self::parse_expression)?
                .is_some_and(|value| value != column && value != cast)
            {
                return Err(SqlError::unsupported("ALTER COLUMN TYPE with a USING that changes the values"));
            }
            ColumnAction::SetType(target)
        } else {
            return Err(self.build_unsupported_error("ALTER COLUMN ..."));
        })
    }
}
