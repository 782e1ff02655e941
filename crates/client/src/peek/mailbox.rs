//! Where the responses to one call collect, so that the caller is woken once.

use std::sync::Arc;
use std::task::{Context, Poll, Waker};

use parking_lot::Mutex;
use tidemark_protocol::peek::{Outcome, Outcomes, PeekRequest, PeekResponse};
use tidemark_protocol::replica::Refusal;
use tidemark_repr::memory::MemoryReservation;
use tidemark_repr::{RowBatch, SqlError, SqlResult};

use crate::link::{Link, Route};

/// Something that the caller must react to before it has all results.
pub(super) enum Event {
    Refused { request_id: u64, index: u32, refusal: Refusal },
    Running { request_id: u64, index: u32 },
    Disconnected { request_id: u64 },
}

pub(super) enum Delivery {
    Finished(SqlResult<Vec<RowBatch>>),
    Events(Vec<Event>),
}

#[derive(Default)]
struct Contents {
    results: Vec<Option<RowBatch>>,
    missing_count: usize,
    is_delivered: bool,
    result_bytes: usize,
    memory: MemoryReservation,
    error: Option<SqlError>,
    events: Vec<Event>,
    waker: Option<Waker>,
}

impl Contents {
    fn is_ready(&self) -> bool {
        self.missing_count == 0 || self.error.is_some() || !self.events.is_empty()
    }

    fn record_outcome(&mut self, request_id: u64, index: u32, outcome: Outcome) {
        let result = match self.results.get_mut(index as usize) {
            Some(result @ None) => result,
            // Another replica has answered this peek.
            Some(Some(_)) => return,
            None => {
                let message = format!("a worker answered peek {index} of a call with {} peeks", self.results.len());
                self.error = Some(SqlError::internal(message));
                return;
            }
        };
        match outcome {
            Outcome::Rows(rows) => {
                self.result_bytes += rows.get_byte_size();
                if let Err(error) = self.memory.grow_to(self.result_bytes) {
                    self.error = Some(error);
                    return;
                }
                *result = Some(rows);
                self.missing_count -= 1;
            }
            Outcome::Failed(error) => self.error = Some(error),
            Outcome::Refused(refusal) => self.events.push(Event::Refused { request_id, index, refusal }),
            Outcome::Versions(_) => self.error = Some(SqlError::internal("a worker answered a peek like a prefetch")),
            Outcome::Running => self.events.push(Event::Running { request_id, index }),
        }
    }

    /// Removes the result of every peek. It fails if one is missing, or if they were taken before.
    fn take_results(&mut self) -> SqlResult<Vec<RowBatch>> {
        if self.is_delivered {
            return Err(SqlError::internal("the results of a peek call were requested twice"));
        }
        self.is_delivered = true;
        self.memory = MemoryReservation::default();
        let results: Option<Vec<RowBatch>> = std::mem::take(&mut self.results).into_iter().collect();
        results.ok_or_else(|| SqlError::internal("a peek call finished without the result of one of its peeks"))
    }
}

pub(super) struct Mailbox(Mutex<Contents>);

impl Mailbox {
    pub fn new(peek_count: usize) -> Self {
        Self(Mutex::new(Contents { results: vec![None; peek_count], missing_count: peek_count, ..Contents::default() }))
    }

    fn update(&self, change: impl FnOnce(&mut Contents)) {
        let mut contents = self.0.lock();
        change(&mut contents);
        let waker = if contents.is_ready() { contents.waker.take() } else { None };
        drop(contents);
        if let Some(waker) = waker {
            waker.wake();
        }
    }

    pub fn list_missing_indexes(&self) -> Vec<u32> {
        let contents = self.0.lock();
        (0..).zip(&contents.results).filter_map(|(index, result)| result.is_none().then_some(index)).collect()
    }

    pub fn poll_delivery(&self, context: &mut Context<'_>) -> Poll<Delivery> {
        let mut contents = self.0.lock();
        Poll::Ready(if let Some(error) = &contents.error {
            Delivery::Finished(Err(error.clone()))
        } else if contents.missing_count == 0 {
            Delivery::Finished(contents.take_results())
        } else if !contents.events.is_empty() {
            Delivery::Events(std::mem::take(&mut contents.events))
        } else {
            contents.waker = Some(context.waker().clone());
            return Poll::Pending;
        })
    }
}

/// What receives the responses to the requests of one call.
pub(super) trait Recipient: Send + Sync {
    fn record_outcomes(&self, request_id: u64, outcomes: Outcomes, is_primary: bool);

    /// Records that a primary request will get no further outcome.
    fn record_disconnect(&self, request_id: u64);
}

impl Recipient for Mailbox {
    fn record_outcomes(&self, request_id: u64, outcomes: Outcomes, is_primary: bool) {
        let outcomes = outcomes.into_iter().filter(|(_, outcome)| is_primary || matches!(outcome, Outcome::Rows(_)));
        self.update(|contents| {
            outcomes.for_each(|(index, outcome)| contents.record_outcome(request_id, index, outcome))
        });
    }

    fn record_disconnect(&self, request_id: u64) {
        self.update(|contents| contents.events.push(Event::Disconnected { request_id }));
    }
}

/// One request in flight.
#[derive(Clone)]
pub(super) struct PeekRoute {
    pub recipient: Arc<dyn Recipient>,
    /// False for the copy of a request that goes to the other lane. Only its answers count.
    pub is_primary: bool,
    /// The peeks of the request that have no final outcome yet.
    pub open_count: usize,
}

impl Route for PeekRoute {
    type Request = PeekRequest;
    type Response = PeekResponse;
    type Context = ();

    fn dispatch_responses(link: &Link<Self>, responses: impl Iterator<Item = PeekResponse>) {
        for PeekResponse { id, outcomes } in responses {
            let final_count = outcomes.iter().filter(|(_, outcome)| !matches!(outcome, Outcome::Running)).count();
            let route = link.routes.lock().as_mut().and_then(|routes| {
                let route = routes.get_mut(&id)?;
                route.open_count = route.open_count.saturating_sub(final_count);
                if route.open_count > 0 { Some(route.clone()) } else { routes.remove(&id) }
            });
            if let Some(route) = route {
                route.recipient.record_outcomes(id, outcomes, route.is_primary);
            }
        }
    }

    fn report_disconnect(self, request_id: u64) {
        if self.is_primary {
            self.recipient.record_disconnect(request_id);
        }
    }
}

#[cfg(test)]
mod tests {
    use tidemark_repr::SqlState;

    use super::*;

    fn answer_peek(mailbox: &Mailbox, index: u32) {
        mailbox.update(|contents| contents.record_outcome(0, index, Outcome::Rows(RowBatch::default())));
    }

    fn poll_result_count(mailbox: &Mailbox) -> Option<Result<usize, SqlState>> {
        match mailbox.poll_delivery(&mut Context::from_waker(Waker::noop())) {
            Poll::Ready(Delivery::Finished(result)) => {
                Some(result.map(|batches| batches.len()).map_err(|error| error.state))
            }
            _ => None,
        }
    }

    #[test]
    fn delivers_once_after_every_peek_has_a_result() {
        let mailbox = Mailbox::new(2);
        answer_peek(&mailbox, 0);
        answer_peek(&mailbox, 0);
        assert_eq!(poll_result_count(&mailbox), None);
        answer_peek(&mailbox, 1);
        assert_eq!(poll_result_count(&mailbox), Some(Ok(2)));
        assert_eq!(poll_result_count(&mailbox), Some(Err(SqlState::INTERNAL_ERROR)));
    }

    #[test]
    fn an_answer_to_an_unknown_peek_fails_the_call() {
        let mailbox = Mailbox::new(1);
        answer_peek(&mailbox, 1);
        assert_eq!(poll_result_count(&mailbox), Some(Err(SqlState::INTERNAL_ERROR)));
    }
}
