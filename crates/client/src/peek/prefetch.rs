//! Peeks that are sent before their timestamp is known.
//!
//! A prefetch is only a cache. It answers a peek that equals one of its own, from one reply whose interval contains the
//! timestamp. The statement is planned and executed as without it, with the catalog and the own writes of that time.
//!
//! A reply is therefore valid for any transaction. The lookups of a hot key share the requests that are in flight, so
//! the load of its workers depends on the number of frontends and on the round trip, but not on the rate of reads.

use std::collections::VecDeque;
use std::future::poll_fn;
use std::ops::Range;
use std::sync::{Arc, Weak};

use parking_lot::Mutex;
use smallvec::SmallVec;
use tidemark_catalog::Catalog;
use tidemark_protocol::peek::{Peek, ReadMode};
use tidemark_repr::{RowBatch, Timestamp, hash_key};
use tokio::time::Instant;

use super::copies::count_spanning_peeks;
use super::replies::{Interest, MAX_PREFETCH_PEEK_COUNT, Replies};
use super::requests::{Assignment, ClientState, Request, assign_copies, assign_peek};
use super::splitting::{SplitPeeks, find_only_partition};
use crate::cluster::Routing;

/// A lookup that is in flight this often is not sent again. An earlier request is more likely to end before the
/// timestamp, so a lookup that meets a single one by chance still sends its own.
const MAX_IN_FLIGHT_COUNT: usize = 2;
/// Keys that share one of these slots only cost each other comparisons.
const SLOT_COUNT: usize = 256;
/// The calls that a slot remembers. With 20 lookups each, they cover several hundred views.
const MAX_SLOT_CALL_COUNT: usize = 32;

/// Returns whether two peeks have the same rows. Their memory limits can differ, and the caller applies its own to an answer.
fn is_same_read(peek: &Peek, other: &Peek) -> bool {
    let Peek { partition, unchanged_since, selection, plan, max_bytes: _, max_state_bytes: _ } = peek;
    (partition, unchanged_since, selection, plan)
        == (&other.partition, &other.unchanged_since, &other.selection, &other.plan)
}

/// The requests that one transaction has sent.
struct Call {
    peeks: Arc<Vec<Peek>>,
    /// For each peek, the number of partitions that it answers for. It exceeds 1 only in a serving copy.
    spans: Vec<usize>,
    /// The catalog for which it was routed. A serving copy lacks the columns that a later one adds.
    catalog_version: u64,
    replies: Arc<Replies>,
    requests: Vec<Request>,
    /// No statement waits for a reply after this time.
    deadline: Instant,
}

impl Call {
    /// Returns the index of `peek`. The peeks mostly come in the same order, so the search starts at `start`.
    fn find_index(&self, peek: &Peek, start: usize) -> Option<usize> {
        (start..self.peeks.len()).chain(0..start).find(|index| is_same_read(&self.peeks[*index], peek))
    }

    /// Pairs the index of each of its peeks with the positions in `peeks` that it answers and that lack an answer.
    fn match_peeks(
        &self,
        catalog: &Catalog,
        peeks: &[Peek],
        answers: &[Option<RowBatch>],
    ) -> Vec<(usize, Range<usize>)> {
        let (mut matches, mut next_index) = (Vec::with_capacity(self.peeks.len().min(peeks.len())), 0);
        for position in (0..peeks.len()).filter(|position| answers[*position].is_none()) {
            // The reply of a copy has the rows of all positions that it spans, which a repeated peek must not add again.
            if matches.last().is_some_and(|(_, covered): &(_, Range<usize>)| covered.contains(&position)) {
                continue;
            }
            let Some(index) = self.find_index(&peeks[position], next_index) else { continue };
            let span = self.spans[index];
            let is_spanned = || {
                count_spanning_peeks(catalog, &peeks[position..]) == Some(span)
                    && answers[position..position + span].iter().all(Option::is_none)
            };
            if span == 1 || is_spanned() {
                matches.push((index, position..position + span));
            }
            next_index = index + 1;
        }
        matches
    }
}

impl Drop for Call {
    fn drop(&mut self) {
        for request in &self.requests {
            request.link.close_route(request.id);
        }
    }
}

/// The latest calls whose first keys have similar hashes, newest first.
#[derive(Default)]
struct Slot(Mutex<VecDeque<Weak<Call>>>);

impl Slot {
    fn list_in_flight(&self, catalog_version: u64, now: Instant) -> Vec<Arc<Call>> {
        let mut calls = Vec::new();
        self.0.lock().retain(|call| {
            let call = call.upgrade().filter(|call| call.deadline > now && call.replies.is_in_flight());
            let is_in_flight = call.is_some();
            calls.extend(call.filter(|call| call.catalog_version == catalog_version));
            is_in_flight
        });
        calls
    }

    fn add_call(&self, call: &Arc<Call>) {
        let mut calls = self.0.lock();
        calls.push_front(Arc::downgrade(call));
        calls.truncate(MAX_SLOT_CALL_COUNT);
    }
}

/// The prefetches of one client that may be in flight.
pub(super) struct RecentCalls(Vec<Slot>);

impl Default for RecentCalls {
    fn default() -> Self {
        Self(std::iter::repeat_with(Slot::default).take(SLOT_COUNT).collect())
    }
}

impl RecentCalls {
    fn get_slot(&self, peeks: &[Peek]) -> &Slot {
        let hash = peeks.iter().find_map(|peek| Some(hash_key(peek.find_lookup()?.1.first()?)));
        &self.0[usize::from(hash.unwrap_or(0)) % SLOT_COUNT]
    }
}

/// A call that is being assembled, and the calls of others that spare it some peeks.
#[derive(Default)]
struct CallPlan {
    /// The position among the transaction's peeks of each one to send.
    positions: Vec<usize>,
    spans: Vec<usize>,
    assignments: Vec<Assignment>,
    shared_calls: SmallVec<[Arc<Call>; 1]>,
}

impl CallPlan {
    /// Relies on the newest of `in_flight` that has `peek`, if enough of them do. Returns the number of peeks that it answers.
    fn share_peek(&mut self, peek: &Peek, in_flight: &[Arc<Call>]) -> Option<usize> {
        let mut calls = in_flight.iter().filter_map(|call| Some((call, call.find_index(peek, 0)?)));
        let (newest, index) = calls.next()?;
        calls.nth(MAX_IN_FLIGHT_COUNT - 2)?;
        if !self.shared_calls.iter().any(|call| Arc::ptr_eq(call, newest)) {
            self.shared_calls.push(newest.clone());
        }
        Some(newest.spans[index])
    }

    /// Assigns the peek at `position` to serving copies, or else to replicas. Returns the number of peeks that it answers.
    fn add_peek(
        &mut self,
        client: &ClientState,
        routing: &Routing,
        lower: Timestamp,
        peeks: &[Peek],
        position: usize,
    ) -> usize {
        let (peek, index) = (&peeks[position], self.positions.len() as u32);
        let copies = client.find_reachable_copies(routing, peek);
        // A copy has the rows of all partitions of a view, so it cannot answer one part of a lookup.
        let first_copy = copies.first().filter(|_| peek.partition == peek.partition.get_logical_id());
        let span = first_copy.and_then(|_| count_spanning_peeks(&routing.metadata.catalog, &peeks[position..]));
        if span.is_some() {
            assign_copies(&mut self.assignments, &copies, index);
        } else if let Some(partition) = find_only_partition(&routing.metadata, lower, peek) {
            for target in client.choose_replicas(routing, (peek, partition), lower) {
                let assignment = assign_peek(&mut self.assignments, target, index);
                if partition != peek.partition {
                    assignment.redirect_last(partition, |index| peeks[self.positions[index as usize]].partition);
                }
            }
        }
        self.positions.push(position);
        self.spans.push(span.unwrap_or(1));
        span.unwrap_or(1)
    }
}

/// A lookup that needs several partitions of a view, with its parts.
type SplitLookup = Arc<(SplitPeeks, Vec<Peek>)>;

impl ClientState {
    /// Replaces each of `peeks` that neither one partition nor a serving copy can answer with its parts.
    fn split_lookups(&self, routing: &Routing, lower: Timestamp, peeks: &mut Vec<Peek>) -> Vec<SplitLookup> {
        let needs_split = |peek: &mut Peek| {
            find_only_partition(&routing.metadata, lower, peek).is_none()
                && self.find_reachable_copies(routing, peek).is_empty()
        };
        let split_lookup = |peek| SplitPeeks::split_call(&routing.metadata, lower, &Arc::new(vec![peek]));
        let lookups: Vec<_> = peeks.extract_if(.., needs_split).filter_map(split_lookup).map(Arc::new).collect();
        peeks.extend(lookups.iter().flat_map(|lookup| &lookup.1).cloned());
        lookups
    }

    /// See [`PeekClient::prefetch_peeks`](super::PeekClient::prefetch_peeks).
    pub(super) fn send_prefetch(&self, lower: Timestamp, mut peeks: Vec<Peek>) -> Option<Prefetch> {
        let (routing, now) = (self.cluster.load_routing(), Instant::now());
        peeks.retain(|peek| !peek.is_scan() && !routing.are_all_replicas_lagging(peek.partition));
        let split_lookups = self.split_lookups(&routing, lower, &mut peeks);
        let (slot, catalog_version) = (self.recent_calls.get_slot(&peeks), routing.metadata.catalog.get_version());
        let in_flight = slot.list_in_flight(catalog_version, now);
        let (mut plan, mut position) = (CallPlan::default(), 0);
        while let Some(peek) = peeks.get(position) {
            // The rest would take a second round trip anyway.
            if plan.positions.len() == MAX_PREFETCH_PEEK_COUNT {
                return None;
            }
            let shared_count = plan.share_peek(peek, &in_flight);
            position += shared_count.unwrap_or_else(|| plan.add_peek(self, &routing, lower, &peeks, position));
        }
        let CallPlan { positions, spans, assignments, shared_calls: mut calls } = plan;
        if !calls.is_empty() {
            metrics::counter!("tidemark_shared_prefetches_total").increment(1);
        }
        if !assignments.is_empty() {
            positions.iter().enumerate().for_each(|(index, position)| peeks.swap(index, *position));
            peeks.truncate(positions.len());
            let (peeks, sent_indexes) =
                (Arc::new(peeks), assignments.iter().flat_map(|assignment| &assignment.indexes));
            let replies = Arc::new(Replies::new(peeks.len(), sent_indexes.copied()));
            let requests =
                self.send_requests(&routing, (&peeks, lower, ReadMode::Prefetch), assignments, replies.clone());
            // A second request costs a round trip, and the interval is at least two.
            let deadline = now + std::time::Duration::from_millis(routing.pace.interval_ms);
            calls.insert(0, Arc::new(Call { peeks, spans, catalog_version, replies, requests, deadline }));
            slot.add_call(&calls[0]);
        }
        (!calls.is_empty()).then_some(Prefetch { calls, split_lookups })
    }
}

/// The peeks that a transaction is expected to make, with the replies so far.
#[derive(Clone)]
pub struct Prefetch {
    calls: SmallVec<[Arc<Call>; 1]>,
    split_lookups: Vec<SplitLookup>,
}

impl Prefetch {
    /// Returns a prefetch with the peeks of both.
    #[must_use]
    pub fn merge_with(mut self, other: Self) -> Self {
        self.calls.extend(other.calls);
        self.split_lookups.extend(other.split_lookups);
        self
    }

    /// Fills the missing `answers` to `peeks` that a reply has at `timestamp`, whose catalog is `catalog`. It waits for
    /// replies that are on their way. Equal lookups in all partitions of a table may get all their rows in the first answer.
    pub async fn wait_for_answers(
        &self,
        catalog: &Catalog,
        timestamp: Timestamp,
        peeks: &[Peek],
        answers: &mut [Option<RowBatch>],
    ) {
        self.wait_for_replies(catalog, timestamp, peeks, answers).await;
        for (split, parts) in self.split_lookups.iter().map(Arc::as_ref) {
            let is_missing = |position: &usize| {
                answers[*position].is_none()
                    && split.originals.iter().any(|original| is_same_read(original, &peeks[*position]))
            };
            let Some(position) = (0..peeks.len()).find(is_missing) else { continue };
            let mut part_answers = vec![None; parts.len()];
            self.wait_for_replies(catalog, timestamp, parts, &mut part_answers).await;
            let part_answers: Option<Vec<_>> = part_answers.into_iter().collect();
            // After an error the caller peeks again, and gets it then.
            answers[position] = part_answers.and_then(|part_answers| split.merge_answers(part_answers).ok()?.pop());
        }
    }

    /// Like [`Self::wait_for_answers`], for the peeks that were sent as they are.
    async fn wait_for_replies(
        &self,
        catalog: &Catalog,
        timestamp: Timestamp,
        peeks: &[Peek],
        answers: &mut [Option<RowBatch>],
    ) {
        for call in self.calls.iter().filter(|call| call.catalog_version == catalog.get_version()) {
            let matches = call.match_peeks(catalog, peeks, answers);
            let interest =
                Interest { timestamp, peek_bits: matches.iter().fold(0, |bits, (index, _)| bits | 1 << index) };
            let replies = poll_fn(|context| call.replies.poll_settled(interest, context));
            tokio::time::timeout_at(call.deadline, replies).await.ok();
            for (index, positions) in matches {
                let Some(rows) = call.replies.find_rows(index, timestamp) else { continue };
                answers[positions.start] = Some(rows);
                answers[positions][1..].fill_with(|| Some(RowBatch::default()));
            }
        }
    }
}
