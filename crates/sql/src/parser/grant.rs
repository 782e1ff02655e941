//! `GRANT`, `REVOKE` and `ALTER DEFAULT PRIVILEGES`.

use std::collections::BTreeSet;

use tidemark_catalog::Privilege;
use tidemark_repr::{SqlError, SqlResult};

use super::Parser;
use crate::ast::*;

impl Parser<'_> {
    pub(super) fn parse_grant(&mut self, is_granted: bool) -> SqlResult<Ddl> {
        Ok(match self.parse_privilege_names()? {
            Some(roles) if self.peek() != "on" => {
                Ddl::GrantRole { roles, members: self.parse_grantees(is_granted)?, is_granted }
            }
            names if !matches!(self.peek_at(2), "to" | "from" | "," | ".") && self.accept_all(&["on", "database"]) => {
                let can_create_schemas = includes_create(names, is_granted)?.then_some(is_granted);
                Ddl::GrantDatabase {
                    name: self.parse_identifier()?,
                    grantees: self.parse_grantees(is_granted)?,
                    can_create_schemas,
                }
            }
            names => Ddl::Grant {
                objects: self.parse_grant_objects()?,
                grantees: self.parse_grantees(is_granted)?,
                privileges: find_privileges(names)?,
                is_granted,
            },
        })
    }

    /// Parses what follows `ALTER DEFAULT PRIVILEGES`.
    pub(super) fn parse_default_privileges(&mut self) -> SqlResult<Ddl> {
        let mut schemas = self.parse_list_after(&["in", "schema"], Self::parse_identifier)?;
        let mut owners = self.parse_list_after(&["for", "role"], Self::parse_role_name)?;
        owners.extend(self.parse_list_after(&["for", "user"], Self::parse_role_name)?);
        schemas.extend(self.parse_list_after(&["in", "schema"], Self::parse_identifier)?);
        let is_granted = !self.accept("revoke");
        if is_granted {
            self.expect("grant")?;
        }
        let names = self.parse_privilege_names()?;
        self.expect("on")?;
        let is_on_schemas = self.accept("schemas");
        if !is_on_schemas && !self.accept("tables") {
            return Err(self.build_unsupported_error("a default privilege on"));
        }
        let (grantees, privileges) = (self.parse_grantees(is_granted)?, find_privileges(names)?);
        Ok(Ddl::AlterDefaultPrivileges(DefaultPrivileges {
            owners,
            schemas,
            is_on_schemas,
            privileges,
            grantees,
            is_granted,
        }))
    }

    /// Returns `None` for `ALL`.
    fn parse_privilege_names(&mut self) -> SqlResult<Option<Vec<String>>> {
        if self.peek_at(1) == "option" {
            return Err(SqlError::unsupported("a grant option"));
        }
        let names = if self.accept("all") {
            self.accept("privileges");
            None
        } else {
            Some(self.parse_list(Self::parse_label)?)
        };
        if self.peek() == "(" {
            return Err(SqlError::unsupported("a column privilege"));
        }
        Ok(names)
    }

    /// Parses the rest of the statement, from `TO` or `FROM`.
    fn parse_grantees(&mut self, is_granted: bool) -> SqlResult<Vec<String>> {
        self.expect(if is_granted { "to" } else { "from" })?;
        let grantees = self.parse_list(Self::parse_identifier)?;
        if self.peek() == "with" {
            return Err(SqlError::unsupported("a grant option"));
        }
        // Without grant options no privilege depends on another.
        self.accept_any(&["cascade", "restrict"]);
        Ok(grantees)
    }

    fn parse_grant_objects(&mut self) -> SqlResult<GrantObjects> {
        self.expect("on")?;
        if self.accept_all(&["all", "tables", "in", "schema"]) {
            return self.parse_list(Self::parse_identifier).map(GrantObjects::AllRelationsInSchemas);
        }
        if self.accept("schema") {
            return self.parse_list(Self::parse_identifier).map(GrantObjects::Schemas);
        }
        if !self.accept("table") && !matches!(self.peek_at(1), "to" | "from" | "," | ".") {
            return Err(self.build_unsupported_error("a privilege on"));
        }
        self.parse_list(Self::parse_object_name).map(GrantObjects::Relations)
    }
}

fn find_privilege(name: &str) -> SqlResult<Privilege> {
    match name {
        "select" => Ok(Privilege::Select),
        "insert" => Ok(Privilege::Insert),
        "update" => Ok(Privilege::Update),
        "delete" => Ok(Privilege::Delete),
        "usage" => Ok(Privilege::Usage),
        "create" => Ok(Privilege::Create),
        _ => Err(SqlError::unsupported(format_args!("the privilege {}", name.to_uppercase()))),
    }
}

fn find_privileges(names: Option<Vec<String>>) -> SqlResult<Option<BTreeSet<Privilege>>> {
    names.map(|names| names.iter().map(|name| find_privilege(name)).collect()).transpose()
}

/// Returns whether the `names` of privileges on the database include `CREATE`. Every role keeps `CONNECT`.
fn includes_create(names: Option<Vec<String>>, is_granted: bool) -> SqlResult<bool> {
    let names = names.unwrap_or_else(|| vec!["create".to_owned(), "connect".to_owned()]);
    match names.iter().find(|name| *name != "create" && !(is_granted && *name == "connect")) {
        Some(name) => {
            let verb = if is_granted { "GRANT" } else { "REVOKE" };
            Err(SqlError::unsupported(format_args!("{verb} {} ON DATABASE", name.to_uppercase())))
        }
        None => Ok(names.iter().any(|name| name == "create")),
    }
}
