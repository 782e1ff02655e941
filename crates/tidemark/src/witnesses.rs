//! `tidemark reset-witnesses`, and what the other commands print about witnesses.

use anyhow::Context;
use tidemark_protocol::control::ClusterDescription;
use tidemark_runtime::timing::OPERATION_TIMEOUT;

use crate::deployment::TargetOptions;
use crate::terminal::escape_control_characters;

/// Replaces the witnesses with running ingest workers, and waits until publications have resumed.
pub async fn reset_witnesses(target: TargetOptions) -> anyhow::Result<()> {
    let (_, control) = target.connect().await?;
    let timestamp = control.reset_witnesses().await?;
    let names = format_names(&control.get_metadata().witnesses.members);
    tokio::time::timeout(OPERATION_TIMEOUT, control.wait_until_published(timestamp)).await.with_context(|| {
        format!("the new witnesses {names} have stored no cut within {OPERATION_TIMEOUT:?}; see their logs")
    })?;
    println!("Publications have resumed with the witnesses {names}");
    Ok(())
}

/// Returns the cause and the remedy if publications have stalled for lack of witnesses.
pub fn describe_wait(ClusterDescription { awaited_witnesses, .. }: &ClusterDescription) -> Option<String> {
    let names = format_names(awaited_witnesses);
    let remedy = "Start them, or run `tidemark reset-witnesses` if their disks are lost.";
    (!awaited_witnesses.is_empty()).then(|| format!("Writes wait for the witnesses {names}. {remedy}"))
}

/// Joins the `names` of nodes for a terminal.
pub fn format_names(names: &[String]) -> String {
    if names.is_empty() { "none".into() } else { escape_control_characters(&names.join(", ")).to_string() }
}
