//! The migration from disk format 2, which 0efc66b wrote and a32ec70 extended.

use tidemark_repr::{CollectionId, SqlResult};

use crate::{Catalog, CatalogOp, RoleOptions};

impl Catalog {
    /// Stores the identifiers of the item `id` and of its columns in the views that know them only by name. It must precede
    /// a change of those names. The views mean the same before and after, so they get no new version.
    pub(crate) fn identify_view_inputs(&mut self, id: CollectionId) {
        let Some(item) = self.get_item(id).cloned() else { return };
        let views = self.list_dependents(id).filter_map(|view| {
            let mut inputs = view.get_view_parts()?.2?.inputs.iter();
            inputs.any(|input| input.item.is_none() && input.name == item.name).then_some(view.id)
        });
        for view in Vec::from_iter(views) {
            let inputs = self.modify_item(view).expect("a dependent exists").list_inputs_mut().iter_mut();
            inputs.filter(|input| input.name == item.name).for_each(|input| input.identify_item(&item));
        }
    }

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
