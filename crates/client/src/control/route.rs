//! Whether a node reaches the coordinator leader directly or on a **detour** through another coordinator. No I/O.
//!
//! The node pings the leader that it knows, and the coordinator of its detour. Only a leader answers, or a coordinator whose
//! own direct route works. So one rule covers a link that fails in either direction and the election of an unreachable
//! leader, and a detour has exactly one further hop. A wrong route loses only messages that are repeated anyway.

use std::time::Duration;

use tidemark_repr::NodeId;

pub(super) const PING_INTERVAL: Duration = Duration::from_millis(250);
/// A route has failed after this many pings without an answer, which outlasts most elections and leaves half of the node
/// timeout for the detour. Counting pings instead of time keeps a pause of this process from failing a route.
const MAX_UNANSWERED_PINGS: u32 = 3;

#[derive(Clone, Copy)]
struct Detour {
    coordinator: NodeId,
    has_answered: bool,
    unanswered_count: u32,
}

/// The state of the direct route, and of the detour while that has failed.
#[derive(Default)]
pub(super) struct Route {
    unanswered_count: u32,
    detour: Option<Detour>,
}

impl Route {
    /// Returns whether the leader answers.
    pub(super) fn is_direct(&self) -> bool {
        self.unanswered_count <= MAX_UNANSWERED_PINGS
    }

    /// Returns the coordinator to which a detour should be connected.
    pub(super) fn get_attempted_detour(&self) -> Option<NodeId> {
        self.detour.map(|detour| detour.coordinator)
    }

    /// Returns the coordinator that carries reports and requests.
    pub(super) fn get_working_detour(&self) -> Option<NodeId> {
        self.detour.filter(|detour| detour.has_answered).map(|detour| detour.coordinator)
    }

    /// Counts a ping on both routes. If neither works, it attempts the next of `followers`, or first that at `start_index`.
    pub(super) fn record_ping(&mut self, followers: &[NodeId], start_index: usize) {
        self.unanswered_count = self.unanswered_count.saturating_add(1);
        if self.is_direct() || followers.is_empty() {
            return;
        }
        match &mut self.detour {
            Some(detour) if detour.unanswered_count < MAX_UNANSWERED_PINGS => detour.unanswered_count += 1,
            failed => {
                let position = failed.and_then(|detour| followers.iter().position(|node| *node == detour.coordinator));
                let coordinator = followers[position.map_or(start_index, |index| index + 1) % followers.len()];
                *failed = Some(Detour { coordinator, has_answered: false, unanswered_count: 0 });
            }
        }
    }

    pub(super) fn record_direct_answer(&mut self) {
        *self = Self::default();
    }

    pub(super) fn record_detour_answer(&mut self, coordinator: NodeId) {
        if self.get_attempted_detour() == Some(coordinator) {
            self.detour = Some(Detour { coordinator, has_answered: true, unanswered_count: 0 });
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn detours_rotate_until_one_answers_and_end_when_the_leader_does() {
        let followers @ [first, second] = [NodeId(0), NodeId(2)];
        let mut route = Route::default();
        let send_pings = |route: &mut Route, count: u32| {
            (0..count).for_each(|_| route.record_ping(&followers, 1));
            (route.get_attempted_detour(), route.get_working_detour())
        };
        assert_eq!(send_pings(&mut route, 3), (None, None));
        assert_eq!(send_pings(&mut route, 1), (Some(second), None));
        assert_eq!(send_pings(&mut route, 4), (Some(first), None));
        route.record_detour_answer(second);
        assert_eq!(route.get_working_detour(), None);
        for _ in 0..3 {
            route.record_detour_answer(first);
            assert_eq!(send_pings(&mut route, 3), (Some(first), Some(first)));
        }
        route.record_direct_answer();
        assert_eq!(send_pings(&mut route, 3), (None, None));
    }
}
