//! Reservations, with which a statement that keeps conflicting gets a turn.
//!
//! They only delay or abort submissions before validation, so losing one, as a new leader does, costs an attempt and no
//! correctness. Each ends at its deadline. Those of several transactions can overlap, so a partition whose writes have waited
//! declines new ones until the writes have had as much time.

use std::collections::BTreeMap;

use tidemark_protocol::write::{CommitRequest, ReservationId, Submission, WriteResponse};
use tidemark_repr::{PartitionId, Timestamp};

use super::TableReader;
use super::pending::PendingIndex;
use super::validation::{ProtectedReads, extract_keys};

/// Every write is tested against each reservation. Further statements retry without one.
const MAX_RESERVATION_COUNT: usize = 8;
/// A partition declines reservations once they have delayed its writes for this long. Several short attempts fit in it.
const MAX_DELAY_MS: u64 = 1_000;
/// A shorter time without reservations does not end a delay: a write that spans logs may not have been retried in it.
const MIN_GAP_MS: u64 = 250;
/// The longest lifetime of a reservation. A longer delay comes from a jump of the timeline.
const MAX_GAP_MS: u64 = 8_000;
/// Partitions accept reservations again at a multiple of this, because a transaction needs all of its logs at once.
const GAP_ALIGNMENT_MS: u64 = 2_000;

/// The time from the first write that a reservation has delayed to the last reservation of the same partition.
struct WriteDelay {
    start: Timestamp,
    end: Timestamp,
}

impl WriteDelay {
    fn is_excessive(&self) -> bool {
        self.end - self.start >= MAX_DELAY_MS
    }

    fn get_expiry(&self) -> Timestamp {
        match self.is_excessive() {
            true => (self.end + (self.end - self.start).min(MAX_GAP_MS)).next_multiple_of(GAP_ALIGNMENT_MS),
            false => self.end + MIN_GAP_MS,
        }
    }
}

struct Reservation<Responder> {
    submission: Submission,
    /// The index of each read set of `submission`.
    protected_reads: Vec<ProtectedReads>,
    /// Present while earlier writes to the reads are pending.
    responder: Option<Responder>,
}

/// The reservations of one leader.
pub struct Reservations<Responder> {
    entries: BTreeMap<ReservationId, Reservation<Responder>>,
    delays: BTreeMap<PartitionId, WriteDelay>,
}

impl<Responder> Reservations<Responder> {
    pub fn new() -> Self {
        Self { entries: BTreeMap::new(), delays: BTreeMap::new() }
    }

    /// Replaces the reservation that `submission` names, and appends the responses that are ready.
    pub fn replace_reservation(
        &mut self,
        submission: Submission,
        responder: Responder,
        responses: &mut Vec<(Responder, WriteResponse)>,
    ) {
        let request = &submission.request;
        let previous = request.reservation.and_then(|id| self.entries.remove(&id)?.responder);
        responses.extend(previous.map(|responder| (responder, WriteResponse::Aborted)));
        let is_declined = self.entries.len() >= MAX_RESERVATION_COUNT
            || request
                .reads
                .iter()
                .any(|reads| self.delays.get(&reads.partition).is_some_and(WriteDelay::is_excessive));
        let Some(id) = request.reservation.filter(|_| !request.reads.is_empty() && !is_declined) else {
            return responses.push((responder, WriteResponse::Aborted));
        };
        let protected_reads = request.reads.iter().map(ProtectedReads::new).collect();
        self.entries.insert(id, Reservation { submission, protected_reads, responder: Some(responder) });
    }

    /// Removes the reservations that have expired at the cut `timestamp`, and confirms those without a pending write.
    pub fn expire_and_confirm(
        &mut self,
        timestamp: Timestamp,
        pending: &mut PendingIndex,
        tables: &impl TableReader,
        responses: &mut Vec<(Responder, WriteResponse)>,
    ) {
        self.delays.retain(|&partition, delay| {
            let mut reads = self.entries.values().flat_map(|reservation| &reservation.submission.request.reads);
            if reads.any(|reads| reads.partition == partition) {
                delay.end = timestamp;
            }
            timestamp < delay.get_expiry()
        });
        self.entries.retain(|_, Reservation { submission, responder, .. }| {
            let is_live = timestamp <= submission.id.deadline;
            let mut reads = submission.request.reads.iter();
            let must_wait = is_live
                && responder.is_some()
                && reads
                    .any(|reads| tables.is_detached(reads.partition) || pending.has_conflicting_write(reads, tables));
            if !must_wait {
                let response = if is_live { WriteResponse::Reserved(timestamp) } else { WriteResponse::Aborted };
                responses.extend(responder.take().map(|responder| (responder, response)));
            }
            is_live
        });
    }

    /// Returns whether `request` may change the reads of a reservation that has priority over it, and records that
    /// as a delay at the cut `timestamp`.
    pub fn delay_request(&mut self, request: &CommitRequest, timestamp: Timestamp, tables: &impl TableReader) -> bool {
        let older = self.entries.iter().take_while(|(id, _)| request.reservation.is_none_or(|own| **id < own));
        let mut reads = older
            .flat_map(|(_, reservation)| reservation.submission.request.reads.iter().zip(&reservation.protected_reads));
        let conflict = reads.find(|(reads, protected)| {
            let mut writes = request.writes.iter().filter(|writes| writes.partition == reads.partition);
            writes.any(|writes| {
                reads.is_whole || protected.is_changed_by(writes, &Vec::from_iter(extract_keys(writes)), tables)
            })
        });
        if let Some((reads, _)) = conflict {
            self.delays.entry(reads.partition).or_insert(WriteDelay { start: timestamp, end: timestamp });
        }
        conflict.is_some()
    }

    /// Returns those who still wait for a response.
    pub fn into_responders(self) -> impl Iterator<Item = Responder> {
        self.entries.into_values().filter_map(|reservation| reservation.responder)
    }
}
