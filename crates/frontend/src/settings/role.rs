//! The setting `role`, and the settings that a role stores for its sessions.

use std::sync::Arc;

use tidemark_catalog::{Catalog, RoleIdentity};
use tidemark_repr::{SqlError, SqlResult, SqlState};

use super::{Settings, Values, format_boolean};

/// The name of the setting. Its text has an effect only once [`resolve_role`] has checked it.
pub const ROLE_SETTING: &str = "role";
/// The value of [`ROLE_SETTING`] that stands for the role that logged in.
pub const NO_ROLE: &str = "none";

/// Returns the identity under which the session of `user` acts as the role `name`.
pub fn resolve_role(catalog: &Catalog, user: &RoleIdentity, name: &str) -> SqlResult<RoleIdentity> {
    let session_user = user.get_session_user();
    if name == NO_ROLE || name == session_user.name {
        return Ok(session_user.clone());
    }
    let role = catalog.identify_role(name).map(|role| role.with_session_user(session_user));
    match role {
        Some(role) if catalog.contains_role(&role) => Ok(role),
        Some(_) => {
            Err(SqlError::new(SqlState::INSUFFICIENT_PRIVILEGE, format!("permission denied to set role \"{name}\"")))
        }
        None => Err(SqlError::new(SqlState::INVALID_PARAMETER_VALUE, format!("role \"{name}\" does not exist"))),
    }
}

impl Values {
    /// Returns the values with which a session of the role `name` starts, before its connection options.
    pub fn new_for_role(catalog: &Catalog, name: &str) -> SqlResult<Self> {
        let role = catalog.require_role(name)?;
        let user = catalog.identify_role(name).expect("the role exists in this catalog");
        let mut values = Self::new(&user, role.is_superuser);
        for (name, text) in &role.settings {
            // As in PostgreSQL, a role that can no longer be assumed does not prevent the login.
            if name != ROLE_SETTING || resolve_role(catalog, &user, text).is_ok() {
                values.set_text(name, text)?;
            }
        }
        Ok(values)
    }

    /// Gives the text of [`ROLE_SETTING`] its effect.
    pub fn assume_role(&mut self, catalog: &Catalog) -> SqlResult<()> {
        let role = resolve_role(catalog, &self.bind_context.user, self.get_text(ROLE_SETTING)?)?;
        self.texts.insert("is_superuser".to_owned(), format_boolean(catalog.is_superuser(&role.name)).to_owned());
        self.update_bind_context(|context| context.user = role);
        Ok(())
    }

    pub(super) fn copy_role(&mut self, source: &Self) {
        for name in [ROLE_SETTING, "is_superuser"] {
            self.texts.insert(name.to_owned(), source.get_text(name).unwrap_or_default().to_owned());
        }
        if self.bind_context.user != source.bind_context.user {
            self.update_bind_context(|context| context.user = source.bind_context.user.clone());
        }
    }
}

impl Settings {
    /// Acts as the role `name` of `catalog`, or without one as the session did at its start.
    pub fn set_role(&mut self, role: Option<(&str, &Catalog)>, is_local: bool) -> SqlResult<()> {
        let mut source = Values::clone(&self.initial);
        if let Some((name, catalog)) = role {
            source.set_text(ROLE_SETTING, name)?;
            source.assume_role(catalog)?;
        }
        let mut state = self.state.clone();
        Arc::make_mut(&mut state.current).copy_role(&source);
        if !is_local {
            Arc::make_mut(&mut state.committed).copy_role(&source);
        }
        self.restore_snapshot(state);
        Ok(())
    }
}
