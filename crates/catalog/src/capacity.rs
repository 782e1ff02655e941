//! The limits on the size of the whole catalog and on its identifiers.
//!
//! They are checked before operations are proposed and never in `apply`, so a committed entry always replays. An
//! operation that adds nothing passes, also in a catalog that an earlier build has left above a limit.

use serde::Serialize;
use tidemark_repr::{SqlError, SqlResult, SqlState};

use crate::{Catalog, CatalogOp, IdKind};

/// Every node holds the catalog, and receives it when it starts.
const MAX_CATALOG_BYTES: usize = 128 << 20;
/// A backup of an earlier build can have a larger catalog. Its stored form is several times as large, and must fit 4 GiB.
const MAX_RESTORED_CATALOG_BYTES: usize = 768 << 20;
/// An operation adds at most this multiple of its own size. `ADD COLUMN` stores its default three times.
pub(crate) const MAX_GROWTH_FACTOR: usize = 4;
/// A verifier of the usual length counts as no growth, so that passwords can be changed in a full catalog.
const MAX_USUAL_VERIFIER_BYTES: usize = 256;
/// Higher identifiers stand for the exchanges of a [`PhysicalPlan`](crate::PhysicalPlan).
const MAX_ID: u32 = u32::MAX - (1 << 16);

/// Returns the size of `value` in a message between nodes.
pub fn count_message_bytes(value: &impl Serialize) -> usize {
    let counter = postcard::ser_flavors::Size::default();
    postcard::serialize_with_flavor(value, counter).expect("all metadata has an encoding")
}

/// What is known about the size of a catalog and of its successors. It is measured only at first and near the limit.
#[derive(Default)]
pub struct CatalogCapacity {
    /// An upper bound on the size.
    max_bytes: Option<usize>,
    /// Whether no operation has been admitted since `max_bytes` was measured.
    is_exact: bool,
}

impl CatalogCapacity {
    /// Fails with 54000 unless `catalog` has room and identifiers for `operations`. A later call must pass a catalog
    /// that differs only by admitted operations.
    pub fn admit_operations(&mut self, catalog: &Catalog, operations: &[CatalogOp]) -> SqlResult<()> {
        [IdKind::Item, IdKind::Cluster, IdKind::Oid]
            .into_iter()
            .try_for_each(|kind| check_ids(catalog, operations, kind))?;
        let added_bytes: usize =
            operations.iter().filter(|operation| can_grow_catalog(operation)).map(count_message_bytes).sum();
        if added_bytes > 0 {
            let limit = if is_restore(operations) { MAX_RESTORED_CATALOG_BYTES } else { MAX_CATALOG_BYTES };
            let known_bytes = self.max_bytes.filter(|max_bytes| self.is_exact || max_bytes + added_bytes <= limit);
            let byte_count = known_bytes.unwrap_or_else(|| count_message_bytes(&catalog.without_history()));
            if byte_count + added_bytes > limit {
                *self = Self { max_bytes: Some(byte_count), is_exact: true };
                let message =
                    format!("the catalog would take {} bytes; the limit is {limit}", byte_count + added_bytes);
                let error = SqlError::new(SqlState::PROGRAM_LIMIT_EXCEEDED, message);
                return Err(error.with_hint("Drop objects with large definitions in an earlier transaction."));
            }
            self.max_bytes = Some(byte_count + MAX_GROWTH_FACTOR * added_bytes);
        }
        self.is_exact = false;
        Ok(())
    }
}

pub(crate) fn is_restore(operations: &[CatalogOp]) -> bool {
    operations.iter().all(|operation| matches!(operation, CatalogOp::Restore { .. }))
}

pub(crate) fn can_grow_catalog(operation: &CatalogOp) -> bool {
    match operation {
        CatalogOp::AddColumn { .. } | CatalogOp::CreateWithId { .. } | CatalogOp::Restore { .. } => true,
        CatalogOp::AlterTable { .. }
        | CatalogOp::SetViewEnvironment { .. }
        | CatalogOp::SetComment { comment: Some(_), .. }
        | CatalogOp::ReplaceDefinition { .. } => true,
        CatalogOp::Staging(operation) => matches!(operation, crate::StagingOp::Start { .. }),
        CatalogOp::SetPrivileges { is_granted, .. }
        | CatalogOp::SetMembership { is_granted, .. }
        | CatalogOp::SetDefaultGrant { is_granted, .. } => *is_granted,
        CatalogOp::AlterRole { options, .. } => {
            matches!(options.setting, Some((_, Some(_)))) || count_message_bytes(options) > MAX_USUAL_VERIFIER_BYTES
        }
        CatalogOp::Source(operation) => {
            matches!(**operation, crate::SourceOp::SetSecret { .. } | crate::SourceOp::SetConnection { .. })
        }
        _ => operation.get_id_kind().is_some(),
    }
}

fn check_ids(catalog: &Catalog, operations: &[CatalogOp], kind: IdKind) -> SqlResult<()> {
    let count_ids = |operation: &CatalogOp| match operation {
        CatalogOp::ReserveIds { kind: reserved_kind, count, .. } if *reserved_kind == kind => u64::from(*count),
        _ => u64::from(operation.get_id_kind() == Some(kind)),
    };
    let id_count: u64 = operations.iter().map(count_ids).sum();
    let next_id = match kind {
        IdKind::Item => catalog.next_item_id,
        IdKind::Cluster => catalog.next_cluster_id,
        IdKind::Oid => catalog.next_oid,
    };
    if id_count > u64::from(MAX_ID.saturating_sub(next_id)) {
        let message = format!("fewer than {id_count} identifiers are left");
        return Err(SqlError::new(SqlState::PROGRAM_LIMIT_EXCEEDED, message));
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use tidemark_repr::CollectionId;

    use super::*;
    use crate::PhysicalPlan;

    #[test]
    fn no_identifier_of_an_exchange_is_reserved() {
        let reserve = |count| [CatalogOp::ReserveIds { token: 1, kind: IdKind::Item, count }];
        let (mut catalog, mut capacity) = (Catalog::default(), CatalogCapacity::default());
        capacity.admit_operations(&catalog, &reserve(MAX_ID - 1)).unwrap();
        catalog.apply_all(&reserve(MAX_ID - 1), 1).unwrap();
        assert_eq!(PhysicalPlan::find_exchange(CollectionId(catalog.next_item_id)), None);
        assert_eq!(
            capacity.admit_operations(&catalog, &reserve(1)).unwrap_err().state,
            SqlState::PROGRAM_LIMIT_EXCEEDED
        );
    }
}
