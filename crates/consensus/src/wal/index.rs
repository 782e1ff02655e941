//! The in-memory view of the log.
//!
//! Invariant: the slots are consecutive and follow `purged`. A slot's body is dropped from memory
//! only once its location on disk is known.

use std::collections::VecDeque;
use std::ops::Range;

use tidemark_repr::LogPosition;

use super::record::{Body, LogEntry, MembershipEntry, Vote};
use super::segment::Location;

struct Slot {
    position: LogPosition,
    byte_count: u64,
    source: Source,
}

/// Where the contents of an entry are.
#[derive(Clone)]
pub enum Source {
    Memory(LogEntry, Option<Location>),
    Disk(Location),
}

/// The vote and the entries of a replica, including those that are not yet fsynced.
#[derive(Default)]
pub struct LogIndex {
    pub vote: Option<Vote>,
    /// The last entry that was removed from the front.
    pub purged: Option<LogPosition>,
    slots: VecDeque<Slot>,
    memberships: Vec<MembershipEntry>,
    cached_bytes: u64,
    /// The bodies of all entries below this index have been dropped from memory.
    first_cached_index: u64,
}

impl LogIndex {
    pub fn get_first(&self) -> Option<LogPosition> {
        self.slots.front().map(|slot| slot.position)
    }

    pub fn get_last(&self) -> Option<LogPosition> {
        self.slots.back().map(|slot| slot.position).or(self.purged)
    }

    /// Returns the position of the entry at `index`, if it is in the log.
    pub fn get_position(&self, index: u64) -> Option<LogPosition> {
        Some(self.slots[self.get_offset(index)?].position)
    }

    fn get_offset(&self, index: u64) -> Option<usize> {
        let offset = usize::try_from(index.checked_sub(self.get_first()?.index)?).ok()?;
        (offset < self.slots.len()).then_some(offset)
    }

    /// Returns the last membership entry at or before `index` that has not been purged.
    pub fn find_membership(&self, index: u64) -> Option<&MembershipEntry> {
        self.memberships.iter().rfind(|(position, _)| position.index <= index)
    }

    pub fn push_entry(&mut self, entry: LogEntry, location: Option<Location>) {
        let (position, byte_count) = (entry.position, entry.get_byte_count());
        if let Body::Membership(membership) = &entry.body {
            self.memberships.push((position, membership.clone()));
        }
        self.cached_bytes += byte_count;
        self.first_cached_index = self.first_cached_index.min(position.index);
        let source = Source::Memory(entry, location);
        self.slots.push_back(Slot { position, byte_count, source });
    }

    /// Records where the entry at `position` was written, unless it has been removed since.
    pub fn set_location(&mut self, position: LogPosition, location: Location) {
        if let Some(offset) = self.get_offset(position.index)
            && let Source::Memory(entry, stored_location) = &mut self.slots[offset].source
            && entry.position == position
        {
            *stored_location = Some(location);
        }
    }

    /// Drops the oldest written bodies from memory until at most `limit_bytes` remain.
    pub fn evict_bodies(&mut self, limit_bytes: u64) {
        let first_index = self.get_first().map_or(0, |first| first.index);
        self.first_cached_index = self.first_cached_index.max(first_index);
        while self.cached_bytes > limit_bytes
            && let Some(offset) = self.get_offset(self.first_cached_index)
            && let slot = &mut self.slots[offset]
            && let Source::Memory(_, Some(location)) = &slot.source
        {
            slot.source = Source::Disk(location.clone());
            self.cached_bytes -= slot.byte_count;
            self.first_cached_index += 1;
        }
    }

    /// Removes the entries at and after `first_index`.
    pub fn truncate_entries(&mut self, first_index: u64) {
        while let Some(slot) = self.slots.pop_back_if(|slot| slot.position.index >= first_index) {
            self.release_slot(&slot);
        }
        self.memberships.retain(|(position, _)| position.index < first_index);
    }

    /// Removes the entries at and before `through`.
    pub fn purge_entries(&mut self, through: LogPosition) {
        while let Some(slot) = self.slots.pop_front_if(|slot| slot.position.index <= through.index) {
            self.release_slot(&slot);
        }
        self.memberships.retain(|(position, _)| position.index > through.index);
        self.purged = Some(through);
    }

    fn release_slot(&mut self, slot: &Slot) {
        if matches!(slot.source, Source::Memory(..)) {
            self.cached_bytes -= slot.byte_count;
        }
    }

    /// Returns the entries in `range` that are in the log, stopping once they reach `limit_bytes`.
    pub fn get_sources(&self, range: Range<u64>, limit_bytes: u64) -> Vec<Source> {
        let first_index = self.get_first().map_or(0, |first| first.index);
        let Some(offset) = self.get_offset(range.start.max(first_index)) else {
            return Vec::new();
        };
        let mut byte_count = 0;
        let slots = self.slots.range(offset..).take_while(|slot| {
            let is_included = slot.position.index < range.end && byte_count < limit_bytes;
            byte_count += slot.byte_count;
            is_included
        });
        slots.map(|slot| slot.source.clone()).collect()
    }

    /// Returns the entry at `index` with a blank body in place of a payload. It never needs the disk.
    pub fn get_entry_without_payload(&self, index: u64) -> Option<LogEntry> {
        let position = self.get_position(index)?;
        let body = match self.find_membership(index) {
            Some((found, membership)) if *found == position => Body::Membership(membership.clone()),
            _ => Body::Blank,
        };
        Some(LogEntry { position, body })
    }

    /// Returns the lowest index whose purge keeps at most `retained_bytes` through `snapshot_index`.
    pub fn find_purge_index(&self, snapshot_index: u64, retained_bytes: u64) -> Option<u64> {
        let mut byte_count = 0;
        let slot = self.slots.range(..=self.get_offset(snapshot_index)?).rfind(|slot| {
            byte_count += slot.byte_count;
            byte_count > retained_bytes
        });
        slot.map(|slot| slot.position.index)
    }
}
