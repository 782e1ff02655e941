//! Construction of pipelines. Projections only rename registers, so they cost nothing at run time.

use tidemark_expr::{JoinKey, JoinKind, ScalarExpr, TableFunction};
use tidemark_sql::optimizer::scalar::remap_columns;

use super::pipeline::{Input, JoinStage, Pipeline, Stage};
use super::program::Slot;

/// A pipeline under construction. Expressions passed to it read its current output columns.
#[derive(Clone)]
pub(super) struct Stream {
    pipeline: Pipeline,
    /// The number of columns of the source slot.
    source_arity: usize,
}

impl Stream {
    /// Creates the stream of all rows and columns of `slot`.
    pub(super) fn new(slot: Slot, arity: usize) -> Self {
        Self::with_columns(slot, arity, (0..arity).collect())
    }

    /// Creates the stream of the ascending `columns` of `slot`.
    pub(super) fn with_columns(slot: Slot, source_arity: usize, columns: Vec<usize>) -> Self {
        let register_count = columns.len();
        let source = Input { slot, columns, first_register: 0 };
        let output = (0..register_count).collect();
        Self { pipeline: Pipeline { source, stages: Vec::new(), register_count, output }, source_arity }
    }

    pub(super) fn get_arity(&self) -> usize {
        self.pipeline.output.len()
    }

    /// Returns the source slot if the stream leaves it unchanged.
    pub(super) fn as_slot(&self) -> Option<Slot> {
        let Pipeline { source, stages, output, .. } = &self.pipeline;
        (stages.is_empty() && output.iter().map(|register| source.columns[*register]).eq(0..self.source_arity))
            .then_some(source.slot)
    }

    /// Returns whether the stream can be the right input of a join without being materialized.
    pub(super) fn is_joinable(&self, allows_filter: bool) -> bool {
        self.pipeline.stages.iter().all(|stage| allows_filter && matches!(stage, Stage::Filter(_)))
    }

    /// Returns the source and the right input of each join, each with whether it may be padded with NULLs.
    fn list_inputs(&self) -> impl Iterator<Item = (&Input, bool)> {
        let joined = self.pipeline.stages.iter().filter_map(|stage| match stage {
            Stage::Join(join) => Some((&join.right, join.kind == JoinKind::Left)),
            _ => None,
        });
        std::iter::once((&self.pipeline.source, false)).chain(joined)
    }

    pub(super) fn list_slots(&self) -> Vec<Slot> {
        self.list_inputs().map(|(input, _)| input.slot).collect()
    }

    /// Finds one slot whose rows contain every combination of values that `columns` take, and the
    /// corresponding columns of that slot. NULL padding counts only if `needs_padding` is set.
    pub(super) fn find_origin(&self, columns: &[usize], needs_padding: bool) -> Option<(Slot, Vec<usize>)> {
        let mut inputs = self.list_inputs().filter(|(_, is_padded)| !(needs_padding && *is_padded));
        inputs.find_map(|(input, _)| {
            let find_column = |column: &usize| {
                input.columns.get(self.pipeline.output[*column].checked_sub(input.first_register)?).copied()
            };
            Some((input.slot, columns.iter().map(find_column).collect::<Option<_>>()?))
        })
    }

    pub(super) fn into_pipeline(self) -> Pipeline {
        self.pipeline
    }

    fn bind_registers(&self, expression: &ScalarExpr) -> ScalarExpr {
        remap_columns(expression.clone(), |column| self.pipeline.output[column])
    }

    /// Appends `count` output columns and returns the register of the first.
    fn allocate_registers(&mut self, count: usize) -> usize {
        let first_register = self.pipeline.register_count;
        self.pipeline.register_count += count;
        self.pipeline.output.extend(first_register..first_register + count);
        first_register
    }

    pub(super) fn project(mut self, columns: impl IntoIterator<Item = usize>) -> Self {
        self.pipeline.output = columns.into_iter().map(|column| self.pipeline.output[column]).collect();
        self
    }

    /// Passes on each copy of a row separately, so that a volatile function is called once for each.
    pub(super) fn split_copies_if(mut self, is_volatile: bool) -> Self {
        self.pipeline.stages.extend(is_volatile.then_some(Stage::SplitCopies));
        self
    }

    pub(super) fn filter(mut self, predicates: &[ScalarExpr]) -> Self {
        if !predicates.is_empty() {
            let predicates = predicates.iter().map(|predicate| self.bind_registers(predicate)).collect();
            self.pipeline.stages.push(Stage::Filter(predicates));
        }
        self
    }

    pub(super) fn map(mut self, expressions: &[ScalarExpr]) -> Self {
        if !expressions.is_empty() {
            let first_register = self.allocate_registers(expressions.len());
            let expressions = expressions.iter().map(|expression| self.bind_registers(expression)).collect();
            self.pipeline.stages.push(Stage::Map { first_register, expressions });
        }
        self
    }

    pub(super) fn flat_map(
        mut self,
        function: &TableFunction,
        arguments: &[ScalarExpr],
        with_ordinality: bool,
    ) -> Self {
        let arguments = arguments.iter().map(|argument| self.bind_registers(argument)).collect();
        let first_register = self.allocate_registers(function.get_arity() + usize::from(with_ordinality));
        let function = function.clone();
        self.pipeline.stages.push(Stage::FlatMap { first_register, function, arguments, with_ordinality });
        self
    }

    /// Joins with `right`, which must be joinable. Its filters become part of the join condition.
    pub(super) fn join(mut self, kind: JoinKind, right: Stream, keys: &[JoinKey], residual: &[ScalarExpr]) -> Self {
        let left_arity = self.get_arity();
        let Pipeline { mut source, stages, register_count, output } = right.pipeline;
        let first_register = self.pipeline.register_count;
        source.first_register = first_register;
        self.pipeline.register_count += register_count;
        self.pipeline.output.extend(output.iter().map(|register| register + first_register));

        let mut predicates = Vec::new();
        for stage in stages {
            if let Stage::Filter(filters) = stage {
                predicates.extend(
                    filters.into_iter().map(|filter| remap_columns(filter, |register| register + first_register)),
                );
            }
        }
        predicates.extend(residual.iter().map(|predicate| self.bind_registers(predicate)));
        let bind_key = |key: &JoinKey| JoinKey {
            left: self.bind_registers(&key.left),
            right: remap_columns(key.right.clone(), |column| output[column] + first_register),
            nulls_equal: key.nulls_equal,
        };
        let keys = keys.iter().map(bind_key).collect();
        self.pipeline.stages.push(Stage::Join(JoinStage { kind, right: source, keys, residual: predicates }));
        if !kind.has_right_columns() {
            self.pipeline.output.truncate(left_arity);
        }
        self
    }
}
