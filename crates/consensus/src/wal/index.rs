//! The in-memory view of the log.
//!
//! Invariant: the slots are consecutive and follow `purged`. The bodies in memory are those of the last
//! slots, and a body is dropped only once its location on disk is known.

use std::collections::VecDeque;
use std::ops::Range;

use tidemark_repr::LogPosition;
use tidemark_repr::memory::{MemoryAccount, MemoryKind};

use super::record::{Body, LogEntry, MembershipEntry, Vote};
use super::segment::Location;

/// The limits on entry counts assume this size.
const _: () = assert!(size_of::<Slot>() <= 56);

struct Slot {
    position: LogPosition,
    /// The sum of [`LogEntry::get_byte_count`] over the earlier entries, purged ones included.
    start_bytes: u64,
    location: Option<Location>,
}

/// Where the contents of an entry are.
pub enum Source {
    Memory(LogEntry),
    Disk(Location),
}

/// The vote and the entries of a replica, including those that are not yet fsynced.
pub struct LogIndex {
    pub vote: Option<Vote>,
    /// The last entry that was removed from the front.
    pub purged: Option<LogPosition>,
    slots: VecDeque<Slot>,
    memberships: Vec<MembershipEntry>,
    bodies: VecDeque<Body>,
    /// The `start_bytes` of the next slot.
    end_bytes: u64,
    memory: MemoryAccount,
}

impl Default for LogIndex {
    fn default() -> Self {
        Self {
            vote: None,
            purged: None,
            slots: VecDeque::new(),
            memberships: Vec::new(),
            bodies: VecDeque::new(),
            end_bytes: 0,
            memory: MemoryAccount::new(MemoryKind::Log),
        }
    }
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
        let _scope = self.memory.enter();
        let (position, byte_count) = (entry.position, entry.get_byte_count());
        if let Body::Membership(membership) = &entry.body {
            self.memberships.push((position, membership.clone()));
        }
        self.slots.push_back(Slot { position, start_bytes: self.end_bytes, location });
        self.bodies.push_back(entry.body);
        self.end_bytes += byte_count;
    }

    /// Records where the entry at `position` was written, unless it has been removed since.
    pub fn set_location(&mut self, position: LogPosition, location: Location) {
        if let Some(offset) = self.get_offset(position.index)
            && self.slots[offset].position == position
        {
            self.slots[offset].location = Some(location);
        }
    }

    fn get_first_cached_offset(&self) -> usize {
        self.slots.len() - self.bodies.len()
    }

    /// Drops the oldest written bodies below `end_index` from memory until at most `limit_bytes` remain.
    pub fn evict_bodies(&mut self, limit_bytes: u64, end_index: u64) {
        while let Some(slot) = self.slots.get(self.get_first_cached_offset())
            && self.end_bytes - slot.start_bytes > limit_bytes
            && slot.position.index < end_index
            && slot.location.is_some()
        {
            self.bodies.pop_front();
        }
    }

    /// Frees the capacity of queues that are less than a quarter full. Half of it stays free, so that a queue whose
    /// length varies is not copied repeatedly.
    pub fn release_capacity(&mut self) {
        fn shrink_queue<T>(queue: &mut VecDeque<T>) {
            if queue.len() < queue.capacity() / 4 {
                queue.shrink_to(2 * queue.len());
            }
        }
        shrink_queue(&mut self.slots);
        shrink_queue(&mut self.bodies);
    }

    /// Moves the cached bodies, which are received messages, to the log's memory account. Returns that account's size.
    pub fn update_memory_account(&self) -> u64 {
        let cached_bytes = self.end_bytes - self.get_start_bytes(self.get_first_cached_offset());
        self.memory.set_adopted_bytes(cached_bytes as usize);
        self.memory.get_bytes() as u64
    }

    fn get_start_bytes(&self, offset: usize) -> u64 {
        self.slots.get(offset).map_or(self.end_bytes, |slot| slot.start_bytes)
    }

    /// Returns the number of slots below `index`.
    fn count_slots_below(&self, index: u64) -> usize {
        let first_index = self.get_first().map_or(0, |first| first.index);
        index.saturating_sub(first_index).min(self.slots.len() as u64) as usize
    }

    /// Returns the size of the entries in `range` that are in the log.
    pub fn sum_entry_bytes(&self, range: Range<u64>) -> u64 {
        let [start, end] = [range.start, range.end].map(|index| self.get_start_bytes(self.count_slots_below(index)));
        end - start
    }

    /// Removes the entries at and after `first_index`.
    pub fn truncate_entries(&mut self, first_index: u64) {
        while let Some(slot) = self.slots.pop_back_if(|slot| slot.position.index >= first_index) {
            self.end_bytes = slot.start_bytes;
            self.bodies.pop_back();
        }
        self.memberships.retain(|(position, _)| position.index < first_index);
    }

    /// Removes the entries at and before `through`.
    pub fn purge_entries(&mut self, through: LogPosition) {
        self.slots.drain(..self.count_slots_below(through.index + 1));
        self.bodies.drain(..self.bodies.len().saturating_sub(self.slots.len()));
        self.memberships.retain(|(position, _)| position.index > through.index);
        self.purged = Some(through);
    }

    /// Returns the entries in `range` that are in the log, stopping once they reach `limit_bytes`.
    pub fn get_sources(&self, range: Range<u64>, limit_bytes: u64) -> Vec<Source> {
        let offsets = self.count_slots_below(range.start)..self.count_slots_below(range.end);
        let start_bytes = self.get_start_bytes(offsets.start);
        let included = offsets.take_while(|offset| self.get_start_bytes(*offset) - start_bytes < limit_bytes);
        included.map(|offset| self.get_source(offset)).collect()
    }

    fn get_source(&self, offset: usize) -> Source {
        let Slot { position, location, .. } = &self.slots[offset];
        match offset.checked_sub(self.get_first_cached_offset()) {
            Some(offset) => Source::Memory(LogEntry { position: *position, body: self.bodies[offset].clone() }),
            None => Source::Disk(location.clone().expect("only written bodies are evicted")),
        }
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
        let end_bytes = self.get_start_bytes(self.get_offset(snapshot_index)? + 1);
        let min_start_bytes = end_bytes.saturating_sub(retained_bytes);
        let purged_count = self.slots.partition_point(|slot| slot.start_bytes < min_start_bytes);
        Some(self.slots[purged_count.checked_sub(1)?].position.index)
    }
}
