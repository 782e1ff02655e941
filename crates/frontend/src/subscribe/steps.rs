//! Steps a subscription's dataflow so that an interrupted statement loses nothing.
//!
//! A step cannot be abandoned, and may be long. So it runs as a job that belongs to the subscription, not to the `FETCH`
//! that has started it. It ends early only when the subscription is dropped.

use tidemark_client::StreamAdvance;
use tidemark_dataflow::Dataflow;
use tidemark_repr::panic_scope::contain_panics;
use tidemark_repr::work::{INLINE_QUOTA, estimate_row_work, run_without_waiting};
use tidemark_repr::{SqlResult, Timestamp, UpdateBatch};
use tidemark_runtime::pool::{self, Priority, Task};

/// A step starts no further timestamp once its output has this size, because a small input can have a large output.
/// Producing it takes far longer than starting the next step.
const MAX_STEP_OUTPUT_BYTES: usize = 4 << 20;

/// The outputs of the timestamps of one step, and the first time that it has not completed.
type StepResult = SqlResult<(Vec<UpdateBatch>, Timestamp)>;

/// What a step takes along.
struct StepState {
    dataflow: Dataflow,
    /// The start of the subscription, until the dataflow has completed it.
    pending_as_of: Option<Timestamp>,
    /// The part of an advance that the last step has left.
    backlog: Option<StreamAdvance>,
}

impl StepState {
    fn process_advance(&mut self, mut advance: StreamAdvance) -> StepResult {
        let mut updates = advance.updates.iter().map(|update| (update.source, &update.batch)).peekable();
        let mut outputs = Vec::new();
        if let Some(as_of) = self.pending_as_of.take() {
            while let Some((source_index, batch)) = updates.next_if(|(_, batch)| batch.timestamp <= as_of) {
                self.dataflow.push(source_index, batch)?;
            }
            outputs.push(self.dataflow.step(as_of)?);
        }
        let mut output_bytes: usize = outputs.iter().map(UpdateBatch::get_byte_size).sum();
        loop {
            let next_input = updates.peek().map(|(_, batch)| batch.timestamp);
            let next_wakeup = self.dataflow.get_next_wakeup().filter(|wakeup| *wakeup < advance.upper);
            let Some(timestamp) = next_input.into_iter().chain(next_wakeup).min() else { break };
            if output_bytes >= MAX_STEP_OUTPUT_BYTES {
                advance.updates.drain(..advance.updates.partition_point(|update| update.batch.timestamp < timestamp));
                self.backlog = Some(advance);
                return Ok((outputs, timestamp));
            }
            let inputs = std::iter::from_fn(|| updates.next_if(|(_, batch)| batch.timestamp == timestamp));
            self.dataflow.advance_to(timestamp + 1, inputs, |batch| {
                output_bytes += batch.get_byte_size();
                outputs.push(batch);
            })?;
        }
        Ok((outputs, advance.upper))
    }
}

/// A dataflow with at most one step in progress.
pub struct SteppedDataflow {
    /// `None` while `job` has it.
    state: Option<Box<StepState>>,
    job: Option<Task<(Box<StepState>, StepResult)>>,
    /// Whether the dataflow only consolidates its input, so that the cost of a step is known.
    is_passthrough: bool,
}

impl SteppedDataflow {
    pub fn new(dataflow: Dataflow, as_of: Timestamp, is_passthrough: bool) -> Self {
        Self {
            state: Some(Box::new(StepState { dataflow, pending_as_of: Some(as_of), backlog: None })),
            job: None,
            is_passthrough,
        }
    }

    /// Returns the dataflow, which must have no step in progress.
    pub fn get_dataflow(&self) -> &Dataflow {
        &self.state.as_ref().expect("no step is in progress").dataflow
    }

    /// Returns the input that must be stepped before any further advance. No step may be in progress.
    pub fn take_backlog(&mut self) -> Option<StreamAdvance> {
        self.state.as_mut().expect("no step is in progress").backlog.take()
    }

    /// Returns the size of what [`Self::take_backlog`] would return.
    pub fn get_backlog_bytes(&self) -> usize {
        let backlog = self.state.iter().flat_map(|state| &state.backlog);
        backlog.flat_map(|advance| &advance.updates).map(|update| update.batch.get_byte_size()).sum()
    }

    /// Returns the result of a step that is certain to be short. Otherwise [`Self::wait_for_step`] must follow.
    pub fn start_step(&mut self, advance: StreamAdvance) -> Option<StepResult> {
        let mut state = self.state.take().expect("no step is in progress");
        let rows = advance.updates.iter().map(|update| &update.batch.rows);
        let input_work: u64 = rows.map(|rows| estimate_row_work(rows.len(), rows.get_byte_size())).sum();
        let has_wakeup = state.dataflow.get_next_wakeup().is_some_and(|wakeup| wakeup < advance.upper);
        let is_idle = input_work == 0 && !has_wakeup && state.pending_as_of.is_none();
        if is_idle || self.is_passthrough && input_work <= INLINE_QUOTA {
            let result = run_without_waiting(|| state.process_advance(advance));
            self.state = Some(state);
            return Some(result);
        }
        self.job = Some(pool::spawn_job(Priority::Background, move || {
            let result = contain_panics(|| state.process_advance(advance));
            (state, result)
        }));
        None
    }

    /// Waits for the result of the step in progress, if there is one. Cancel safe.
    pub async fn wait_for_step(&mut self) -> Option<StepResult> {
        let (state, result) = self.job.as_mut()?.await;
        (self.state, self.job) = (Some(state), None);
        Some(result)
    }
}
