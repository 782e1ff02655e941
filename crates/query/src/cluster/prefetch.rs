//! The peeks that a session sends together with its request for a timestamp.
//!
//! They are the first round of its first statements, found by starting those at the published timestamp, and the lookups
//! that are [expected](super::sequences) to follow. A wrong guess costs a round trip, never an answer.

use futures::FutureExt;
use parking_lot::Mutex;
use tidemark_client::Prefetch;
use tidemark_protocol::peek::Peek;
use tidemark_repr::{PartitionId, RowBatch, RowRef, SqlResult};

use super::ClusterSource;
use super::sequences::LookupSequences;
use crate::{PreparedQuery, ReadSource, RebuildPeeks, StatementContext, Transaction};

/// One session's prefetch, and what its earlier transactions have looked up.
#[derive(Default)]
pub struct SessionPrefetch {
    current: Mutex<Option<Prefetch>>,
    is_fully_cached: bool,
    /// Whether the current transaction may have further statements.
    is_interactive: bool,
    sequences: Mutex<LookupSequences>,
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
        self.is_interactive = !is_final;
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
        if self.is_interactive {
            peeks.extend(self.sequences.get_mut().record_and_predict(&peeks));
        }
        peeks.retain(|peek| !is_cached(peek.partition));
        *self.current.get_mut() = source.peeks.prefetch_peeks(context.timestamp, peeks);
    }

    /// Returns whether the cache holds every collection of the current transaction's first statements.
    pub fn is_fully_cached(&self) -> bool {
        self.is_fully_cached
    }

    /// Records the `peeks` of a later round, and prefetches the lookups that are expected to follow them.
    fn prefetch_following_lookups(&self, source: &ClusterSource, peeks: &[Peek], context: &StatementContext<'_>) {
        let expected_peeks = self.sequences.lock().record_and_predict(peeks);
        if !expected_peeks.is_empty() {
            let prefetch = source.peeks.prefetch_peeks(context.timestamp, expected_peeks);
            let mut current = self.current.lock();
            *current = current.take().into_iter().chain(prefetch).reduce(Prefetch::merge_with);
        }
    }

    /// Discards the replies, and remembers the transaction's lookups.
    pub fn finish_transaction(&mut self) {
        *self.current.get_mut() = None;
        (self.is_fully_cached, self.is_interactive) = (false, false);
        self.sequences.get_mut().finish_transaction();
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
        let prefetch = self.prefetch.current.lock().clone();
        if self.prefetch.is_interactive && answers.iter().any(Option::is_none) {
            self.prefetch.prefetch_following_lookups(self.source, &peeks, context);
        }
        if let Some(prefetch) = prefetch {
            Box::pin(prefetch.wait_for_answers(context.catalog, context.timestamp, &peeks, &mut answers)).await;
            state.prefetch_counts[usize::from(answers.iter().all(Option::is_some))].increment(1);
        }
        self.source.fetch_missing_answers(context, peeks, answers, rebuild_peeks).await
    }
}
