//! Where the replies to one prefetch collect, so that each statement that waits for some of them is woken once.

use std::task::{Context, Poll, Waker};

use parking_lot::Mutex;
use smallvec::SmallVec;
use tidemark_protocol::peek::{Outcome, Outcomes};
use tidemark_repr::{RowBatch, Timestamp};
use tidemark_timeline::Versions;

use super::mailbox::Recipient;

/// The most peeks of a prefetch, so that a set of them is one word. A dashboard has up to 30.
pub const MAX_PREFETCH_PEEK_COUNT: usize = u64::BITS as usize;

#[derive(Default)]
struct Reply {
    /// The reply with the longest interval so far. All start at the same time.
    versions: Option<Versions<RowBatch>>,
    /// The replicas that have yet to respond.
    open_count: usize,
}

impl Reply {
    fn find_rows(&self, timestamp: Timestamp) -> Option<&RowBatch> {
        self.versions.as_ref()?.find_result(timestamp)
    }

    fn record_outcome(&mut self, outcome: Outcome) {
        self.open_count = self.open_count.saturating_sub(1);
        if let Outcome::Versions(versions) = outcome
            && self.versions.as_ref().is_none_or(|known| known.get_upper() < versions.get_upper())
        {
            self.versions = Some(versions);
        }
    }
}

/// The replies that one statement needs.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) struct Interest {
    pub timestamp: Timestamp,
    /// Bit `i` stands for the peek with the index `i`.
    pub peek_bits: u64,
}

impl Interest {
    /// Returns whether each of its replies has the rows at its timestamp, or will not get them.
    fn is_settled(self, replies: &[Reply]) -> bool {
        let mut awaited = replies.iter().enumerate().filter(|(index, _)| self.peek_bits >> index & 1 == 1);
        awaited.all(|(_, reply)| reply.open_count == 0 || reply.find_rows(self.timestamp).is_some())
    }
}

#[derive(Default)]
struct Contents {
    replies: Vec<Reply>,
    is_disconnected: bool,
    waiters: SmallVec<[(Interest, Waker); 1]>,
}

pub(super) struct Replies(Mutex<Contents>);

impl Replies {
    /// Expects one outcome for each of `sent_indexes`.
    pub fn new(peek_count: usize, sent_indexes: impl Iterator<Item = u32>) -> Self {
        assert!(peek_count <= MAX_PREFETCH_PEEK_COUNT, "a prefetch has {peek_count} peeks");
        let mut replies: Vec<_> = std::iter::repeat_with(Reply::default).take(peek_count).collect();
        sent_indexes.for_each(|index| replies[index as usize].open_count += 1);
        Self(Mutex::new(Contents { replies, ..Contents::default() }))
    }

    /// Returns whether some peek still waits for its first reply.
    pub fn is_in_flight(&self) -> bool {
        let contents = self.0.lock();
        !contents.is_disconnected
            && contents.replies.iter().any(|reply| reply.open_count > 0 && reply.versions.is_none())
    }

    pub fn poll_settled(&self, interest: Interest, context: &Context<'_>) -> Poll<()> {
        let mut contents = self.0.lock();
        if contents.is_disconnected || interest.is_settled(&contents.replies) {
            return Poll::Ready(());
        }
        if !contents.waiters.iter().any(|(known, waker)| *known == interest && waker.will_wake(context.waker())) {
            contents.waiters.push((interest, context.waker().clone()));
        }
        Poll::Pending
    }

    /// Returns the answer to the peek `index` at `timestamp`, if a reply has it.
    pub fn find_rows(&self, index: usize, timestamp: Timestamp) -> Option<RowBatch> {
        self.0.lock().replies[index].find_rows(timestamp).cloned()
    }

    fn update_contents(&self, change: impl FnOnce(&mut Contents)) {
        let mut contents = self.0.lock();
        change(&mut contents);
        let waiters = std::mem::take(&mut contents.waiters).into_iter();
        let (ready, waiting) =
            waiters.partition(|(interest, _)| contents.is_disconnected || interest.is_settled(&contents.replies));
        contents.waiters = waiting;
        drop(contents);
        ready.into_iter().for_each(|(_, waker)| waker.wake());
    }
}

impl Recipient for Replies {
    fn record_outcomes(&self, _: u64, outcomes: Outcomes, _: bool) {
        self.update_contents(|contents| {
            for (index, outcome) in outcomes {
                if let Some(reply) = contents.replies.get_mut(index as usize) {
                    reply.record_outcome(outcome);
                }
            }
        });
    }

    fn record_disconnect(&self, _: u64) {
        self.update_contents(|contents| contents.is_disconnected = true);
    }
}
