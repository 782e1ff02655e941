//! `SUBSCRIBE`: update streams, through a dataflow, to rows in timestamp order.
//!
//! A subscription receives input only when its client asks for rows, so one that is not read costs
//! no more memory than its stream's credit. All state is updated between waits, so an interrupted
//! call loses nothing.

mod alarm;
mod archive_check;
mod column_analysis;
mod copy;
mod definition;
mod envelope;
mod evaluation;
mod failures;
mod input;
mod later_names;
mod multiset;
mod paged_snapshot;
mod plan_switch;
mod position;
mod resume_token;
mod router;
mod sequencer;
mod shared;
mod steps;
mod upsert;

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;

use tidemark_catalog::Catalog;
use tidemark_client::{ReadCoordinator, StreamError};
use tidemark_expr::{Context, ContextValue, RelationExpr, ScalarExpr};
use tidemark_repr::memory::MemoryReservation;
use tidemark_repr::{Datum, Row, RowBatch, RowPacker, SqlError, SqlResult, Timestamp};
use tidemark_sql::plan::SubscribePlan;
use tidemark_timeline::{JoinedInputsHold, SnapshotHold, SubscriptionHold};

pub use self::alarm::PublicationTimer;
pub use self::copy::{EncodingCache, SubscriptionEncoder};
pub use self::definition::{PlanChange, SubscribedQuery};
use self::envelope::Envelope;
use self::evaluation::Evaluation;
pub use self::input::StreamContext;
use self::plan_switch::{FormerPlan, PlanStarter, RunningPlan};
pub use self::position::{
    check_archived_views, check_position, check_resume_time, find_upgrade_after, is_table_projection,
    wait_until_in_lineage,
};
pub use self::resume_token::ResumeToken;
use self::sequencer::{Event, Sequencer};
pub use self::shared::SubscriberGroups;
use self::shared::SubscriptionInput;
use crate::producer::Producer;
use crate::security::access::ReadAccess;
use crate::server::Frontend;

/// The values that a subscription starts from.
pub struct SubscriptionRequest<'a> {
    /// The plan, whose relation is optimized.
    pub plan: &'a SubscribePlan,
    pub catalog: Arc<Catalog>,
    pub access: ReadAccess,
    /// A published time at which every input is readable.
    pub as_of: SnapshotHold,
    pub up_to: Option<Timestamp>,
    /// The oracle's read timestamp when the statement started.
    pub read_timestamp: Timestamp,
    pub parameters: &'a [Datum<'a>],
    pub context: Box<dyn Context + Send + Sync>,
}

/// The number of unsent rows from which no further timestamp is added, which bounds the answer to `FETCH ALL`.
pub const MAX_BACKLOG_ROW_COUNT: usize = 100_000;

type NextPlan = futures::future::BoxFuture<'static, SqlResult<(SubscribedQuery, RunningPlan)>>;

/// A running subscription.
pub struct Subscription {
    access: ReadAccess,
    catalog: Arc<Catalog>,
    stream: SubscriptionInput,
    evaluation: Evaluation,
    as_of: Timestamp,
    /// Keeps `as_of` until the dataflow has completed it, or `snapshot_pages` has its own hold.
    snapshot_hold: Option<SnapshotHold>,
    /// The snapshot's rows, until they are delivered or the stream has brought them.
    snapshot_pages: Option<Producer<RowBatch>>,
    /// Whether the snapshot was too large for the stream.
    is_snapshot_paged: bool,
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
    holds: Vec<SubscriptionHold>,
    _joined_inputs_hold: Option<JoinedInputsHold>,
    /// The client and the time of `holds`, until a progress row may rely on them.
    pending_acknowledgment: Option<(ReadCoordinator, Timestamp)>,
    starter: Arc<PlanStarter>,
    /// Present while the dataflow after a change of the plan starts.
    next_plan: Option<parking_lot::Mutex<NextPlan>>,
    /// The last replaced plan that had a result.
    former_plan: Option<Box<FormerPlan>>,
}

impl Subscription {
    /// Builds the dataflow and opens its streams.
    pub fn start(frontend: &Arc<Frontend>, request: SubscriptionRequest<'_>) -> SqlResult<Self> {
        let SubscriptionRequest {
            plan,
            catalog,
            mut access,
            as_of: snapshot_hold,
            up_to,
            read_timestamp,
            parameters,
            context,
        } = request;
        let as_of = snapshot_hold.get_timestamp();
        if catalog.get_change_timestamp() < catalog.get_current().get_change_timestamp() {
            access.find_plan_change(&frontend.node.control.get_metadata().catalog, as_of)?;
        }
        // A subscription whose last time has no result must not end as if it were complete.
        let first_live_time = up_to.map_or(read_timestamp, |up_to| read_timestamp.min(up_to.saturating_sub(1)));
        let (parameters, column_count) = (Row::pack(parameters.iter().copied()), plan.relation.get_arity());
        let starter = Arc::new(PlanStarter { frontend: frontend.clone(), parameters, context, first_live_time });
        let RunningPlan { catalog, stream, evaluation, holds, joined_inputs_hold } =
            starter.start_plan(plan, &Vec::from_iter(0..column_count), catalog, as_of, true)?;
        let paging_bytes = evaluation.get_snapshot_limit_bytes(frontend.config.max_buffered_result_bytes);
        let snapshot_pages = match (paging_bytes, &*stream.inputs) {
            // `UP TO` excludes the snapshot.
            (Some(_), [_]) if up_to == Some(as_of) => Some(Producer::Finished(Ok(()))),
            (Some(_), [input]) => Some(paged_snapshot::create_snapshot_pages(frontend, &catalog, input, as_of)),
            _ => None,
        };
        let envelope = Envelope {
            column_count,
            upsert_key_count: plan.upsert_key_count,
            with_progress: plan.with_progress,
            with_resume_token: plan.with_resume_token,
        };
        let sequencer = Sequencer::new(plan.with_progress, as_of, up_to).with_idle_interval(plan.progress_interval_ms);
        metrics::gauge!("tidemark_sql_subscriptions").increment(1);
        Ok(Self {
            access,
            catalog,
            stream,
            evaluation,
            as_of,
            snapshot_hold: Some(snapshot_hold),
            snapshot_pages,
            is_snapshot_paged: false,
            sequencer: if plan.has_start_time() && !plan.with_snapshot { sequencer.into_resumed() } else { sequencer },
            events: VecDeque::new(),
            envelope,
            packer: RowPacker::new(),
            failure: None,
            output_bytes: 0,
            memory: MemoryReservation::default(),
            holds,
            _joined_inputs_hold: joined_inputs_hold,
            starter,
            next_plan: None,
            former_plan: None,
            pending_acknowledgment: plan.with_progress.then(|| (frontend.reads.clone(), read_timestamp)),
        })
    }

    /// Fails with 72000 if the archive of an input passes to a build with other rows within `times`.
    pub async fn check_archives(&mut self, frontend: &Frontend, times: Range<Timestamp>) -> SqlResult<()> {
        archive_check::check_single_build(frontend, &self.catalog, self.evaluation.get_sources(), times).await
    }

    /// Returns whether the subscription has reached its `UP TO` time.
    pub fn is_finished(&self) -> bool {
        self.failure.is_none() && self.events.is_empty() && self.sequencer.is_finished()
    }

    /// Returns a published time that is at least that of every row produced so far.
    pub fn get_progress(&self) -> Timestamp {
        self.sequencer.get_progress()
    }

    /// Waits until it has appended at least one row to `output`, or has finished. `output` must have fewer than
    /// [`MAX_BACKLOG_ROW_COUNT`] rows, and gets no further timestamp once it has that many. Cancel safe.
    pub async fn produce_rows(&mut self, output: &mut VecDeque<Row>) -> SqlResult<()> {
        self.wait_for_events(output.is_empty()).await?;
        while output.len() < MAX_BACKLOG_ROW_COUNT
            && let Some(event) = self.events.pop_front()
        {
            self.push_rows(&event, output);
        }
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
        self.envelope.push_rows(event, &mut self.packer, output);
    }

    /// Receives one advance of the input, or delivers what is complete and published.
    async fn advance(&mut self) -> SqlResult<()> {
        // The previous call may have been interrupted during a step.
        self.evaluation.wait_for_step(&mut self.sequencer).await?;
        self.access.set_position(self.sequencer.get_undelivered_lower());
        // The sequencer passes `as_of` only if that time has no error.
        if self.snapshot_pages.is_some() && self.sequencer.get_upper() > self.as_of {
            return Box::pin(self.deliver_snapshot_page()).await;
        }
        let plan_end = self.access.get_plan_end();
        let reached_time =
            self.evaluation.get_failure().map_or(self.sequencer.get_upper(), |failure| failure.timestamp);
        if self.next_plan.is_some() || (reached_time >= plan_end && plan_end < Timestamp::MAX) {
            return Box::pin(self.switch_plan()).await;
        }
        if self.sequencer.get_upper() >= self.sequencer.get_due_time() {
            return self.wait_and_deliver_events(self.sequencer.get_release_time()).await;
        }
        if let Some(failure) = self.evaluation.get_failure() {
            return self.wait_and_deliver_events(failure.timestamp).await;
        }
        self.resize_memory(0)?;
        let due_time = self.sequencer.get_due_time().min(self.evaluation.get_due_time()).min(plan_end);
        let receive_advance = async {
            match self.evaluation.take_backlog() {
                Some(backlog) => Ok(backlog),
                None => self.stream.receive_advance(due_time).await,
            }
        };
        let advance = tokio::select! {
            biased;
            result = self.access.wait_for_change() => return result,
            advance = receive_advance => advance,
        };
        if matches!(advance, Err(StreamError::SnapshotTooLarge { .. })) && self.snapshot_pages.is_some() {
            self.is_snapshot_paged = true;
            self.stream.reopen_without_rows(self.as_of);
            return Ok(());
        }
        let mut advance = advance.map_err(|error| error.to_sql_error(&self.catalog))?;
        advance.updates.retain(|update| update.batch.timestamp < plan_end);
        let input_bytes = advance.updates.iter().map(|update| update.batch.get_byte_size()).sum();
        self.resize_memory(input_bytes)?;
        // The first advance of a stream completes its start time.
        if !self.is_snapshot_paged {
            (self.snapshot_hold, self.snapshot_pages) = (None, None);
        }
        self.evaluation.start_step(advance, &mut self.sequencer)?;
        self.evaluation.wait_for_step(&mut self.sequencer).await?;
        self.resize_memory(0)
    }

    /// Replaces the dataflow, which has reached the end of its plan. Cancel safe.
    async fn switch_plan(&mut self) -> SqlResult<()> {
        let (query, change) = self.access.get_plan_change().ok_or_else(|| SqlError::internal("the plan has no end"))?;
        let change = change.clone();
        let next_plan = self.next_plan.get_or_insert_with(|| {
            let lower = self.sequencer.truncate_spans(change.timestamp);
            // If the current plan has had no result, the client still has the rows of the former one.
            let former = match self.former_plan.take().filter(|former| lower <= former.end) {
                Some(former) => *former,
                None => FormerPlan { query: query.clone(), catalog: self.catalog.clone(), end: change.timestamp },
            };
            self.former_plan = Some(Box::new(FormerPlan { end: change.timestamp, ..former.clone() }));
            let start = self.starter.clone().start_next_plan(query.clone(), change.clone(), former, lower);
            parking_lot::Mutex::new(Box::pin(start))
        });
        // An error of the new plan must not be visible ahead of the oracle.
        self.starter.frontend.node.control.wait_until_published(change.timestamp).await;
        let (query, plan) = next_plan.get_mut().await?;
        self.next_plan = None;
        RunningPlan {
            catalog: self.catalog,
            stream: self.stream,
            evaluation: self.evaluation,
            holds: self.holds,
            joined_inputs_hold: self._joined_inputs_hold,
        } = plan;
        self.pending_acknowledgment =
            self.envelope.with_progress.then(|| (self.starter.frontend.reads.clone(), change.timestamp));
        self.access.switch_query(query, &change)
    }

    /// Delivers the next page of the snapshot, or ends it.
    async fn deliver_snapshot_page(&mut self) -> SqlResult<()> {
        self.wait_for_acknowledgment().await;
        self.access.wait_until_readable(self.as_of).await?;
        let Some(pages) = &mut self.snapshot_pages else { return Ok(()) };
        match pages.receive_item().await? {
            Some(rows) => {
                self.sequencer.deliver_first_marker(&self.access.watch_lineage().borrow(), &mut self.events);
                self.output_bytes += rows.get_byte_size();
                self.events.push_back(Event::Changes(self.as_of, rows));
            }
            None => self.snapshot_pages = None,
        }
        self.snapshot_hold = None;
        self.resize_memory(0)
    }

    /// Waits until a progress row may rely on the holds.
    async fn wait_for_acknowledgment(&mut self) {
        if let Some((reads, timestamp)) = &self.pending_acknowledgment {
            reads.wait_until_acknowledged(&self.holds, *timestamp).await;
            self.pending_acknowledgment = None;
        }
    }

    /// Waits until `due_time` is published. Then it delivers the published events, and fails if an error follows them.
    async fn wait_and_deliver_events(&mut self, due_time: Timestamp) -> SqlResult<()> {
        self.wait_for_acknowledgment().await;
        // Without an input, `due_time` can be far away or never come.
        tokio::select! {
            biased;
            _ = self.stream.get_alarm().wait_until_published(due_time) => {}
            result = self.access.wait_for_change() => return result,
        }
        let plan_end = self.access.get_plan_end();
        let mut published = self.access.wait_until_readable(due_time).await?;
        // The next call removes what the dataflow has computed after the end of its plan.
        if self.access.get_plan_end() != plan_end {
            return Ok(());
        }
        if self.envelope.with_progress {
            published = published.min(wait_until_in_lineage(&self.access.watch_lineage(), due_time).await);
        }
        let input_bytes = self.sequencer.get_buffered_bytes();
        self.sequencer.deliver_events(published, &self.access.watch_lineage().borrow(), &mut self.events);
        self.output_bytes += input_bytes - self.sequencer.get_buffered_bytes();
        match self.evaluation.get_failure() {
            Some(failure) if failure.timestamp <= published && !self.sequencer.is_finished() => {
                Err(failure.error.clone())
            }
            _ => Ok(()),
        }
    }

    /// Reserves what the subscription holds, and `input_bytes` more.
    fn resize_memory(&self, input_bytes: usize) -> SqlResult<()> {
        let held_bytes = self.evaluation.get_state_bytes() + self.sequencer.get_buffered_bytes() + self.output_bytes;
        self.memory.resize(held_bytes + self.evaluation.get_backlog_bytes() + input_bytes)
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
