//! `tidemark activate-version`, and what `tidemark status` prints about versions.

use tidemark_catalog::metadata::Metadata;

use crate::deployment::TargetOptions;

/// The options of `tidemark activate-version`.
#[derive(clap::Args)]
pub struct ActivationOptions {
    /// The new cluster version, which `tidemark status` shows once every node speaks it.
    cluster_version: u32,
    #[command(flatten)]
    target: TargetOptions,
}

/// Raises the cluster version, and waits until that is published.
pub async fn activate_version(ActivationOptions { cluster_version, target }: ActivationOptions) -> anyhow::Result<()> {
    let own_versions = tidemark_runtime::VersionRange::get_own();
    anyhow::ensure!(
        cluster_version <= own_versions.max,
        "this build speaks {own_versions}; activate version {cluster_version} with the release that has it"
    );
    let (_, control) = target.connect().await?;
    control.activate_version(cluster_version).await?;
    println!("The cluster version is {cluster_version}");
    Ok(())
}

/// Returns the cluster version, with the progress of an upgrade.
pub fn describe_versions(Metadata { cluster_version, nodes, .. }: &Metadata) -> String {
    let later_versions =
        nodes.values().map(|node| node.max_protocol_version).filter(|version| version > cluster_version);
    let progress = match (later_versions.clone().count(), later_versions.min()) {
        (_, None) => String::new(),
        (count, Some(next)) if count == nodes.len() => format!("; `tidemark activate-version {next}` ends the upgrade"),
        (count, Some(next)) => format!("; {count} of {} nodes speak version {next}", nodes.len()),
    };
    format!("Cluster version: {cluster_version}{progress}")
}
