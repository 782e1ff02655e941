//! The rounds of one or more programs, in lockstep: local steps alternate with one call for all peeks.
//!
//! The statements of a pipelined transaction therefore cost one request per worker, as a join does.

use std::sync::Arc;

use smallvec::SmallVec;
use tidemark_client::concatenate_batches;
use tidemark_protocol::peek::Peek;
use tidemark_repr::memory::MemoryPart;
use tidemark_repr::work::{INLINE_QUOTA, Work, try_within_quota};
use tidemark_repr::{Datum, Row, SqlError, SqlResult};

use super::budget::run_on_pool;
use super::execution::{ContextCache, Execution, unpack_parameters};
use super::fetch::Fetch;
use super::lookup::FetchSummary;
use super::program::Program;
use crate::transaction::Transaction;
use crate::{ReadSource, StatementContext};

/// The work of one round, or of the keys of one fetch, on the calling task. It lets a dashboard sort a thousand rows
/// without waiting behind large queries.
const ROUND_QUOTA: Work = 2 * INLINE_QUOTA;

/// A program with the state of its execution.
struct Job<'a> {
    program: &'a Arc<Program>,
    execution: Execution,
}

impl<'a> Job<'a> {
    fn list_fetches(&self, round_index: usize) -> &'a [Fetch] {
        self.program.rounds.get(round_index).map_or(&[], |round| &round.fetches)
    }

    fn list_summaries(&self, round_index: usize) -> &'a [FetchSummary] {
        self.program.rounds.get(round_index).map_or(&[], |round| &round.summaries)
    }

    /// Builds the peeks of a fetch with many keys or with expensive constants.
    async fn build_peeks_on_pool(&self, round_index: usize, fetch_index: usize) -> SqlResult<Vec<Peek>> {
        let Execution { ref parameters, ref slots, limit_bytes, .. } = self.execution;
        let (program, parameters, slots) = (self.program.clone(), parameters.clone(), slots.clone());
        run_on_pool(move || {
            let (parameters, mut peeks) = (unpack_parameters(&parameters), Vec::new());
            let fetch = &program.rounds[round_index].fetches[fetch_index];
            fetch.build_peeks(&parameters, &slots, limit_bytes, &mut peeks).map(|()| peeks)
        })
        .await
    }

    async fn run_on_pool(&mut self) -> SqlResult<()> {
        let (program, mut execution) = (self.program.clone(), std::mem::take(&mut self.execution));
        let work = move || execution.run_round(&program).map(|()| execution);
        self.execution = run_on_pool(work).await?;
        Ok(())
    }
}

/// Programs that run together. They see the writes of `transaction` and add to its read set.
pub(crate) struct Batch<'a> {
    transaction: &'a Transaction,
    context: &'a StatementContext<'a>,
    context_values: ContextCache,
    /// The programs before the first one that failed.
    jobs: SmallVec<[Job<'a>; 1]>,
    error: Option<SqlError>,
}

impl<'a> Batch<'a> {
    pub(crate) fn new(transaction: &'a Transaction, context: &'a StatementContext<'a>, capacity: usize) -> Self {
        Self {
            transaction,
            context,
            context_values: ContextCache::default(),
            jobs: SmallVec::with_capacity(capacity),
            error: None,
        }
    }

    /// Appends a program, or the error that preparing it gave. It has no effect after an error.
    pub(crate) fn add_program<'p>(
        &mut self,
        program: SqlResult<&'a Arc<Program>>,
        parameters: impl Iterator<Item = Datum<'p>>,
    ) {
        if self.error.is_some() {
            return;
        }
        let job = program.and_then(|program| {
            Ok(Job { program, execution: Execution::new(program, parameters, self.context, &mut self.context_values)? })
        });
        match job {
            Ok(job) => self.jobs.push(job),
            Err(error) => self.error = Some(error),
        }
    }

    /// Returns the rows of each program up to the first one that failed, followed by its error.
    pub(crate) fn take_results(&mut self) -> impl Iterator<Item = SqlResult<Vec<Row>>> {
        self.jobs.iter_mut().map(|job| Ok(std::mem::take(&mut job.execution.result))).chain(self.error.take().map(Err))
    }

    fn fail_job(&mut self, index: usize, error: SqlError) {
        self.jobs.truncate(index);
        self.error = Some(error);
    }

    pub(crate) async fn run_rounds(&mut self, source: &impl ReadSource) {
        for round_index in 0.. {
            self.run_local_steps(round_index).await;
            if self.jobs.iter().all(|job| job.program.rounds.len() <= round_index + 1) {
                return;
            }
            let Err(error) = run_fetches(&mut self.jobs, round_index, self.transaction, self.context, source).await
            else {
                continue;
            };
            if self.jobs.len() == 1 {
                return self.fail_job(0, error);
            }
            Box::pin(self.find_failed_fetch(round_index, source)).await;
        }
    }

    async fn run_local_steps(&mut self, round_index: usize) {
        for (index, job) in self.jobs.iter_mut().enumerate().filter(|(_, job)| round_index < job.program.rounds.len()) {
            job.execution.begin_round(round_index);
            let result = match try_within_quota(ROUND_QUOTA, || job.execution.run_round(job.program)) {
                Some(result) => result,
                None => Box::pin(job.run_on_pool()).await,
            };
            if let Err(error) = result {
                return self.fail_job(index, error);
            }
        }
    }

    /// Repeats the fetches of a round one program at a time, so that an error is reported for the right one.
    async fn find_failed_fetch(&mut self, round_index: usize, source: &impl ReadSource) {
        for index in 0..self.jobs.len() {
            if let Err(error) =
                run_fetches(&mut self.jobs[index..=index], round_index, self.transaction, self.context, source).await
            {
                return self.fail_job(index, error);
            }
        }
    }
}

/// Executes one program with the parameters of `context`.
pub(crate) async fn execute_program(
    program: &Arc<Program>,
    transaction: &Transaction,
    context: &StatementContext<'_>,
    source: &impl ReadSource,
) -> SqlResult<Vec<Row>> {
    let mut batch = Batch::new(transaction, context, 1);
    batch.add_program(Ok(program), context.parameters.iter().copied());
    batch.run_rounds(source).await;
    batch.take_results().next().unwrap_or(Ok(Vec::new()))
}

/// Runs all rounds of `execution`, and returns it with its result.
pub(super) async fn complete_execution(
    program: &Arc<Program>,
    execution: Execution,
    transaction: &Transaction,
    context: &StatementContext<'_>,
    source: &impl ReadSource,
) -> SqlResult<Execution> {
    let mut batch = Batch::new(transaction, context, 1);
    batch.jobs.push(Job { program, execution });
    batch.run_rounds(source).await;
    batch.error.map_or_else(|| Ok(batch.jobs.remove(0).execution), Err)
}

/// Sends the peeks of one round of all `jobs` at once and fills their slots.
async fn run_fetches(
    jobs: &mut [Job<'_>],
    round_index: usize,
    transaction: &Transaction,
    context: &StatementContext<'_>,
    source: &impl ReadSource,
) -> SqlResult<()> {
    let (is_recording, writes) = (transaction.begin_reads(), transaction.get_writes());
    // A larger answer would be allocated, and then refused by its reservation.
    let max_bytes = MemoryPart::Statements.bound_bytes(context.memory_limit_bytes);
    // The state takes the memory of a worker, so this node's limit does not bound it.
    let set_limits =
        |peek: &mut Peek| (peek.max_bytes, peek.max_state_bytes) = (max_bytes, Some(context.memory_limit_bytes));
    let mut peeks = Vec::with_capacity(jobs.iter().map(|job| job.list_fetches(round_index).len()).sum());
    let mut peek_counts = SmallVec::<[u32; 32]>::new();
    let mut overlays = Vec::new();
    for (job_index, job) in jobs.iter().enumerate() {
        let parameters = unpack_parameters(&job.execution.parameters);
        let (summaries, mut previous_key) = (job.list_summaries(round_index), None);
        for (fetch_index, fetch) in job.list_fetches(round_index).iter().enumerate() {
            if job.execution.is_filled(summaries[fetch_index].output) {
                peek_counts.push(0);
                continue;
            }
            let start = peeks.len();
            let build_peeks = |peeks: &mut _| fetch.build_peeks(&parameters, &job.execution.slots, max_bytes, peeks);
            if let Some(peek) = summaries[fetch_index].build_peek(&parameters, &mut previous_key, max_bytes) {
                peeks.push(peek);
            } else if let Some(result) = try_within_quota(ROUND_QUOTA, || build_peeks(&mut peeks)) {
                result?;
            } else {
                peeks.truncate(start);
                peeks.extend(Box::pin(job.build_peeks_on_pool(round_index, fetch_index)).await?);
            }
            peek_counts.push((peeks.len() - start) as u32);
            if is_recording {
                Box::pin(transaction.resolve_kept_columns(&fetch.item, context, source)).await?;
                transaction.record_fetch(fetch, &parameters, &job.execution.slots, &peeks[start..], context.timestamp);
                overlays
                    .extend(writes.list_own_rows(&fetch.item, &peeks[start..]).map(|rows| (job_index, fetch, rows)));
            }
        }
    }
    peeks.iter_mut().for_each(set_limits);
    let rebuild_peeks = || {
        let mut peeks = Vec::new();
        for job in jobs.iter() {
            let parameters = unpack_parameters(&job.execution.parameters);
            for fetch in job.list_fetches(round_index).iter().filter(|fetch| !job.execution.is_filled(fetch.output)) {
                fetch.build_keyed_peeks(&parameters, &job.execution.slots, max_bytes, &mut peeks).ok()?;
            }
        }
        peeks.iter_mut().for_each(|keyed| set_limits(&mut keyed.peek));
        Some(peeks)
    };
    let batches = if peeks.is_empty() { Vec::new() } else { source.peek_all(context, peeks, &rebuild_peeks).await? };
    let (mut batches, mut peek_counts) = (batches.into_iter(), peek_counts.into_iter());
    for job in jobs.iter_mut() {
        for (summary, peek_count) in job.list_summaries(round_index).iter().zip(&mut peek_counts) {
            if job.execution.is_filled(summary.output) {
                continue;
            }
            let rows = concatenate_batches(batches.by_ref().take(peek_count as usize));
            job.execution.charge_bytes(rows.get_byte_size())?;
            job.execution.slots[summary.output] = rows;
        }
    }
    for (job_index, fetch, own_rows) in overlays {
        let rows = &mut jobs[job_index].execution.slots[fetch.output];
        *rows = writes.overlay_rows(&fetch.item, rows, own_rows);
    }
    Ok(())
}
