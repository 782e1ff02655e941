//! Divides the memory of one machine among the nodes of a local cluster.

use anyhow::ensure;
use tidemark_catalog::metadata::Role;
use tidemark_runtime::memory_limit::read_default_limit_bytes;

use crate::node::MIN_MEMORY_LIMIT_BYTES;

/// Workers hold rows permanently, frontends temporarily, and coordinators never.
fn get_weight(role: Role) -> usize {
    match role {
        Role::Coordinator => 1,
        Role::Frontend | Role::Serving => 8,
        Role::Ingest | Role::Compute => 16,
    }
}

/// Returns the limit of each node with one of `roles`: the least valid one, and a share of the rest of `total_bytes`.
/// The default total is that of a node alone on this machine. The result is empty if the system reports none.
pub(super) fn divide_memory(total_bytes: Option<usize>, roles: &[Role]) -> anyhow::Result<Vec<usize>> {
    let min_bytes = roles.len() * MIN_MEMORY_LIMIT_BYTES;
    ensure!(
        total_bytes.is_none_or(|total_bytes| total_bytes >= min_bytes),
        "--memory-limit-bytes must be at least {min_bytes} for {} nodes",
        roles.len()
    );
    let Some(total_bytes) = total_bytes.or_else(read_default_limit_bytes) else { return Ok(Vec::new()) };
    let unit_bytes = total_bytes.saturating_sub(min_bytes) / roles.iter().copied().map(get_weight).sum::<usize>();
    Ok(roles.iter().map(|role| MIN_MEMORY_LIMIT_BYTES + get_weight(*role) * unit_bytes).collect())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_limits_of_the_nodes_sum_to_the_total() {
        let roles = [Role::Coordinator, Role::Ingest, Role::Compute, Role::Frontend];
        assert_eq!(divide_memory(Some(922 << 20), &roles).unwrap(), [138 << 20, 288 << 20, 288 << 20, 208 << 20]);
        assert!(divide_memory(Some(511 << 20), &roles).unwrap_err().to_string().contains("536870912 for 4 nodes"));
    }
}
