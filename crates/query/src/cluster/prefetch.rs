//! The peeks that a session sends together with its request for a timestamp.
//!
//! They are the first round of its first statements, found by starting those at the published timestamp, and the lookups
//! that followed the same first lookup in an earlier transaction. A wrong guess costs a round trip, never an answer.

use std::collections::VecDeque;

use futures::FutureExt;
use parking_lot::Mutex;
use tidemark_client::{MAX_PREFETCH_PEEK_COUNT, Prefetch};
use tidemark_protocol::peek::Peek;
use tidemark_repr::{PartitionId, RowBatch, RowRef, SqlResult};
use tidemark_store::Selection;

use super::ClusterSource;
use crate::{PreparedQuery, ReadSource, RebuildPeeks, StatementContext, Transaction};

/// The number of different dashboards that are remembered of a session.
const MAX_SEQUENCE_COUNT: usize = 4;

/// One session's prefetch, and what its earlier transactions have looked up.
#[derive(Default)]
pub struct SessionPrefetch {
    current: Option<Prefetch>,
    is_fully_cached: bool,
    /// The first lookup of the current transaction, and the later ones with the same keys.
    sequence: Mutex<Vec<Peek>>,
    /// The same of earlier transactions, newest first.
    sequences: VecDeque<Vec<Peek>>,
}

fn get_keys(peek: &Peek) -> Option<&[tidemark_repr::Key]> {
    match &peek.selection {
        Selection::Keys { keys, .. } => Some(keys),
        _ => None,
    }
}

/// Takes the peeks of a first round, and never answers.
#[derive(Default)]
struct PeekRecorder(Mutex<Vec<Peek>>);

impl ReadSource for PeekRecorder {
    async fn peek_all(
        &self,
        _: &StatementContext<'_>,
        peeks: Vec<Peek>,
        _: RebuildPeeks<'_>,
    ) -> SqlResult<Vec<RowBatch>> {
        *self.0.lock() = peeks;
        std::future::pending().await
    }
}

impl SessionPrefetch {
    /// Sends the likely peeks of a transaction that starts with `queries`. The timestamp of `context` must be published.
    /// `is_final` says that the transaction has no further statement.
    pub fn send_peeks(
        &mut self,
        source: &ClusterSource,
        queries: &[SqlResult<(&PreparedQuery, &RowRef)>],
        context: &StatementContext<'_>,
        is_final: bool,
    ) {
        self.finish_transaction();
        let is_cached = source.state.cache.build_readable_test(context.timestamp);
        let needs_worker = |query: &PreparedQuery| {
            !query.get_collections().iter().all(|collection| is_cached(PartitionId::new(*collection, 0)))
        };
        let remote_queries = queries.iter().flatten().filter(|(query, _)| needs_worker(query));
        let remote_queries: Vec<_> = remote_queries.copied().map(Ok).collect();
        if remote_queries.is_empty() {
            self.is_fully_cached = true;
            return;
        }
        let recorder = PeekRecorder::default();
        Transaction::new(true).execute_queries(&remote_queries, context, &recorder).now_or_never();
        let mut peeks = recorder.0.into_inner();
        if let ([first], false) = (peeks.as_slice(), is_final) {
            self.sequence.get_mut().push(first.clone());
            peeks.extend(self.predict_lookups(first));
        }
        peeks.retain(|peek| !is_cached(peek.partition));
        self.current = source.peeks.prefetch_peeks(context.timestamp, peeks);
    }

    /// Returns whether the cache holds every collection of the current transaction's first statements.
    pub fn is_fully_cached(&self) -> bool {
        self.is_fully_cached
    }

    fn predict_lookups(&self, first: &Peek) -> Vec<Peek> {
        let sequence = self.sequences.iter().find(|sequence| sequence[0].partition == first.partition);
        let Some((sequence, first_keys)) = sequence.zip(get_keys(first)) else { return Vec::new() };
        let mut peeks = sequence[1..].to_vec();
        for peek in &mut peeks {
            if let Selection::Keys { keys, .. } = &mut peek.selection {
                *keys = first_keys.into();
            }
        }
        peeks
    }

    fn record_lookups(&self, peeks: &[Peek]) {
        let mut sequence = self.sequence.lock();
        for peek in peeks {
            let Some(first_keys) = sequence.first().and_then(get_keys) else { return };
            let is_related = first_keys.len() == 1 && get_keys(peek) == Some(first_keys);
            if is_related && sequence.len() < MAX_PREFETCH_PEEK_COUNT && !sequence.contains(peek) {
                sequence.push(peek.clone());
            }
        }
    }

    /// Discards the replies, and remembers the transaction's lookups.
    pub fn finish_transaction(&mut self) {
        self.current = None;
        self.is_fully_cached = false;
        let sequence = std::mem::take(self.sequence.get_mut());
        let Some(first) = sequence.first() else { return };
        self.sequences.retain(|known| known[0].partition != first.partition);
        if sequence.len() > 1 {
            self.sequences.push_front(sequence);
            self.sequences.truncate(MAX_SEQUENCE_COUNT);
        }
    }

    /// Returns `source` with the replies in front of its workers.
    pub fn wrap_source<'a>(&'a self, source: &'a ClusterSource) -> impl ReadSource {
        PrefetchedSource { prefetch: self, source }
    }
}

struct PrefetchedSource<'a> {
    prefetch: &'a SessionPrefetch,
    source: &'a ClusterSource,
}

impl ReadSource for PrefetchedSource<'_> {
    async fn peek_all(
        &self,
        context: &StatementContext<'_>,
        peeks: Vec<Peek>,
        rebuild_peeks: RebuildPeeks<'_>,
    ) -> SqlResult<Vec<RowBatch>> {
        let state = &self.source.state;
        let mut answers = state.cache.answer_peeks(context.timestamp, &peeks);
        state.lookups.record_peeks(&peeks);
        if let Some(prefetch) = &self.prefetch.current {
            self.prefetch.record_lookups(&peeks);
            Box::pin(prefetch.wait_for_answers(context.catalog, context.timestamp, &peeks, &mut answers)).await;
            state.prefetch_counts[usize::from(answers.iter().all(Option::is_some))].increment(1);
        }
        self.source.fetch_missing_answers(context, peeks, answers, rebuild_peeks).await
    }
}
