//! When the reader of a consumer [sleeps](crate::stream::idle), and how it wakes.

use std::task::Waker;

use smallvec::SmallVec;
use tidemark_repr::Timestamp;

use super::{ConsumerState, Source};
use crate::stream::idle::{ConsumerRegistry, Membership};

/// A shorter sleep would cost more than the advances that it saves.
const MIN_SLEEP_MS: Timestamp = 200;

/// Returns `None` unless every one of `sources` is in an idle set.
fn list_memberships(sources: &[Source]) -> Option<SmallVec<[&Membership; 8]>> {
    sources.iter().map(|source| source.attempt.as_ref()?.membership.as_ref()).collect()
}

impl ConsumerState {
    /// Lets the reader sleep if it waits, and needs nothing until one of its sources leaves its idle set.
    pub(super) fn try_sleep(&mut self) {
        if self.shared_upper_id.is_none()
            && self.is_serving
            && self.resolver.is_final()
            && let Some(deadline) = self.waiting_reader.as_ref().map(|reader| reader.max_handled_upper)
            && deadline.saturating_sub(self.merger.get_delivered_upper()) >= MIN_SLEEP_MS
            && self.declined_advance.is_none()
            && self.merger.get_backlog_bytes() == 0
            && let Some(reader) = &self.idle_reader
            && let Some(memberships) = list_memberships(&self.sources).filter(|memberships| !memberships.is_empty())
        {
            let upper = self.merger.get_delivered_upper();
            self.shared_upper_id = self.registry.lock().start_sleep(self.id, &memberships, reader, upper..deadline);
        }
    }

    fn copy_frontiers(&mut self, registry: &ConsumerRegistry, shared_upper_id: u64) {
        for (index, membership) in list_memberships(&self.sources).into_iter().flatten().enumerate() {
            self.merger.raise_frontier(index, registry.get_set_upper(membership));
        }
        self.merger.skip_to(registry.get_shared_upper(shared_upper_id));
    }

    /// Brings the frontiers of a sleeping consumer up to date.
    pub(super) fn refresh_frontiers(&mut self) {
        if let Some(id) = self.shared_upper_id {
            self.copy_frontiers(&self.registry.clone().lock(), id);
        }
    }

    /// Ends the sleep, if there is one. It must precede every change of a source.
    #[inline]
    pub(super) fn end_sleep(&mut self) {
        let Some(id) = self.shared_upper_id.take() else { return };
        let registry = self.registry.clone();
        let mut registry = registry.lock();
        self.copy_frontiers(&registry, id);
        registry.end_sleep(self.id, &list_memberships(&self.sources).expect("all sources are idle"), id);
    }

    /// Ends the sleep. Returns the waker to wake once the consumer is unlocked.
    pub fn wake_reader(&mut self) -> Option<Waker> {
        self.end_sleep();
        self.notify_reader()
    }
}
