//! The migration from disk format 2, which 0efc66b wrote and a32ec70 extended.

use tidemark_repr::SqlResult;

use crate::{Catalog, CatalogOp, RoleOptions};

impl Catalog {
    /// Applies [`CatalogOp::SuspendPasswords`].
    pub(crate) fn suspend_passwords(&mut self) -> SqlResult<()> {
        let roles = self.list_roles().filter(|(_, role)| role.password_verifier.is_some());
        for name in Vec::from_iter(roles.map(|(name, _)| name.to_owned())) {
            self.modify_role(&name)?.is_password_suspended = true;
        }
        Ok(())
    }

    /// Lists the roles whose password is suspended, each with the operation that confirms it by setting it again.
    pub fn list_password_confirmations(&self) -> impl Iterator<Item = (&str, CatalogOp)> {
        self.list_roles().filter(|(_, role)| role.is_password_suspended).map(|(name, role)| {
            let options = RoleOptions { password_verifier: role.password_verifier.clone(), ..RoleOptions::default() };
            (name, CatalogOp::AlterRole { name: name.to_owned(), options })
        })
    }
}
