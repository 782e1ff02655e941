//! Gives a transaction that keeps conflicting a turn, by reserving what its last attempt has read.
//!
//! A reservation only delays other writes. Validation does not depend on it, so a wrong guess costs no correctness.

use std::collections::BTreeSet;
use std::time::Duration;

use tidemark_client::ReadReservation;
use tidemark_protocol::write::PartitionReads;
use tidemark_repr::{CollectionId, SqlResult, SqlState, Timestamp};
use tokio::time::Instant;

use super::Session;
use crate::statement::Compiled;

/// A transaction that has conflicted for this long gets priority over later ones.
const RESERVATION_DELAY: Duration = Duration::from_millis(500);
/// A reservation lasts this long, plus twice the execution time of the last attempt. It ends earlier with its attempt.
const MIN_RESERVATION_LIFETIME: Duration = Duration::from_secs(1);
/// A transaction that needs more reserves nothing, because the delayed writes would come near their timeout.
pub(super) const MAX_RESERVATION_LIFETIME: Duration = Duration::from_secs(8);
/// The least time between two reservations of a transaction. It covers the next cut, which admits the writes that have
/// waited, and the retry of those that span logs.
const MIN_RESERVATION_GAP: Duration = Duration::from_millis(250);
/// Statements with so few keys take equally long, so each wins often enough without a reservation.
const MAX_UNRESERVED_KEY_COUNT: usize = 16;
/// A transaction that starts later than this after a conflict is no retry. It is above the usual backoff of clients.
const MAX_CLIENT_BACKOFF: Duration = Duration::from_secs(30);

/// The attempts of one transaction.
pub(super) struct Contention {
    start: Instant,
    attempt_start: Instant,
    reservation: Option<ReadReservation>,
    /// What the next attempt may reserve, and for how long.
    next_reads: Option<(Vec<PartitionReads>, Duration)>,
    /// The start of the current attempt's reservation.
    reserved_at: Option<Instant>,
    next_reservation_at: Instant,
}

impl Contention {
    /// Starts the first attempt.
    pub fn new() -> Self {
        let start = Instant::now();
        Self {
            start,
            attempt_start: start,
            reservation: None,
            next_reads: None,
            reserved_at: None,
            next_reservation_at: start,
        }
    }

    /// Returns whether the transaction has conflicted for [`RESERVATION_DELAY`].
    pub fn is_starving(&self) -> bool {
        self.reservation.is_some()
    }

    /// Returns the time since the start of the latest attempt.
    pub fn measure_attempt(&self) -> Duration {
        self.attempt_start.elapsed()
    }

    /// Ends a failed attempt that has read at `read_timestamp`.
    pub fn record_conflict(&mut self, read_timestamp: Timestamp) {
        match &mut self.reservation {
            Some(reservation) => reservation.release_reads(),
            None if self.start.elapsed() >= RESERVATION_DELAY => {
                self.reservation = Some(ReadReservation::new(read_timestamp))
            }
            None => {}
        }
        if let Some(reserved_at) = self.reserved_at.take() {
            // A transaction that fails despite its reservations leaves other writers at least half of the time.
            self.next_reservation_at = Instant::now() + reserved_at.elapsed().max(MIN_RESERVATION_GAP);
        }
    }
}

/// A transaction of several statements that has conflicted, and that only its client can retry.
pub(super) struct ConflictedBlock {
    contention: Contention,
    /// The relations of the first statement that names any. They identify a retry, and are known from the first one onwards.
    first_relations: Option<BTreeSet<CollectionId>>,
    failed_at: Instant,
}

impl Session {
    /// Gives the buffered attempt the priority of `contention`, and records there what to reserve if it conflicts.
    pub(super) fn attach_reservation(&mut self, contention: &mut Contention) {
        let (Some(reservation), Some(work), Some(snapshot)) =
            (&contention.reservation, self.transaction.work.as_deref_mut(), &self.transaction.snapshot)
        else {
            return;
        };
        work.set_reservation(reservation.get_id());
        let reads = work.list_reads(&snapshot.catalog);
        let is_large = reads.iter().any(|reads| reads.is_whole || !reads.filters.is_empty())
            || reads.iter().map(|reads| reads.keys.len()).sum::<usize>() > MAX_UNRESERVED_KEY_COUNT;
        let lifetime = MIN_RESERVATION_LIFETIME + 2 * contention.measure_attempt();
        contention.next_reads = (is_large && lifetime <= MAX_RESERVATION_LIFETIME).then_some((reads, lifetime));
    }

    /// Reserves reads if `contention` may. The next snapshot then includes all earlier writes to them, and `min_timestamp`.
    pub(super) async fn start_retry(
        &mut self,
        contention: &mut Contention,
        mut min_timestamp: Timestamp,
    ) -> SqlResult<()> {
        let now = Instant::now();
        let next_reads = contention.next_reads.take().filter(|_| contention.next_reservation_at <= now);
        if let Some((reservation, (reads, lifetime))) = contention.reservation.as_mut().zip(next_reads) {
            contention.reserved_at = Some(now);
            let reserving = Box::pin(reservation.reserve_reads(&self.frontend.writes, reads, lifetime));
            min_timestamp = min_timestamp.max(self.connection.wait_for(reserving).await?);
        }
        self.wait_until_published(min_timestamp).await?;
        self.timeline.raise_floor(min_timestamp);
        contention.attempt_start = Instant::now();
        Ok(())
    }

    /// Discards the transaction's only statement so far and reserves what it has read, unless that is too little or took too
    /// long. Returns whether the statement must run again. It is for statements whose clients never retry a conflict.
    pub(super) async fn restart_with_reservation(&mut self, contention: &mut Contention) -> SqlResult<bool> {
        let Some(snapshot) = self.transaction.snapshot.as_ref().filter(|_| self.transaction.retried_block.is_none())
        else {
            return Ok(false);
        };
        contention.reservation = Some(ReadReservation::new(snapshot.timestamp));
        self.attach_reservation(contention);
        if contention.next_reads.is_none() {
            return Ok(false);
        }
        (self.transaction.snapshot, self.transaction.pending_ddl) = (None, None);
        self.restart_work()?;
        self.start_retry(contention, 0).await?;
        let contention = std::mem::replace(contention, Contention::new());
        self.transaction.retried_block =
            Some(Box::new(ConflictedBlock { contention, first_relations: None, failed_at: Instant::now() }));
        Ok(true)
    }

    /// Treats the transaction as a retry of the session's conflicted block, if its statement `compiled` suggests that.
    pub(super) async fn resume_conflicted_block(&mut self, compiled: &Compiled) -> SqlResult<()> {
        let Some(mut block) = self.conflicted_block.take_if(|_| !compiled.dependencies.is_empty()) else {
            return Ok(());
        };
        let first_relations = block.first_relations.get_or_insert_with(|| compiled.dependencies.clone());
        if *first_relations == compiled.dependencies
            && block.failed_at.elapsed() <= MAX_CLIENT_BACKOFF
            && self.transaction.snapshot.is_none()
        {
            self.start_retry(&mut block.contention, 0).await?;
            self.transaction.retried_block = Some(block);
        }
        Ok(())
    }

    /// Commits a transaction of several statements, and remembers a conflict for the client's retry.
    pub(super) async fn commit_block(&mut self) -> SqlResult<()> {
        let mut block = self.transaction.retried_block.take();
        if let Some(block) = &mut block {
            self.attach_reservation(&mut block.contention);
        }
        let read_timestamp = self.transaction.snapshot.as_ref().map_or(0, |snapshot| snapshot.timestamp);
        let result = self.commit_changes().await;
        if result.as_ref().is_err_and(|error| error.state == SqlState::SERIALIZATION_FAILURE) {
            let (mut contention, first_relations) =
                block.map_or_else(|| (Contention::new(), None), |block| (block.contention, block.first_relations));
            contention.record_conflict(read_timestamp);
            self.conflicted_block =
                Some(Box::new(ConflictedBlock { contention, first_relations, failed_at: Instant::now() }));
        }
        result
    }
}
