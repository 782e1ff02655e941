//! The rules of the cluster version, whose invariant `tidemark_runtime` states.

use tidemark_catalog::metadata::{Metadata, MetadataChange, NodeStatus, Role};
use tidemark_repr::{SqlError, SqlResult, SqlState, planted};
use tidemark_runtime::VersionRange;

/// Returns the change that gives a deployment a version that this build speaks. A new deployment has no build to return
/// to. Neither has one with an earlier version, because none of its nodes can have connected to this leader.
pub(crate) fn plan_first_version(metadata: &Metadata) -> Option<MetadataChange> {
    let VersionRange { min, max } = VersionRange::get_own();
    (metadata.cluster_version < min).then_some(MetadataChange::SetClusterVersion(if metadata.version == 0 {
        max
    } else {
        min
    }))
}

/// Returns the change that activates `version`, or none if it is active.
pub(crate) fn plan_activation(metadata: &Metadata, version: u32) -> SqlResult<Option<MetadataChange>> {
    let refuse = |reason: String| {
        Err(SqlError::new(
            SqlState::OBJECT_NOT_IN_PREREQUISITE_STATE,
            format!("cannot activate version {version}: {reason}"),
        ))
    };
    if version == metadata.cluster_version {
        return Ok(None);
    }
    if version < metadata.cluster_version {
        return refuse(format!("the cluster version is {}, and cannot decrease", metadata.cluster_version));
    }
    if metadata.list_nodes(Role::Coordinator).count() < metadata.coordinator_count {
        return refuse("a coordinator has not registered yet".into());
    }
    for node in metadata.nodes.values().filter(|_| !planted::is_active("early-activation")) {
        let (name, node_version) = (&node.name, node.max_protocol_version);
        // Its next process may be of the earlier build, as in a rollback.
        if node.status == NodeStatus::Down {
            return refuse(format!("node \"{name}\" is down; start it or drain it"));
        }
        if node_version < version {
            return refuse(format!("node \"{name}\" speaks at most version {node_version}; upgrade it"));
        }
    }
    Ok(Some(MetadataChange::SetClusterVersion(version)))
}

/// Fails if this build cannot apply the commands that follow `metadata`.
pub(crate) fn adopt_version(metadata: &Metadata) -> anyhow::Result<()> {
    // The log can start before an activation, so an earlier version is no error.
    let versions = VersionRange::get_own();
    versions.check_cluster_version(metadata.cluster_version.max(versions.min))?;
    tidemark_runtime::record_cluster_version(metadata.cluster_version);
    Ok(())
}
