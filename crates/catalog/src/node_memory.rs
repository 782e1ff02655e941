//! Refuses large DDL after which the catalog would not fit the memory limit of a node.
//!
//! A node cannot refuse a committed change, so the check precedes the proposal, like those of
//! [`CatalogCapacity`](crate::CatalogCapacity). Sizes are those of the stored form, which is close to the size in memory.

use serde::Serialize;
use tidemark_repr::{SqlError, SqlResult, SqlState};

use crate::CatalogOp;
use crate::capacity::{MAX_GROWTH_FACTOR, can_grow_catalog, is_restore};
use crate::metadata::{Metadata, NodeDescriptor, Role};

/// Smaller DDL is always admitted, so that a node with a low limit blocks no ordinary schema change.
const MIN_CHECKED_BYTES: usize = 64 << 10;
/// The memory of an idle node.
const BASE_BYTES: usize = 48 << 20;

/// An upper bound on the stored size of a catalog. It is measured only if the bound does not fit.
#[derive(Default)]
pub struct CatalogMemory {
    max_bytes: Option<usize>,
}

impl CatalogMemory {
    /// Fails with 53200 if `operations` are large, and a node of `metadata` has no memory for them beside its catalog.
    /// A later call must pass a catalog that differs only by admitted operations.
    pub fn admit_operations(&mut self, metadata: &Metadata, operations: &[CatalogOp]) -> SqlResult<()> {
        let added_bytes: usize =
            operations.iter().filter(|operation| can_grow_catalog(operation)).map(count_stored_bytes).sum();
        let check_nodes =
            |catalog_bytes| metadata.nodes.values().try_for_each(|node| check_node(node, catalog_bytes, added_bytes));
        if added_bytes >= MIN_CHECKED_BYTES
            && !is_restore(operations)
            && self.max_bytes.is_none_or(|max_bytes| check_nodes(max_bytes).is_err())
        {
            check_nodes(*self.max_bytes.insert(count_stored_bytes(&metadata.catalog)))?;
        }
        self.max_bytes = self.max_bytes.map(|max_bytes| max_bytes + MAX_GROWTH_FACTOR * added_bytes);
        Ok(())
    }
}

fn check_node(node: &NodeDescriptor, catalog_bytes: usize, added_bytes: usize) -> SqlResult<()> {
    // A coordinator has the catalog as replicated state and as a member, and encodes snapshots of it. The leader also checks,
    // encodes and replicates each change. Other nodes have a second catalog while they receive a snapshot.
    let (catalog_factor, change_factor) = if node.role == Role::Coordinator { (5, 12) } else { (2, 4) };
    let required_bytes = BASE_BYTES + catalog_factor * (catalog_bytes + added_bytes) + change_factor * added_bytes;
    let Some(limit_bytes) = node.memory_limit_bytes.filter(|limit_bytes| *limit_bytes < required_bytes as u64) else {
        return Ok(());
    };
    let message = format!(
        "the catalog would need --memory-limit-bytes={required_bytes} on {} \"{}\", which has {limit_bytes}",
        node.role, node.name
    );
    Err(SqlError::new(SqlState::OUT_OF_MEMORY, message)
        .with_hint("Keep large values in tables, drop objects with large definitions, or raise that limit."))
}

/// Returns the size of `value` as MessagePack with named fields.
fn count_stored_bytes(value: &impl Serialize) -> usize {
    struct ByteCounter(usize);

    impl std::io::Write for ByteCounter {
        fn write(&mut self, bytes: &[u8]) -> std::io::Result<usize> {
            self.0 += bytes.len();
            Ok(bytes.len())
        }

        fn flush(&mut self) -> std::io::Result<()> {
            Ok(())
        }
    }

    let mut counter = ByteCounter(0);
    rmp_serde::encode::write_named(&mut counter, value).expect("all metadata has an encoding");
    counter.0
}
