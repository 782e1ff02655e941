//! Where the responses to one call collect, so that the caller is woken once.

use std::sync::Arc;
use std::task::{Context, Poll, Waker};

use parking_lot::Mutex;
use tidemark_repr::memory::MemoryReservation;
use tidemark_repr::{RowBatch, SqlError, SqlResult};

use super::{Outcome, PeekRequest, PeekResponse};
use crate::host::Refusal;
use crate::link::{Link, Route};

/// Something that the caller must react to before it has all results.
pub(super) enum Event {
    Refused { request_id: u64, index: u32, refusal: Refusal },
    Running { index: u32 },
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
        let Some(result @ None) = self.results.get_mut(index as usize) else { return };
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
            Outcome::Running => self.events.push(Event::Running { index }),
        }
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
            contents.memory = MemoryReservation::default();
            Delivery::Finished(Ok(std::mem::take(&mut contents.results)
                .into_iter()
                .map(Option::unwrap_or_default)
                .collect()))
        } else if !contents.events.is_empty() {
            Delivery::Events(std::mem::take(&mut contents.events))
        } else {
            contents.waker = Some(context.waker().clone());
            return Poll::Pending;
        })
    }
}

/// One request in flight.
pub(super) struct PeekRoute {
    pub mailbox: Arc<Mailbox>,
    /// The peeks of the request that have no final outcome yet.
    pub open_count: usize,
}

impl Route for PeekRoute {
    type Request = PeekRequest;
    type Response = PeekResponse;

    fn dispatch_responses(link: &Link<Self>, responses: impl Iterator<Item = PeekResponse>) {
        for PeekResponse { id, outcomes } in responses {
            let final_count = outcomes.iter().filter(|(_, outcome)| !matches!(outcome, Outcome::Running)).count();
            let mailbox = link.routes.lock().as_mut().and_then(|routes| {
                let route = routes.get_mut(&id)?;
                route.open_count = route.open_count.saturating_sub(final_count);
                if route.open_count > 0 { Some(route.mailbox.clone()) } else { Some(routes.remove(&id)?.mailbox) }
            });
            if let Some(mailbox) = mailbox {
                mailbox.update(|contents| {
                    outcomes.into_iter().for_each(|(index, outcome)| contents.record_outcome(id, index, outcome));
                });
            }
        }
    }

    fn report_disconnect(self, request_id: u64) {
        self.mailbox.update(|contents| contents.events.push(Event::Disconnected { request_id }));
    }
}
