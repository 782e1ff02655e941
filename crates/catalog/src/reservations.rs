//! Identifiers and logs that a transaction needs before its DDL commits.
//!
//! Later statements of a transaction, its rows and its client all name the objects that it creates. Their identifiers
//! must therefore be final from the start, whatever other DDL commits first. A reservation follows the transaction's
//! snapshot, so its identifiers exceed those of all dependencies. It changes no object and no catalog version.

use std::collections::VecDeque;
use std::ops::Range;

use tidemark_repr::{SqlError, SqlResult, SqlState, Timestamp};

use crate::*;

/// A session looks its reservation up once it is published, so this many sessions can reserve at the same time.
const MAX_RESERVATION_COUNT: usize = 1024;

/// A sequence of identifiers.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum IdKind {
    /// Those of items.
    Item,
    /// Those of clusters.
    Cluster,
    /// The object identifiers of schemas and roles.
    Oid,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Reservations {
    /// The latest reservations with their tokens, oldest first.
    ids: VecDeque<(u64, Range<u32>)>,
    /// The highest argument of [`CatalogOp::ReserveLogs`].
    partition_count: u32,
}

impl CatalogOp {
    /// Returns the sequence from which the operation takes an identifier, if it does.
    pub fn get_id_kind(&self) -> Option<IdKind> {
        match self {
            Self::CreateItem { .. } | Self::ReplaceView { .. } | Self::SupersedeTable { .. } => Some(IdKind::Item),
            Self::CreateCluster { .. } => Some(IdKind::Cluster),
            Self::CreateSchema { .. } | Self::CreateRole { .. } => Some(IdKind::Oid),
            _ => None,
        }
    }

    /// Returns the operation that creates the same object with the reserved `id`, and fails if its name is taken.
    pub fn with_reserved_id(mut self, id: u32) -> Self {
        if let Self::CreateItem { if_not_exists, .. }
        | Self::CreateSchema { if_not_exists, .. }
        | Self::CreateCluster { if_not_exists, .. } = &mut self
        {
            *if_not_exists = false;
        }
        Self::CreateWithId { id, operation: Box::new(self) }
    }
}

impl Catalog {
    /// Returns the identifiers that a recent [`CatalogOp::ReserveIds`] with `token` has reserved.
    pub fn find_reserved_ids(&self, token: u64) -> Option<Range<u32>> {
        self.reservations.ids.iter().find(|(candidate, _)| *candidate == token).map(|(_, ids)| ids.clone())
    }

    /// Returns the highest partition count of a table, including tables whose rows wait for their logs.
    pub fn get_max_partition_count(&self) -> u32 {
        let partition_counts = self.list_stored_items().filter_map(|item| item.as_table()?.partition_count);
        partition_counts.fold(self.reservations.partition_count, Ord::max)
    }

    fn get_next_id_mut(&mut self, kind: IdKind) -> &mut u32 {
        match kind {
            IdKind::Item => &mut self.next_item_id,
            IdKind::Cluster => &mut self.next_cluster_id,
            IdKind::Oid => &mut self.next_oid,
        }
    }

    pub(crate) fn reserve_ids(&mut self, token: u64, kind: IdKind, count: u32) -> SqlResult<()> {
        let start = *self.get_next_id_mut(kind);
        let end = start.checked_add(count).ok_or_else(|| {
            SqlError::new(SqlState::PROGRAM_LIMIT_EXCEEDED, format!("fewer than {count} identifiers are left"))
        })?;
        *self.get_next_id_mut(kind) = end;
        let reservations = &mut Arc::make_mut(&mut self.reservations).ids;
        if reservations.len() == MAX_RESERVATION_COUNT {
            reservations.pop_front();
        }
        reservations.push_back((token, start..end));
        Ok(())
    }

    pub(crate) fn reserve_logs(&mut self, partition_count: u32) {
        let reservations = Arc::make_mut(&mut self.reservations);
        reservations.partition_count = reservations.partition_count.max(partition_count);
    }

    pub(crate) fn create_with_id(&mut self, id: u32, operation: &CatalogOp, timestamp: Timestamp) -> SqlResult<()> {
        let kind = operation.get_id_kind();
        let kind =
            kind.ok_or_else(|| SqlError::internal(format!("the operation for identifier {id} creates nothing")))?;
        let next_id = std::mem::replace(self.get_next_id_mut(kind), id);
        let result = self.apply(operation, timestamp);
        // The catalog of the transaction itself predates the reservation.
        *self.get_next_id_mut(kind) = if result.is_ok() { next_id.max(id + 1) } else { next_id };
        result
    }
}
