//! Peeks that are sent before their timestamp is known.
//!
//! A prefetch is only a cache. It answers a peek that equals one of its own, from one reply whose interval contains the
//! timestamp. The statement is planned and executed as without it, with the catalog and the own writes of that time.

use std::future::poll_fn;
use std::sync::Arc;
use std::task::{Poll, Waker};

use parking_lot::Mutex;
use tidemark_protocol::peek::{Outcome, Outcomes, Peek};
use tidemark_repr::{RowBatch, Timestamp};
use tidemark_timeline::Versions;
use tokio::time::Instant;

use super::mailbox::Recipient;
use super::requests::Request;

#[derive(Default)]
struct Reply {
    /// The reply with the longest interval so far. All start at the same time.
    versions: Option<Versions<RowBatch>>,
    /// The replicas that have yet to respond.
    open_count: usize,
    is_awaited: bool,
}

impl Reply {
    fn find_rows(&self, timestamp: Timestamp) -> Option<&RowBatch> {
        self.versions.as_ref()?.find_result(timestamp)
    }

    fn is_settled(&self, timestamp: Timestamp) -> bool {
        self.open_count == 0 || self.find_rows(timestamp).is_some()
    }
}

#[derive(Default)]
struct Contents {
    replies: Vec<Reply>,
    /// The timestamp of the statement that waits, and the number of replies that it waits for.
    timestamp: Timestamp,
    awaited_count: usize,
    is_disconnected: bool,
    waker: Option<Waker>,
}

impl Contents {
    fn is_ready(&self) -> bool {
        self.awaited_count == 0 || self.is_disconnected
    }

    fn await_replies(&mut self, timestamp: Timestamp, indexes: impl Iterator<Item = usize>) {
        self.replies.iter_mut().for_each(|reply| reply.is_awaited = false);
        for index in indexes {
            self.replies[index].is_awaited = !self.replies[index].is_settled(timestamp);
        }
        self.timestamp = timestamp;
        self.awaited_count = self.replies.iter().filter(|reply| reply.is_awaited).count();
    }

    fn record_outcome(&mut self, index: usize, outcome: Outcome) {
        let Some(reply) = self.replies.get_mut(index) else { return };
        reply.open_count = reply.open_count.saturating_sub(1);
        if let Outcome::Versions(versions) = outcome
            && reply.versions.as_ref().is_none_or(|known| known.get_upper() < versions.get_upper())
        {
            reply.versions = Some(versions);
        }
        if reply.is_awaited && reply.is_settled(self.timestamp) {
            reply.is_awaited = false;
            self.awaited_count -= 1;
        }
    }
}

pub(super) struct Replies(Mutex<Contents>);

impl Replies {
    /// Expects one outcome for each of `sent_indexes`.
    pub fn new(peek_count: usize, sent_indexes: impl Iterator<Item = u32>) -> Self {
        let mut replies: Vec<_> = std::iter::repeat_with(Reply::default).take(peek_count).collect();
        sent_indexes.for_each(|index| replies[index as usize].open_count += 1);
        Self(Mutex::new(Contents { replies, ..Contents::default() }))
    }

    fn update_contents(&self, change: impl FnOnce(&mut Contents)) {
        let mut contents = self.0.lock();
        change(&mut contents);
        let waker = if contents.is_ready() { contents.waker.take() } else { None };
        drop(contents);
        waker.into_iter().for_each(Waker::wake);
    }
}

impl Recipient for Replies {
    fn record_outcomes(&self, _: u64, outcomes: Outcomes, _: bool) {
        self.update_contents(|contents| {
            outcomes.into_iter().for_each(|(index, outcome)| contents.record_outcome(index as usize, outcome));
        });
    }

    fn record_disconnect(&self, _: u64) {
        self.update_contents(|contents| contents.is_disconnected = true);
    }
}

/// The peeks that a transaction is expected to make, with the replies so far.
pub struct Prefetch {
    pub(super) peeks: Arc<Vec<Peek>>,
    pub(super) replies: Arc<Replies>,
    pub(super) requests: Vec<Request>,
    /// No statement waits for a reply after this time.
    pub(super) deadline: Instant,
}

impl Prefetch {
    /// Fills the missing `answers` to `peeks` that a reply has at `timestamp`. It waits for replies that are on their way.
    pub async fn wait_for_answers(&self, timestamp: Timestamp, peeks: &[Peek], answers: &mut [Option<RowBatch>]) {
        let mut next_index = 0;
        // The peeks mostly come in the same order, so the search starts after the previous match.
        let mut find_index = |peek: &Peek| {
            let index =
                (next_index..self.peeks.len()).chain(0..next_index).find(|index| self.peeks[*index] == *peek)?;
            next_index = index + 1;
            Some(index)
        };
        let missing = peeks.iter().zip(answers).filter(|(_, answer)| answer.is_none());
        let matches: Vec<_> = missing.filter_map(|(peek, answer)| Some((find_index(peek)?, answer))).collect();
        self.replies.0.lock().await_replies(timestamp, matches.iter().map(|(index, _)| *index));
        let replies = poll_fn(|context| {
            let mut contents = self.replies.0.lock();
            contents.waker = (!contents.is_ready()).then(|| context.waker().clone());
            if contents.is_ready() { Poll::Ready(()) } else { Poll::Pending }
        });
        tokio::time::timeout_at(self.deadline, replies).await.ok();
        let contents = self.replies.0.lock();
        for (index, answer) in matches {
            *answer = contents.replies[index].find_rows(timestamp).cloned();
        }
    }
}

impl Drop for Prefetch {
    fn drop(&mut self) {
        for request in &self.requests {
            request.link.close_route(request.id);
        }
    }
}
