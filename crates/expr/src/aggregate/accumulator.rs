//! Accumulators.
use super::AggregateFunction;
use serde::{Deserialize, Serialize};
use tidemark_repr::{Arena, Datum, Diff, SqlResult};

/// The state of one aggregate for one group. It depends only on the net multiset of updates.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Accumulator(());

impl Accumulator {
    /// Creates the state of an empty group, which accepts retractions.
    pub fn new(_function: &AggregateFunction, _is_distinct: bool) -> Self {
        todo!()
    }
    /// Creates a state for positive diffs only, in which `min` and `max` keep a single value.
    pub fn new_monotonic(_function: &AggregateFunction, _is_distinct: bool) -> Self {
        todo!()
    }
    /// Adds `diff` occurrences of `arguments`.
    pub fn update(&mut self, _arguments: &[Datum<'_>], _diff: Diff) {
        todo!()
    }
    /// Adds all inputs of `other`, which was created in the same way.
    pub fn merge(&mut self, _other: &Self) {
        todo!()
    }
    /// Returns the result for the inputs so far.
    pub fn finish<'a>(
        &'a self,
        _function: &AggregateFunction,
        _arena: &'a Arena,
    ) -> SqlResult<Datum<'a>> {
        todo!()
    }
    /// Returns the approximate number of heap bytes, in constant time.
    pub fn get_heap_size(&self) -> usize {
        todo!()
    }
}
