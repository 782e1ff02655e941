//! The checks on DDL before it enters a command: it fits the command, the catalog and the nodes, and it decodes to itself.

use tidemark_catalog::metadata::Metadata;
use tidemark_catalog::{CatalogCapacity, CatalogMemory, CatalogOp};
use tidemark_repr::{SqlError, SqlResult, SqlState};

use crate::stored::decode_named;

/// A command with this much DDL takes no more. No cut commits while the coordinators replicate it.
const FULL_COMMAND_BYTES: usize = 16 << 20;
/// The stored size of one transaction's DDL, whose message has at most 16 MiB. With [`FULL_COMMAND_BYTES`] and the
/// stages of views, a command stays below the 256 MiB of a Raft entry.
const MAX_STORED_DDL_BYTES: usize = 128 << 20;

/// The leader's account of the DDL in the next command and of the catalog's size. Its state is volatile.
#[derive(Default)]
pub(crate) struct DdlAdmission {
    capacity: CatalogCapacity,
    memory: CatalogMemory,
    command_bytes: usize,
}

impl DdlAdmission {
    pub(crate) fn start_command(&mut self) {
        self.command_bytes = 0;
    }

    /// Returns whether `operations` must wait for a later command.
    pub(crate) fn must_defer(&self, operations: &[CatalogOp]) -> bool {
        self.command_bytes >= FULL_COMMAND_BYTES && !operations.is_empty()
    }

    /// Fails unless `operations` may be applied to `metadata` in this command.
    pub(crate) fn admit_operations(&mut self, metadata: &Metadata, operations: &[CatalogOp]) -> SqlResult<()> {
        if operations.is_empty() {
            return Ok(());
        }
        self.capacity.admit_operations(&metadata.catalog, operations)?;
        self.memory.admit_operations(metadata, operations)?;
        let bytes = rmp_serde::to_vec_named(operations).map_err(|error| SqlError::internal(error.to_string()))?;
        self.command_bytes += bytes.len();
        if bytes.len() > MAX_STORED_DDL_BYTES {
            let message = format!(
                "the stored definitions of one transaction take {} bytes; the limit is {MAX_STORED_DDL_BYTES}",
                bytes.len()
            );
            return Err(SqlError::new(SqlState::PROGRAM_LIMIT_EXCEEDED, message));
        }
        // The coordinators apply the decoded operations, and all other nodes the original ones.
        if !decode_named::<Vec<CatalogOp>>(&bytes).is_ok_and(|decoded| decoded == operations) {
            return Err(SqlError::internal("a change to the catalog does not decode to itself"));
        }
        Ok(())
    }
}
