//! Reservations, with which a statement that keeps conflicting gets a turn.
//!
//! They only delay or abort submissions before validation, so losing one, as a new leader does, costs an attempt and no
//! correctness. Each ends at its deadline.

use std::collections::BTreeMap;

use tidemark_protocol::write::{CommitRequest, ReservationId, Submission, WriteResponse};
use tidemark_repr::Timestamp;

use super::TableReader;
use super::pending::PendingIndex;
use super::validation::{ProtectedReads, extract_keys};

/// Every write is tested against each reservation. Further statements retry without one.
const MAX_RESERVATION_COUNT: usize = 8;

struct Reservation<Responder> {
    submission: Submission,
    /// The index of each read set of `submission`.
    protected_reads: Vec<ProtectedReads>,
    /// Present while earlier writes to the reads are pending.
    responder: Option<Responder>,
}

/// The reservations of one leader.
pub struct Reservations<Responder>(BTreeMap<ReservationId, Reservation<Responder>>);

impl<Responder> Reservations<Responder> {
    pub fn new() -> Self {
        Self(BTreeMap::new())
    }

    /// Replaces the reservation that `submission` names, and appends the responses that are ready.
    pub fn replace_reservation(
        &mut self,
        submission: Submission,
        responder: Responder,
        responses: &mut Vec<(Responder, WriteResponse)>,
    ) {
        let request = &submission.request;
        let previous = request.reservation.and_then(|id| self.0.remove(&id)?.responder);
        responses.extend(previous.map(|responder| (responder, WriteResponse::Aborted)));
        let Some(id) =
            request.reservation.filter(|_| !request.reads.is_empty() && self.0.len() < MAX_RESERVATION_COUNT)
        else {
            return responses.push((responder, WriteResponse::Aborted));
        };
        let protected_reads = request.reads.iter().map(ProtectedReads::new).collect();
        self.0.insert(id, Reservation { submission, protected_reads, responder: Some(responder) });
    }

    /// Removes the reservations that have expired at the cut `timestamp`, and confirms those without a pending write.
    pub fn expire_and_confirm(
        &mut self,
        timestamp: Timestamp,
        pending: &mut PendingIndex,
        tables: &impl TableReader,
        responses: &mut Vec<(Responder, WriteResponse)>,
    ) {
        self.0.retain(|_, Reservation { submission, responder, .. }| {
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

    /// Returns whether `request` may change the reads of a reservation that has priority over it.
    pub fn is_blocked(&self, request: &CommitRequest, tables: &impl TableReader) -> bool {
        let older = self.0.iter().take_while(|(id, _)| request.reservation.is_none_or(|own| **id < own));
        let mut reads = older
            .flat_map(|(_, reservation)| reservation.submission.request.reads.iter().zip(&reservation.protected_reads));
        reads.any(|(reads, protected)| {
            let mut writes = request.writes.iter().filter(|writes| writes.partition == reads.partition);
            writes.any(|writes| {
                reads.is_whole || protected.is_changed_by(writes, &Vec::from_iter(extract_keys(writes)), tables)
            })
        })
    }

    /// Returns those who still wait for a response.
    pub fn into_responders(self) -> impl Iterator<Item = Responder> {
        self.0.into_values().filter_map(|reservation| reservation.responder)
    }
}
