//! The executable form of a query.

use tidemark_expr::{AggregateExpr, ContextValue, Finishing, RelationExpr, ScalarExpr};
use tidemark_repr::WorkingSet;

use super::fetch::Fetch;
use super::finishing::RowLimit;
use super::lookup::FetchSummary;
use super::pipeline::Pipeline;

/// The index of an intermediate result.
pub(super) type Slot = usize;

/// A lowered query. Expressions in it read parameters but no context values.
#[derive(Debug)]
pub(crate) struct Program {
    /// The rounds in execution order. The last one has no fetches.
    pub(super) rounds: Vec<Round>,
    pub(super) slot_count: usize,
    /// The slots that the caller fills with system relations, each with the relation's name.
    pub(super) system_slots: Vec<(Slot, String)>,
    /// The number of statement parameters that the program reads.
    pub(super) parameter_count: usize,
    /// Context values, which are passed as further parameters.
    pub(super) context_values: Vec<ContextValue>,
    pub(super) output: Slot,
    pub(super) finishing: Finishing,
    /// Whether a slot can have rows that the role may not see.
    pub(super) has_hidden_rows: bool,
    /// Whether it was lowered for a stream, and may read far more rows than the program for a whole execution.
    pub(super) reads_extra_rows: bool,
}

/// Local steps, followed by the fetches that they enable.
#[derive(Debug, Default)]
pub(super) struct Round {
    pub(super) steps: Vec<Step>,
    pub(super) fetches: Vec<Fetch>,
    /// One for each of `fetches`.
    pub(super) summaries: Vec<FetchSummary>,
}

/// A local computation that fills one slot.
#[derive(Debug)]
pub(super) struct Step {
    pub(super) output: Slot,
    pub(super) operation: Operation,
}

#[derive(Debug)]
pub(super) enum Operation {
    Values(Vec<Vec<ScalarExpr>>),
    Pipeline(Pipeline),
    /// A pipeline of which only the first rows are kept.
    Limit(Pipeline, RowLimit),
    /// A pipeline whose rows are aggregated.
    Aggregate {
        pipeline: Pipeline,
        group_key: Vec<ScalarExpr>,
        aggregates: Vec<AggregateExpr>,
    },
    /// The root operator of `node`, which the dataflow crate evaluates over `input`.
    Operator {
        node: Box<RelationExpr>,
        input: Slot,
    },
    Negate(Slot),
    /// The concatenation of `inputs`. With `has_negation`, opposite diffs cancel.
    Union {
        inputs: Vec<Slot>,
        has_negation: bool,
    },
    Recursive(Recursion),
}

/// `WITH RECURSIVE`.
#[derive(Debug)]
pub(super) struct Recursion {
    pub(super) initial: Slot,
    /// The slot from which `body` reads the rows of the previous iteration.
    pub(super) working: Slot,
    pub(super) body: Vec<Step>,
    /// The slot in which `body` leaves the rows of the next iteration.
    pub(super) next: Slot,
    pub(super) is_distinct: bool,
    pub(super) with_ordinality: bool,
    /// An unordered limit on the result, which can end an otherwise endless recursion.
    pub(super) limit: Option<RowLimit>,
    /// Only the rows that satisfy it count towards `limit`.
    pub(super) limit_filter: ScalarExpr,
}

impl Program {
    /// Returns whether an expression reads `mz_now()`.
    pub(crate) fn reads_timestamp(&self) -> bool {
        self.context_values.contains(&ContextValue::MzNow)
    }

    /// Adds the memory that every execution reads to `working_set`, without nested expressions.
    pub(crate) fn list_working_set(&self, working_set: &mut WorkingSet) {
        working_set.add_value(self);
        working_set.add_value(&*self.context_values);
        working_set.add_value(&*self.rounds);
        for Round { steps, fetches, summaries } in &self.rounds {
            working_set.add_value(&**summaries);
            let general_fetches = fetches.iter().zip(summaries).filter(|(_, summary)| !summary.is_lookup());
            general_fetches.for_each(|(fetch, _)| fetch.list_working_set(working_set));
            for step in steps {
                working_set.add_value(step);
                if let Operation::Pipeline(pipeline)
                | Operation::Limit(pipeline, _)
                | Operation::Aggregate { pipeline, .. } = &step.operation
                {
                    pipeline.list_working_set(working_set);
                }
            }
        }
    }

    /// Returns all fetches, each with the zero-based round in which it is sent.
    pub(crate) fn list_fetches(&self) -> impl Iterator<Item = (usize, &Fetch)> {
        let rounds = self.rounds.iter().enumerate();
        rounds.flat_map(|(index, round)| round.fetches.iter().map(move |fetch| (index, fetch)))
    }
}
