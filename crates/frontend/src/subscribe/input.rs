//! The changes of a subscription's collections, from their serving copies while it is current.
//!
//! A subscription starts on the workers of its collections, which have the history and the threads for snapshots. Once it
//! is current it moves to the copies, so that its frontend receives a cut from a few serving workers instead of many
//! compute workers. It returns when it falls behind, or when a copy stalls or is dropped.
//!
//! # Invariant
//!
//! Every route has the same rows and the same errors at each timestamp, and a new stream starts exactly at the upper
//! of the last advance that was returned. So a change of route loses and repeats nothing.

use std::sync::Arc;
use std::time::Duration;

use tidemark_catalog::Catalog;
use tidemark_catalog::metadata::CopyRoutes;
use tidemark_client::{ControlClient, StreamAdvance, StreamClient, StreamError, UpdateStream};
use tidemark_dataflow::Source;
use tidemark_expr::{Mfp, ScalarExpr};
use tidemark_protocol::stream::{StreamSource, StreamStart};
use tidemark_repr::{CollectionId, HashRange, PartitionId, SqlError, SqlResult, Timestamp, hash_key, planted};
use tidemark_timeline::{Backoff, Lane};

use crate::server::Frontend;

/// The time between two reviews of the route. It doubles with each stall, so that a subscriber whose frontend cannot
/// reach a serving worker, or who is often behind, rarely pays for a change.
const REVIEW_BACKOFF: Backoff = Backoff::new(Duration::from_millis(250), Duration::from_secs(32));

/// One collection that a subscription reads.
struct Input {
    collection: CollectionId,
    mfp: Option<Arc<Mfp>>,
    /// Those of its partitions whose rows can pass `mfp`.
    partitions: Vec<PartitionId>,
}

impl Input {
    fn new(Source { collection, mfp, .. }: &Source, catalog: &Catalog) -> SqlResult<Self> {
        let item = catalog.get_item(*collection);
        let item = item.ok_or_else(|| SqlError::internal(format!("collection {collection} is not in the catalog")))?;
        // The rows of a table can have more or fewer columns than its definition.
        let is_unchanged =
            mfp.is_identity() && item.as_table().is_none() && mfp.input_arity == item.get_columns().len();
        let indexes = item.find_fixed_partition(mfp).map_or(0..item.get_partition_count(), |index| index..index + 1);
        Ok(Self {
            collection: *collection,
            mfp: (!is_unchanged).then(|| Arc::new(mfp.clone())),
            partitions: indexes.map(|index| PartitionId::new(*collection, index)).collect(),
        })
    }

    /// Returns partitions of the copy in `lane` that together have each row once which can pass the filter.
    fn find_copies(&self, routes: CopyRoutes<'_>, lane: Lane) -> Option<Vec<PartitionId>> {
        let Some(mfp) = &self.mfp else { return routes.find_cover(lane) };
        let keyed_partition = mfp.find_required_keys(routes.get_columns()).and_then(|(columns, keys)| {
            let has_keys = |range: HashRange| keys.iter().all(|key| range.contains(hash_key(key)));
            routes.find_partition(lane, has_keys).filter(|_| columns == routes.get_columns())
        });
        match keyed_partition {
            Some((_, partition)) => Some(vec![partition]),
            // Each range repeats the errors of the collection, and those of `mfp` could not be told apart from them.
            None if mfp.list_scalars().any(ScalarExpr::can_fail) => None,
            None => routes.find_cover(lane),
        }
    }
}

/// One source of the stream.
#[derive(PartialEq)]
struct RoutedPartition {
    partition: PartitionId,
    input_index: usize,
    /// Whether an earlier source has the same errors.
    has_repeated_errors: bool,
}

/// Lists the sources for `inputs`. Those for which `find_copies` returns nothing read their own partitions.
fn build_route(inputs: &[Input], find_copies: impl Fn(&Input) -> Option<Vec<PartitionId>>) -> Vec<RoutedPartition> {
    let route_input = |(input_index, input): (usize, &Input)| {
        let partitions = find_copies(input).unwrap_or_else(|| input.partitions.clone());
        partitions.into_iter().enumerate().map(move |(position, partition)| RoutedPartition {
            partition,
            input_index,
            has_repeated_errors: partition.is_copy() && position > 0,
        })
    };
    inputs.iter().enumerate().flat_map(route_input).collect()
}

fn list_sources(inputs: &[Input], route: &[RoutedPartition]) -> Vec<StreamSource> {
    let build_source = |routed: &RoutedPartition| StreamSource {
        partition: routed.partition,
        mfp: inputs[routed.input_index].mfp.clone(),
    };
    route.iter().map(build_source).collect()
}

/// The merged changes of the sources of a dataflow.
pub struct InputStream {
    control: ControlClient,
    client: StreamClient,
    inputs: Vec<Input>,
    route: Vec<RoutedPartition>,
    stream: UpdateStream,
    /// The upper of the last advance that was returned, or 0 before the first.
    upper: Timestamp,
    next_review_upper: Timestamp,
    backoff: Backoff,
}

impl InputStream {
    /// Follows `sources` from `start`. It fails if their snapshots exceed `limit_bytes`.
    pub fn open(
        frontend: &Frontend,
        catalog: &Catalog,
        sources: &[Source],
        start: StreamStart,
        limit_bytes: usize,
    ) -> SqlResult<Self> {
        let open_stream = |sources| frontend.streams.open_with_snapshot_limit(sources, start, limit_bytes);
        Self::open_with_stream(frontend, catalog, sources, open_stream)
    }

    /// Follows `sources`, starting with the stream that `open_stream` returns for their partitions.
    pub fn open_with_stream(
        frontend: &Frontend,
        catalog: &Catalog,
        sources: &[Source],
        open_stream: impl FnOnce(Vec<StreamSource>) -> UpdateStream,
    ) -> SqlResult<Self> {
        let inputs = sources.iter().map(|source| Input::new(source, catalog)).collect::<SqlResult<Vec<_>>>()?;
        let route = build_route(&inputs, |_| None);
        Ok(Self {
            control: frontend.node.control.clone(),
            client: frontend.streams.clone(),
            stream: open_stream(list_sources(&inputs, &route)),
            inputs,
            route,
            upper: 0,
            next_review_upper: 0,
            backoff: REVIEW_BACKOFF,
        })
    }

    /// Waits for the next advance, whose updates name the sources of the dataflow. Cancel safe. An error is final.
    pub async fn receive_advance(&mut self) -> Result<StreamAdvance, StreamError> {
        let copied_advance = if self.uses_copies() { self.receive_from_copies().await } else { None };
        let mut advance = match copied_advance {
            Some(advance) => advance,
            None => self.stream.recv().await?,
        };
        for update in &mut advance.updates {
            let routed = &self.route[update.source];
            update.source = routed.input_index;
            if routed.has_repeated_errors {
                update.batch.errors.clear();
            }
        }
        self.upper = advance.upper;
        if self.upper >= self.next_review_upper {
            self.review_route();
        }
        Ok(advance)
    }

    fn uses_copies(&self) -> bool {
        self.route.iter().any(|routed| routed.partition.is_copy())
    }

    /// Returns the time whose publication shows that the subscription is behind.
    fn get_stall_time(&self) -> Timestamp {
        self.upper.saturating_add(self.control.get_pace().get_stall_timeout_ms())
    }

    /// Waits for the next advance. If the copies fail or stall, it returns to the collections, which report any real error.
    async fn receive_from_copies(&mut self) -> Option<StreamAdvance> {
        let stall_time = self.get_stall_time();
        let advance = tokio::select! {
            biased;
            advance = self.stream.recv() => advance.ok(),
            _ = self.control.wait_until_published(stall_time) => None,
        };
        if advance.is_none() {
            self.leave_copies();
        }
        advance
    }

    fn leave_copies(&mut self) {
        self.next_review_upper =
            self.control.get_published().timestamp + self.backoff.record_failure().as_millis() as u64;
        self.change_route(build_route(&self.inputs, |_| None));
    }

    fn review_route(&mut self) {
        self.next_review_upper = self.upper.saturating_add(REVIEW_BACKOFF.get_delay().as_millis() as u64);
        let is_current = self.control.get_published().timestamp < self.get_stall_time();
        match (is_current, self.uses_copies()) {
            (false, true) => return self.leave_copies(),
            (false, false) => return,
            (true, true) => self.backoff = REVIEW_BACKOFF,
            (true, false) => {}
        }
        let (metadata, summary) = (self.control.get_metadata(), self.control.get_summary());
        // All subscriptions of a frontend prefer one lane, so that they share its messages.
        let mut lanes = Lane::ALL;
        lanes.rotate_left(self.control.get_node_id().0 as usize % Lane::ALL.len());
        self.change_route(build_route(&self.inputs, |input| {
            let routes = metadata.find_copy_routes(input.collection, &summary)?;
            lanes.into_iter().find_map(|lane| input.find_copies(routes, lane))
        }));
    }

    fn change_route(&mut self, route: Vec<RoutedPartition>) {
        // A stream that has reached the last time has no further change.
        if route == self.route || self.upper == Timestamp::MAX {
            return;
        }
        let time = match planted::is_active("route-change-at-publication") {
            true => self.control.get_published().timestamp.max(self.upper - 1),
            false => self.upper - 1,
        };
        self.count_subscription(-1.0);
        self.stream = self.client.open(list_sources(&self.inputs, &route), StreamStart::After { time });
        self.route = route;
        self.count_subscription(1.0);
    }

    fn count_subscription(&self, diff: f64) {
        if self.uses_copies() {
            metrics::gauge!("tidemark_sql_subscriptions_on_copies").increment(diff);
        }
    }
}

impl Drop for InputStream {
    fn drop(&mut self) {
        self.count_subscription(-1.0);
    }
}
