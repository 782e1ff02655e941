//! The frontend's side of a reservation, which delays conflicting writes while a statement runs again.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use tidemark_catalog::CatalogDependencies;
use tidemark_protocol::write::{
    CommitRequest, PartitionReads, ReservationId, Submission, SubmissionKind, WriteResponse,
};
use tidemark_repr::{LogId, Timestamp};
use tidemark_runtime::timing::CALL_TIMEOUT;
use tidemark_timeline::TransactionId;
use tokio::time::Instant;

use super::client::{WriteClient, split_request};
use super::route::{Delivery, LogRoute};

/// The reservations of one statement. Dropping it releases them in the background.
pub struct ReadReservation {
    id: ReservationId,
    routes: BTreeMap<LogId, Arc<LogRoute>>,
}

impl ReadReservation {
    /// Creates one that reserves nothing yet. An earlier `created_at` has priority.
    pub fn new(created_at: Timestamp) -> Self {
        Self { id: ReservationId { created_at, nonce: rand::random() }, routes: BTreeMap::new() }
    }

    /// Returns the value for [`CommitRequest::reservation`].
    pub fn get_id(&self) -> ReservationId {
        self.id
    }

    fn build_submission(&self, reads: Vec<PartitionReads>, deadline: Timestamp) -> Submission {
        let request = Arc::new(CommitRequest { reservation: Some(self.id), reads, ..CommitRequest::default() });
        Submission { id: TransactionId { deadline, nonce: 0 }, kind: SubmissionKind::Reserve, request }
    }

    /// Asks the logs to reserve `reads` for `lifetime`, which they may decline. Returns a timestamp that includes the
    /// earlier writes in the logs that have agreed.
    pub async fn reserve_reads(
        &mut self,
        client: &WriteClient,
        reads: Vec<PartitionReads>,
        lifetime: Duration,
    ) -> Timestamp {
        let control = &client.workers.control;
        let (deadline, expiry) =
            (control.get_published().timestamp + lifetime.as_millis() as u64, Instant::now() + lifetime);
        let request = CommitRequest { reads, ..CommitRequest::default() };
        // The next attempt reports a dropped table.
        let parts = split_request(request, &CatalogDependencies::default(), &control.get_metadata().catalog)
            .unwrap_or_default();
        self.routes.extend(parts.keys().map(|&log| (log, client.ensure_route(log))));
        let deliveries = parts.into_iter().map(|(log, part)| {
            let (route, submission) = (self.routes[&log].clone(), self.build_submission(part.reads, deadline));
            async move { route.deliver_submission(&submission, expiry).await }
        });
        let timestamps = join_all(deliveries).await.into_iter().filter_map(|delivery| match delivery {
            Delivery::Answered(WriteResponse::Reserved(timestamp)) => Some(timestamp),
            _ => None,
        });
        timestamps.max().unwrap_or(0)
    }

    /// Releases what is reserved, in the background. A later reservation has the same priority.
    pub fn release_reads(&mut self) {
        for route in std::mem::take(&mut self.routes).into_values() {
            let (submission, expiry) = (self.build_submission(Vec::new(), 0), Instant::now() + CALL_TIMEOUT);
            tidemark_runtime::spawn(async move { route.deliver_submission(&submission, expiry).await });
        }
    }
}

impl Drop for ReadReservation {
    fn drop(&mut self) {
        self.release_reads();
    }
}
