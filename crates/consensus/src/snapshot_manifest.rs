//! The stored description of the current snapshot. [`crate::disk`] has the rules for changing it.

use serde::{Deserialize, Serialize};

use crate::disk::{Stored, StoredPosition};
use crate::snapshot::SnapshotDescriptor;
use crate::wal::{FileIdentity, StoredIdentity, StoredMembership};

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Manifest {
    identity: StoredIdentity,
    id: u64,
    position: StoredPosition,
    membership_position: StoredPosition,
    membership: StoredMembership,
    length: u64,
    checksum: u32,
}

impl Manifest {
    pub fn new(identity: &FileIdentity, descriptor: &SnapshotDescriptor) -> Self {
        let SnapshotDescriptor { id, position, membership: (membership_position, ref membership), length, checksum } =
            *descriptor;
        Self {
            identity: identity.into(),
            id,
            position: position.into(),
            membership_position: membership_position.into(),
            membership: membership.into(),
            length,
            checksum,
        }
    }

    pub fn into_parts(self) -> (FileIdentity, SnapshotDescriptor) {
        let Self { identity, id, position, membership_position, membership, length, checksum } = self;
        let membership = (membership_position.into(), membership.into());
        (identity.into(), SnapshotDescriptor { id, position: position.into(), membership, length, checksum })
    }
}

impl Stored for Manifest {
    type Format1 = (
        <StoredIdentity as Stored>::Format1,
        u64,
        StoredPosition,
        StoredPosition,
        <StoredMembership as Stored>::Format1,
        u64,
        u32,
    );

    fn from_format_1(
        (identity, id, position, membership_position, membership, length, checksum): Self::Format1,
    ) -> Self {
        let (identity, membership) = (Stored::from_format_1(identity), Stored::from_format_1(membership));
        Self { identity, id, position, membership_position, membership, length, checksum }
    }
}
