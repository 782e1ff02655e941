//! Delivery of a connection's messages to the consumers that they name.
//!
//! One cut moves many streams of a connection, and no consumer has been in the processor's cache since
//! the previous cut. The messages of one read are therefore delivered together, and each level of
//! the consumers' state is prefetched for a group of streams before the next one is read.

use std::sync::Arc;
use std::task::Waker;

use parking_lot::Mutex;
use tidemark_protocol::replica::Refusal;
use tidemark_protocol::stream::{StreamRequest, StreamResponse};
use tidemark_repr::prefetch_value;
use tidemark_runtime::batch_writes;

use super::consumer::{Consumer, SourceEvent};
use super::idle::ConsumerRegistry;
use crate::link::{Link, Route};

/// The number of streams whose cache misses overlap.
const GROUP_LENGTH: usize = 32;

/// Leads the messages of one stream to its source in a consumer.
#[derive(Clone)]
pub(super) struct StreamRoute {
    pub consumer: Arc<Consumer>,
    pub index: usize,
}

/// Returns what `responses` mean for each stream, with the stream's id, in order.
fn list_events(responses: &[StreamResponse]) -> Vec<(u64, SourceEvent<'_>)> {
    let mut events = Vec::with_capacity(GROUP_LENGTH);
    for response in responses {
        match response {
            StreamResponse::SnapshotChunk { id, batch } => events.push((*id, SourceEvent::SnapshotChunk(batch))),
            StreamResponse::Advance { lower, upper, groups } => {
                for group in groups {
                    let event = SourceEvent::Advance { batches: &group.batches, lower: *lower, upper: *upper };
                    events.extend(group.ids.iter().map(|id| (*id, event)));
                }
            }
            &StreamResponse::JoinIdleSet { id, set_id, lower, upper } => {
                events.push((id, SourceEvent::JoinIdleSet { set_id, lower, upper }))
            }
            &StreamResponse::LeaveIdleSet { id, upper } => events.push((id, SourceEvent::LeaveIdleSet { upper })),
            StreamResponse::AdvanceIdleSet { .. } => {}
            StreamResponse::Refused { id, refusal } => events.push((*id, SourceEvent::Refused(refusal))),
            StreamResponse::Chunk { group, remaining_bytes } => {
                let event = SourceEvent::Chunk { batches: &group.batches, remaining_bytes: *remaining_bytes };
                events.extend(group.ids.iter().map(|id| (*id, event)));
            }
        }
    }
    events
}

impl StreamRoute {
    fn deliver_events(link: &Link<Self>, events: &[(u64, SourceEvent<'_>)]) {
        let mut deliveries = Vec::with_capacity(GROUP_LENGTH);
        let mut wakers = Vec::new();
        for events in events.chunks(GROUP_LENGTH) {
            // The link's lock is released before any consumer is locked, because consumers take it.
            if let Some(routes) = link.routes.lock().as_ref() {
                let routed = events.iter().filter_map(|(id, event)| Some((routes.get(id)?, *id, *event)));
                routed.clone().for_each(|(route, ..)| prefetch_value(&*route.consumer));
                deliveries.extend(routed.map(|(route, id, event)| (route.clone(), id, event)));
            }
            deliveries.iter().for_each(|(route, ..)| route.consumer.lock().prefetch_source(route.index));
            for (route, id, event) in deliveries.drain(..) {
                wakers.extend(route.consumer.lock().apply_event(route.index, id, event));
            }
        }
        // Woken one by one, a thread that runs the readers could go back to sleep between two of them.
        wakers.into_iter().for_each(Waker::wake);
    }

    /// Applies the advances of idle sets among `responses`, after all the others. That is safe, because a stream that has
    /// joined a set after an advance is already past it.
    fn advance_idle_sets(link: &Link<Self>, responses: &[StreamResponse]) {
        let (mut events, mut has_advanced) = (Vec::new(), false);
        for response in responses {
            let &StreamResponse::AdvanceIdleSet { set_id, upper } = response else { continue };
            // A closed link may have discarded a message that takes a stream out of the set.
            if link.routes.lock().is_none() {
                break;
            }
            has_advanced = true;
            let mut registry = link.context.lock();
            events.extend(registry.advance_set(set_id, upper).map(|id| (id, SourceEvent::AdvanceIdleSet { upper })));
        }
        if has_advanced {
            ConsumerRegistry::pass_deadlines(&link.context);
            Self::deliver_events(link, &events);
        }
    }
}

impl Route for StreamRoute {
    type Request = StreamRequest;
    type Response = StreamResponse;
    type Context = Arc<Mutex<ConsumerRegistry>>;

    fn dispatch_responses(link: &Link<Self>, responses: impl Iterator<Item = StreamResponse>) {
        let responses: Vec<_> = responses.collect();
        // Progress handlers send to the next views.
        batch_writes(|| {
            Self::deliver_events(link, &list_events(&responses));
            Self::advance_idle_sets(link, &responses);
        });
    }

    fn report_disconnect(self, id: u64) {
        self.consumer.lock().record_refusal(self.index, id, Refusal::Unavailable);
    }
}
