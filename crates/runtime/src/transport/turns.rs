//! Decides which class of bulk messages a connection takes next: a pure state machine.
//!
//! A connection has one buffer, so the messages of a stream keep their order when its class changes. The classes instead
//! differ in when they may enter that buffer.

use crate::pool::Priority;

/// A background message goes after this many of [`Priority::CatchUp`] have passed it, so it cannot starve.
const MAX_OVERTAKE_COUNT: usize = 7;

#[derive(Default)]
pub(super) struct Turns {
    /// By [`Priority`].
    pub waiter_counts: [usize; Priority::ALL.len()],
    overtake_count: usize,
}

impl Turns {
    /// Returns whether a waiter of `priority` sends the next message, and records that it does.
    pub fn try_take_turn(&mut self, priority: Priority) -> bool {
        let [has_catch_up, has_background] =
            [Priority::CatchUp, Priority::Background].map(|priority| self.waiter_counts[priority as usize] > 0);
        let is_background_next = has_background && (!has_catch_up || self.overtake_count >= MAX_OVERTAKE_COUNT);
        let has_turn = is_background_next == (priority == Priority::Background);
        if has_turn {
            self.overtake_count = if has_background && !is_background_next { self.overtake_count + 1 } else { 0 };
        }
        has_turn
    }
}
