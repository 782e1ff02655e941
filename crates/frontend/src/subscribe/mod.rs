//! `SUBSCRIBE`: update streams, through a dataflow, to rows in timestamp order.
//!
//! A subscription receives input only when its client asks for rows, so one that is not read costs
//! no more memory than its stream's credit. All state is updated between waits, so an interrupted
//! call loses nothing.

mod copy;
mod envelope;
mod sequencer;

use std::collections::VecDeque;
use std::sync::Arc;

use tidemark_dataflow::{Dataflow, Limits};
use tidemark_dataplane::{StreamAdvance, StreamSource, StreamStart, UpdateStream};
use tidemark_expr::{Context, ContextValue, RelationExpr, ScalarExpr};
use tidemark_repr::memory::MemoryReservation;
use tidemark_repr::{Datum, PartitionId, Row, RowBatch, RowPacker, SqlError, SqlResult, Timestamp, planted};
use tidemark_sql::Catalog;
use tidemark_sql::plan::SubscribePlan;
use tidemark_timeline::{SnapshotHold, SubscriptionHold};

pub use self::copy::{EncodingCache, SubscriptionEncoder};
use self::envelope::Envelope;
use self::sequencer::{Event, Sequencer};
use crate::security::access::ReadAccess;
use crate::server::Frontend;
use crate::threads::run_computation;

/// The values that a subscription starts from.
pub struct SubscriptionRequest<'a> {
    /// The plan, whose relation is optimized.
    pub plan: &'a SubscribePlan,
    pub catalog: Arc<Catalog>,
    pub access: ReadAccess,
    /// A published time at which every input is readable.
    pub as_of: SnapshotHold,
    pub up_to: Option<Timestamp>,
    pub parameters: &'a [Datum<'a>],
    pub context: &'a dyn Context,
}

/// A running subscription.
pub struct Subscription {
    access: ReadAccess,
    catalog: Arc<Catalog>,
    stream: UpdateStream,
    /// The dataflow source of each stream source.
    source_indexes: Vec<usize>,
    dataflow: Dataflow,
    /// The `AS OF` time, until the dataflow has completed it.
    snapshot_hold: Option<SnapshotHold>,
    with_snapshot: bool,
    sequencer: Sequencer,
    /// What the sequencer has delivered and the caller has not taken.
    events: VecDeque<Event>,
    envelope: Envelope,
    packer: RowPacker,
    /// The error that every further call returns.
    failure: Option<SqlError>,
    /// The size of the changes that were delivered since the caller last had no row left.
    output_bytes: usize,
    memory: MemoryReservation,
    _holds: Vec<SubscriptionHold>,
}

impl Subscription {
    /// Builds the dataflow and opens its streams.
    pub fn start(frontend: &Frontend, request: SubscriptionRequest<'_>) -> SqlResult<Self> {
        let SubscriptionRequest { plan, catalog, access, as_of: snapshot_hold, up_to, parameters, context } = request;
        let as_of = snapshot_hold.get_timestamp();
        let relation = bind_relation(&plan.relation, parameters, context);
        let limits = Limits { memory_limit_bytes: frontend.config.max_result_bytes, ..Limits::default() };
        let dataflow = Dataflow::new(&relation)?.with_limits(limits);
        let (mut sources, mut source_indexes, mut holds) = (Vec::new(), Vec::new(), Vec::new());
        for (source_index, source) in dataflow.get_sources().iter().enumerate() {
            let collection = source.collection;
            let item = catalog
                .get_item(collection)
                .ok_or_else(|| SqlError::internal(format!("collection {collection} is not in the catalog")))?;
            // The rows of a table can have more or fewer columns than its definition.
            let mfp = (!source.mfp.is_identity()
                || item.as_table().is_some()
                || source.mfp.input_arity != item.get_columns().len())
            .then(|| Arc::new(source.mfp.clone()));
            for index in 0..item.get_partition_count() {
                sources.push(StreamSource { partition: PartitionId { collection, index }, mfp: mfp.clone() });
                source_indexes.push(source_index);
            }
            holds.push(frontend.reads.hold_subscription(collection));
        }
        let start = match plan.with_snapshot || !is_stateless(&relation) {
            true => StreamStart::Snapshot { as_of },
            false => StreamStart::After { time: as_of + Timestamp::from(planted::is_active("resume-off-by-one")) },
        };
        let envelope = Envelope {
            column_count: relation.get_arity(),
            upsert_key_count: plan.upsert_key_count,
            with_progress: plan.with_progress,
        };
        metrics::gauge!("tidemark_sql_subscriptions").increment(1);
        Ok(Self {
            access,
            catalog,
            stream: frontend.streams.open_with_snapshot_limit(sources, start, frontend.config.max_result_bytes),
            source_indexes,
            dataflow,
            snapshot_hold: Some(snapshot_hold),
            with_snapshot: plan.with_snapshot,
            sequencer: Sequencer::new(plan.with_progress, as_of, up_to),
            events: VecDeque::new(),
            envelope,
            packer: RowPacker::new(),
            failure: None,
            output_bytes: 0,
            memory: MemoryReservation::default(),
            _holds: holds,
        })
    }

    /// Returns whether the subscription has reached its `UP TO` time.
    pub fn is_finished(&self) -> bool {
        self.failure.is_none() && self.events.is_empty() && self.sequencer.is_finished()
    }

    /// Returns a published time that is at least that of every row produced so far.
    pub fn get_progress(&self) -> Timestamp {
        self.sequencer.get_progress()
    }

    /// Waits until it has appended at least one row to `output`, or has finished. Cancel safe.
    pub async fn produce_rows(&mut self, output: &mut VecDeque<Row>) -> SqlResult<()> {
        self.wait_for_events(output.is_empty()).await?;
        run_computation(self.events.iter().map(Event::get_byte_size).sum(), || {
            self.events.drain(..).for_each(|event| self.envelope.push_rows(&event, &mut self.packer, output));
        });
        Ok(())
    }

    /// Returns whether output is available without a wait.
    pub fn has_events(&self) -> bool {
        !self.events.is_empty()
    }

    /// Waits until it has an event, or has finished. `is_output_sent` says that the caller holds
    /// no earlier row. Cancel safe.
    pub async fn wait_for_events(&mut self, is_output_sent: bool) -> SqlResult<()> {
        if is_output_sent && !self.has_events() {
            self.output_bytes = 0;
        }
        while !self.has_events() && !self.is_finished() {
            match &self.failure {
                Some(error) => return Err(self.access.redact_error(error.clone())),
                None => self.failure = self.advance().await.err(),
            }
        }
        Ok(())
    }

    fn push_rows(&mut self, event: &Event, output: &mut VecDeque<Row>) {
        run_computation(event.get_byte_size(), || self.envelope.push_rows(event, &mut self.packer, output));
    }

    /// Receives one advance of the input, or delivers what is complete and published.
    async fn advance(&mut self) -> SqlResult<()> {
        let due_time = self.sequencer.get_due_time();
        if self.sequencer.get_upper() >= due_time {
            let published = self.access.wait_until_readable(due_time).await?;
            let input_bytes = self.sequencer.get_buffered_bytes();
            let result = self.sequencer.deliver_events(published, &mut self.events);
            self.output_bytes += input_bytes - self.sequencer.get_buffered_bytes();
            return result;
        }
        self.resize_memory(0)?;
        let advance = tokio::select! {
            biased;
            error = self.access.wait_until_revoked() => return Err(error),
            advance = self.stream.recv() => advance.map_err(|error| error.to_sql_error(&self.catalog))?,
        };
        let input_bytes = advance.updates.iter().map(|update| update.batch.get_byte_size()).sum();
        self.resize_memory(input_bytes)?;
        run_computation(input_bytes, || self.process_advance(&advance))?;
        self.resize_memory(0)
    }

    /// Reserves what the subscription holds, and `input_bytes` more.
    fn resize_memory(&self, input_bytes: usize) -> SqlResult<()> {
        let held_bytes = self.dataflow.get_state_bytes() + self.sequencer.get_buffered_bytes() + self.output_bytes;
        self.memory.resize(held_bytes + input_bytes)
    }

    fn process_advance(&mut self, advance: &StreamAdvance) -> SqlResult<()> {
        let updates = advance.updates.iter().map(|update| (self.source_indexes[update.source], &update.batch));
        let mut updates = updates.peekable();
        if let Some(as_of) = self.snapshot_hold.as_ref().map(SnapshotHold::get_timestamp) {
            while let Some((source_index, batch)) = updates.next_if(|(_, batch)| batch.timestamp <= as_of) {
                self.dataflow.push(source_index, batch)?;
            }
            if advance.upper <= as_of {
                return Ok(());
            }
            let mut snapshot = self.dataflow.step(as_of)?;
            if !self.with_snapshot {
                snapshot.rows = RowBatch::default();
            }
            self.sequencer.push_batch(snapshot);
            self.snapshot_hold = None;
        }
        self.dataflow.advance_to(advance.upper, updates, |batch| self.sequencer.push_batch(batch))?;
        self.sequencer.advance_upper(advance.upper);
        Ok(())
    }
}

impl Drop for Subscription {
    fn drop(&mut self) {
        metrics::gauge!("tidemark_sql_subscriptions").decrement(1);
    }
}

/// Replaces parameters and session values with constants. `mz_now()` stays, because it advances.
fn bind_relation(relation: &RelationExpr, parameters: &[Datum<'_>], context: &dyn Context) -> RelationExpr {
    let mut relation = relation.clone();
    relation.visit_mut(&mut |operator| {
        for scalar in operator.list_scalars_mut() {
            scalar.visit_mut(&mut |operand| match operand {
                ScalarExpr::Context(ContextValue::MzNow | ContextValue::Now | ContextValue::StatementTimestamp) => {}
                ScalarExpr::Context(_) | ScalarExpr::Parameter(_) => operand.bind(parameters, context),
                _ => {}
            });
            scalar.fold();
        }
    });
    relation
}

/// Returns whether the changes of `relation` depend only on the simultaneous changes of its inputs.
fn is_stateless(relation: &RelationExpr) -> bool {
    use RelationExpr::{Filter, FlatMap, Get, Map, Project, Union};
    let reads_timestamp =
        |scalar: &ScalarExpr| scalar.contains(|operand| *operand == ScalarExpr::Context(ContextValue::MzNow));
    matches!(relation, Get { .. } | Map { .. } | Filter { .. } | Project { .. } | FlatMap { .. } | Union { .. })
        && !relation.list_scalars().into_iter().any(reads_timestamp)
        && relation.list_inputs().into_iter().all(is_stateless)
}
