//! The worker's side of [idle sets](tidemark_protocol::stream#idle-streams).
//!
//! **Invariant:** the frontier of a member is the upper of its set. Each message about a set is sent under the lock of that
//! upper, so the client sees joins, leaves and advances in the order in which they happened.

use std::collections::BTreeMap;
use std::sync::{Arc, Weak};

use parking_lot::Mutex;
use tidemark_protocol::stream::StreamResponse;
use tidemark_repr::Timestamp;
use tidemark_runtime::Sender;

use super::cursor::{Progress, StreamCursor};

/// Some streams of one connection. Their cursors own it.
pub(super) struct IdleSet {
    id: u64,
    sender: Arc<Sender<StreamResponse>>,
    upper: Mutex<Timestamp>,
}

/// The sets that follow one upper, by connection.
#[derive(Default)]
pub(crate) struct IdleSets(BTreeMap<usize, Weak<IdleSet>>);

impl IdleSets {
    /// Moves `cursor` to the set of its connection. `upper` must be that of the last [`Self::advance_upper`], and the stream
    /// must have no update between its frontier and `upper`.
    pub fn add_stream(&mut self, cursor: &mut StreamCursor, upper: Timestamp) {
        cursor.leave_idle_set();
        let entry = self.0.entry(cursor.connection_key).or_default();
        let set = entry.upgrade().unwrap_or_else(|| {
            Arc::new(IdleSet { id: rand::random(), sender: cursor.stream.sender.clone(), upper: Mutex::new(upper) })
        });
        *entry = Arc::downgrade(&set);
        let (set_upper, lower) = (set.upper.lock(), cursor.get_frontier());
        assert!(lower <= upper && upper == *set_upper, "a stream at {lower} joins a set at {set_upper}, not {upper}");
        set.sender.send(&StreamResponse::JoinIdleSet { id: cursor.id, set_id: set.id, lower, upper }).ok();
        drop(set_upper);
        cursor.idle_set = Some(set);
    }

    /// Moves all members to `upper`. Those with an update below it must have left.
    pub fn advance_upper(&mut self, upper: Timestamp) {
        self.0.retain(|_, set| {
            let Some(set) = set.upgrade() else { return false };
            let mut set_upper = set.upper.lock();
            *set_upper = upper;
            set.sender.send(&StreamResponse::AdvanceIdleSet { set_id: set.id, upper }).ok();
            true
        });
    }
}

impl StreamCursor {
    /// Takes the stream out of its idle set, if it is in one, and updates its frontier.
    pub fn leave_idle_set(&mut self) {
        let Some(set) = self.idle_set.take() else { return };
        let upper = set.upper.lock();
        self.progress = Progress::new(*upper);
        set.sender.send(&StreamResponse::LeaveIdleSet { id: self.id, upper: *upper }).ok();
    }
}
