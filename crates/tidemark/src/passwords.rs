//! `tidemark confirm-passwords`.

use std::collections::BTreeMap;

use anyhow::bail;
use tidemark_catalog::CatalogOp;

use crate::deployment::TargetOptions;

/// The options of `tidemark confirm-passwords`.
#[derive(clap::Args)]
pub struct ConfirmOptions {
    /// The roles whose password was never removed. Without any, the command lists the suspended ones.
    roles: Vec<String>,
    /// Confirm the passwords of all roles.
    #[arg(long, conflicts_with = "roles")]
    all: bool,
    #[command(flatten)]
    target: TargetOptions,
}

/// Makes the selected passwords valid again, and lists those that stay suspended.
pub async fn confirm_passwords(ConfirmOptions { roles, all, target }: ConfirmOptions) -> anyhow::Result<()> {
    let (_, control) = target.connect().await?;
    let catalog = control.get_metadata().catalog.clone();
    let confirmations = BTreeMap::from_iter(catalog.list_password_confirmations());
    if let Some(name) = roles.iter().find(|name| !confirmations.contains_key(name.as_str())) {
        bail!("role \"{name}\" has no suspended password");
    }
    let (selected, remaining): (BTreeMap<_, _>, _) =
        confirmations.into_iter().partition(|(name, _)| all || roles.iter().any(|role| role == name));
    if !selected.is_empty() {
        // Without the guard, a password that is changed meanwhile would return.
        let guard = CatalogOp::RequireVersion(catalog.get_version());
        control.execute_ddl([guard].into_iter().chain(selected.values().cloned()).collect()).await?;
    }
    selected.keys().for_each(|name| println!("confirmed: {name}"));
    remaining.keys().for_each(|name| println!("suspended: {name}"));
    if remaining.is_empty() {
        println!("No password is suspended");
    }
    Ok(())
}
