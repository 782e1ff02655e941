//! Finds the scan of a program that can be read in chunks.
//!
//! A program whose scan returns only some rows computes the query over just those rows, with its lookups restricted to
//! their keys. If the scan reaches the output only as the source of pipelines, each output row derives from one of its rows.
//! The results for the chunks of the scan then add up to the whole result.
//!
//! A restricted slot is computed again for each chunk, so it must not be volatile. The streamed lowering modes ensure that.

use std::sync::Arc;

use tidemark_expr::ColumnOrder;
use tidemark_protocol::peek::Reduction;

use super::fetch::Fetch;
use super::pipeline::{Pipeline, Stage};
use super::program::{Operation, Program, Slot};

/// How the rows of a slot depend on those of the scan.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Dependence {
    None,
    /// They are complete for the keys of the scan's rows.
    Restricted,
    /// They are the union of their values for the chunks.
    Linear,
    Other,
}

/// A program that can run once for each chunk of one scan.
#[derive(Debug)]
pub(crate) struct StreamPlan {
    pub(crate) program: Arc<Program>,
    /// The index of the scan among the fetches of the first round.
    scan_index: usize,
    /// The columns of the scan's rows by which the chunks must be sorted.
    pub(super) order: Vec<ColumnOrder>,
    /// Whether each slot has the same rows for all chunks.
    pub(super) is_constant: Vec<bool>,
    /// Whether the chunks together cost about as much as one execution. A lookup of many rows per key can repeat them for each chunk.
    pub(crate) is_cheap: bool,
}

fn list_joined_slots(pipeline: &Pipeline) -> impl Iterator<Item = Slot> {
    pipeline.stages.iter().filter_map(|stage| match stage {
        Stage::Join(join) => Some(join.right.slot),
        Stage::Filter(_) | Stage::Map { .. } | Stage::FlatMap { .. } | Stage::SplitCopies => None,
    })
}

fn list_inputs(operation: &Operation) -> Vec<Slot> {
    match operation {
        Operation::Values(_) => Vec::new(),
        Operation::Pipeline(pipeline) | Operation::Limit(pipeline, _) | Operation::Aggregate { pipeline, .. } => {
            list_joined_slots(pipeline).chain([pipeline.source.slot]).collect()
        }
        Operation::Operator { input, .. } | Operation::Negate(input) => vec![*input],
        Operation::Union { inputs, .. } => inputs.clone(),
        Operation::Recursive(recursion) => {
            let body_inputs = recursion.body.iter().flat_map(|step| list_inputs(&step.operation));
            body_inputs.chain([recursion.initial, recursion.next]).collect()
        }
    }
}

fn find_dependence(operation: &Operation, slots: &[Dependence]) -> Dependence {
    // `Operation::Limit` drops only rows that a later operator or the finishing would drop.
    if let Operation::Pipeline(pipeline) | Operation::Limit(pipeline, _) = operation
        && slots[pipeline.source.slot] == Dependence::Linear
        && list_joined_slots(pipeline).all(|slot| slots[slot] <= Dependence::Restricted)
    {
        return Dependence::Linear;
    }
    match list_inputs(operation).into_iter().map(|slot| slots[slot]).max() {
        Some(Dependence::Linear) => Dependence::Other,
        dependence => dependence.unwrap_or(Dependence::None),
    }
}

/// Returns the columns by which `scan` sorts the chunks for the result of `program`, if it does.
fn find_chunk_order(program: &Program, scan: &Fetch) -> Option<Vec<ColumnOrder>> {
    // A limit has no order if equalities fix all sort columns.
    if program.finishing.order.is_empty() || scan.limit.as_ref().is_some_and(|limit| limit.order.is_empty()) {
        return Some(Vec::new());
    }
    // No other operator that passes a limit down is linear, so this is the order of the finishing.
    let order = &scan.limit.as_ref().filter(|_| scan.access.is_ordered())?.order;
    Some(order.iter().take(if scan.access.is_sorted() { usize::MAX } else { 1 }).cloned().collect())
}

impl StreamPlan {
    /// Returns the plan for the first scan of `program` that has one.
    pub(super) fn new(program: &Arc<Program>) -> Option<Self> {
        // The choice between the two executions would reveal the size of hidden rows.
        let scans = program.rounds[0].fetches.iter().enumerate().take_while(|_| !program.has_hidden_rows);
        let is_aggregated = |scan: &Fetch| scan.plan.as_ref().is_some_and(|plan| plan.reduction != Reduction::None);
        scans
            .filter(|(_, scan)| scan.key_slot.is_none() && !scan.is_unique_lookup() && !is_aggregated(scan))
            .find_map(|(scan_index, scan)| Self::with_scan(program, scan_index, find_chunk_order(program, scan)?))
    }

    fn with_scan(program: &Arc<Program>, scan_index: usize, order: Vec<ColumnOrder>) -> Option<Self> {
        let (mut slots, mut is_cheap) = (vec![Dependence::None; program.slot_count], !program.reads_extra_rows);
        slots[program.rounds[0].fetches[scan_index].output] = Dependence::Linear;
        for round in &program.rounds {
            round.steps.iter().for_each(|step| slots[step.output] = find_dependence(&step.operation, &slots));
            for fetch in &round.fetches {
                match fetch.key_slot.map(|slot| slots[slot]) {
                    None | Some(Dependence::None) => continue,
                    Some(Dependence::Other) => return None,
                    Some(_) => slots[fetch.output] = Dependence::Restricted,
                }
                is_cheap &= fetch.is_unique_lookup();
            }
        }
        let is_constant = slots.iter().map(|dependence| *dependence == Dependence::None).collect();
        (slots[program.output] == Dependence::Linear && !slots.contains(&Dependence::Other)).then(|| Self {
            program: program.clone(),
            scan_index,
            order,
            is_constant,
            is_cheap,
        })
    }

    /// Returns whether the query has a limit that the workers cannot apply to the scan.
    pub(crate) fn can_end_early(&self) -> bool {
        self.program.finishing.limit.is_some() && self.get_scan().limit.is_none()
    }

    pub(super) fn get_scan(&self) -> &Fetch {
        &self.program.rounds[0].fetches[self.scan_index]
    }
}
