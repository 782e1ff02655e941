//! Lowering of an optimized plan to a program.
//!
//! The right input of a join is lowered under a [`Restriction`]: only rows whose key occurs in the
//! left input matter. The restriction travels down to a fetch, which turns it into index lookups. It
//! passes only operators that keep the result exact for those keys; other rows may be missing.

use std::collections::HashMap;

use tidemark_catalog::Catalog;
use tidemark_expr::{
    AggregateExpr, ContextValue, Finishing, JoinKey, JoinKind, LocalId, RelationExpr, ScalarExpr, resolve_function,
};
use tidemark_repr::{SqlError, SqlResult, TimeZone};
use tidemark_sql::optimizer::scalar::remap_columns;
use tidemark_sql::optimizer::{Analyzer, COLLECTION_ROW_COUNT};

use super::access::JoinedColumn;
use super::fetch::Fetch;
use super::finishing::RowLimit;
use super::lookup::FetchSummary;
use super::order::{contains_negation, is_produced_in_order};
use super::prefix_join::find_prefix_length;
use super::program::{Operation, Program, Recursion, Round, Slot, Step};
use super::stream::Stream;
use crate::hidden_rows::HiddenRows;

/// What a program is used for, which limits what workers may evaluate.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum LoweringMode {
    /// Everything possible is pushed to the workers.
    Pushdown,
    /// Like `Pushdown`, but no volatile operator has a restricted input, so that a stream evaluates it once.
    Streamed,
    /// Like `Streamed`, but each collection is one read, in the requested order if an index has it, even if that reads more rows.
    SingleScans,
    /// Tables return whole rows, which the transaction's own writes can replace.
    OwnWrites,
    /// No limit is pushed, so ties are broken exactly as in a dataflow.
    Deterministic,
    /// Both `OwnWrites` and `Deterministic`.
    DeterministicOwnWrites,
}

impl LoweringMode {
    pub(super) fn is_deterministic(self) -> bool {
        matches!(self, Self::Deterministic | Self::DeterministicOwnWrites)
    }

    fn is_streamed(self) -> bool {
        matches!(self, Self::Streamed | Self::SingleScans)
    }
}

/// Only the rows that match some row of `left` in `keys` are needed.
#[derive(Clone)]
pub(super) struct Restriction<'a> {
    pub(super) left: &'a Stream,
    pub(super) keys: &'a [JoinKey],
    pub(super) columns: Vec<JoinedColumn>,
    pub(super) is_selective: bool,
}

/// What the consumer of a plan does not need.
#[derive(Clone, Default)]
pub(super) struct Hints<'a> {
    pub(super) restriction: Option<Restriction<'a>>,
    pub(super) limit: Option<RowLimit>,
}

impl<'a> Hints<'a> {
    /// Returns the hints for an input. `find_source` maps an output column to the input column that it
    /// copies. `keeps_rows` says that every input row yields at least one output row.
    pub(super) fn map_columns(&self, keeps_rows: bool, find_source: impl Fn(usize) -> Option<usize>) -> Hints<'a> {
        let mut restriction = self.restriction.clone();
        if let Some(restriction) = &mut restriction {
            restriction
                .columns
                .retain_mut(|joined| find_source(joined.column).map(|source| joined.column = source).is_some());
        }
        let mut limit = self.limit.clone().filter(|_| keeps_rows);
        limit.take_if(|limit| {
            !limit.order.iter_mut().all(|item| find_source(item.column).map(|source| item.column = source).is_some())
        });
        Hints { restriction, limit }
    }
}

pub(super) struct Lowering<'a> {
    pub(super) catalog: &'a Catalog,
    pub(super) mode: LoweringMode,
    pub(super) hidden_rows: &'a HiddenRows,
    analyzer: Analyzer<'a>,
    /// The steps in dependency order.
    steps: Vec<Step>,
    fetches: Vec<Fetch>,
    /// The first round in which each slot is filled.
    slot_rounds: Vec<usize>,
    system_slots: Vec<(Slot, String)>,
    bindings: HashMap<LocalId, Slot>,
    /// Fetches run once, so none may depend on an iteration.
    pub(super) is_in_recursion: bool,
    has_dropped_restriction: bool,
}

/// Lowers `plan`, which `optimize` returned.
pub(crate) fn lower_query(
    mut plan: RelationExpr,
    mut finishing: Finishing,
    catalog: &Catalog,
    mode: LoweringMode,
    hidden_rows: &HiddenRows,
) -> SqlResult<Program> {
    let (parameter_count, context_values) = replace_context_values(&mut plan, &mut finishing);
    let mut lowering = Lowering {
        catalog,
        mode,
        hidden_rows,
        analyzer: Analyzer::new(catalog),
        steps: Vec::new(),
        fetches: Vec::new(),
        slot_rounds: Vec::new(),
        system_slots: Vec::new(),
        bindings: HashMap::new(),
        is_in_recursion: false,
        has_dropped_restriction: false,
    };
    let Finishing { order, limit, offset, .. } = finishing.clone();
    let limit = limit.is_some().then_some(RowLimit { order, limit, offset });
    let output = lowering.lower_to_slot(&plan, &Hints { restriction: None, limit })?;

    let Lowering { steps, fetches, slot_rounds, system_slots, has_dropped_restriction, .. } = lowering;
    let mut rounds = Vec::new();
    rounds.resize_with(slot_rounds.iter().max().map_or(1, |last| last + 1), Round::default);
    steps.into_iter().for_each(|step| rounds[slot_rounds[step.output]].steps.push(step));
    fetches.into_iter().for_each(|fetch| rounds[slot_rounds[fetch.output] - 1].fetches.push(fetch));
    rounds.iter_mut().for_each(|round| round.summaries = round.fetches.iter().map(FetchSummary::new).collect());
    let slot_count = slot_rounds.len();
    Ok(Program {
        rounds,
        slot_count,
        system_slots,
        parameter_count,
        context_values,
        output,
        finishing,
        has_hidden_rows: !hidden_rows.is_empty(),
        reads_extra_rows: has_dropped_restriction || mode == LoweringMode::SingleScans,
    })
}

/// Turns context values into further parameters, so that an execution never copies an expression.
/// Returns the number of statement parameters and the context values that follow them.
fn replace_context_values(plan: &mut RelationExpr, finishing: &mut Finishing) -> (usize, Vec<ContextValue>) {
    let mut visit_nodes = |mut visitor: &mut dyn FnMut(&mut ScalarExpr)| {
        plan.visit_mut(&mut |plan| {
            plan.list_scalars_mut().into_iter().for_each(|scalar| scalar.visit_mut(&mut visitor))
        });
        finishing.limit.iter_mut().chain(&mut finishing.offset).for_each(|scalar| scalar.visit_mut(&mut visitor));
    };
    let mut parameter_count = 0;
    visit_nodes(&mut |node| {
        if let ScalarExpr::Parameter(index) = node {
            parameter_count = parameter_count.max(*index + 1);
        }
    });
    let mut values = Vec::new();
    visit_nodes(&mut |node| {
        if let ScalarExpr::Context(value) = node {
            let index = values.iter().position(|known| known == value).unwrap_or_else(|| {
                values.push(value.clone());
                values.len() - 1
            });
            *node = ScalarExpr::Parameter(parameter_count + index);
        }
    });
    (parameter_count, values)
}

pub(super) fn has_volatile_scalar(plan: &RelationExpr) -> bool {
    plan.list_scalars().into_iter().any(ScalarExpr::is_volatile)
}

/// If `plan` only selects columns of a recursion, returns both.
pub(super) fn find_projected_recursion(plan: &RelationExpr) -> Option<(&RelationExpr, Vec<usize>)> {
    match plan {
        RelationExpr::Recursive { .. } => Some((plan, (0..plan.get_arity()).collect())),
        RelationExpr::Project { input, columns } if matches!(**input, RelationExpr::Recursive { .. }) => {
            Some((input, columns.clone()))
        }
        _ => None,
    }
}

impl Lowering<'_> {
    fn allocate_slot(&mut self, inputs: &[Slot], round_trip_count: usize) -> Slot {
        let round = inputs.iter().map(|input| self.slot_rounds[*input]).max().unwrap_or(0);
        self.slot_rounds.push(round + round_trip_count);
        self.slot_rounds.len() - 1
    }

    pub(super) fn add_step(&mut self, inputs: &[Slot], operation: Operation) -> Slot {
        let output = self.allocate_slot(inputs, 0);
        self.steps.push(Step { output, operation });
        output
    }

    /// Returns a slot with the rows of all `inputs`, none of which has a negation.
    pub(super) fn concatenate_slots(&mut self, inputs: Vec<Slot>) -> Slot {
        match inputs[..] {
            [slot] => slot,
            _ => self.add_step(&inputs.clone(), Operation::Union { inputs, has_negation: false }),
        }
    }

    /// Returns whether the rows of `slot` depend on no fetch.
    pub(super) fn is_constant_slot(&self, slot: Slot) -> bool {
        self.slot_rounds[slot] == 0
    }

    /// Returns whether `slot` can have rows that a barrier hides from the role.
    pub(super) fn may_have_hidden_rows(&self, slot: Slot) -> bool {
        let is_hidden = |fetch: &Fetch| self.hidden_rows.collections.contains(&fetch.item.id);
        !self.hidden_rows.is_empty()
            && !self.is_constant_slot(slot)
            && self.fetches.iter().find(|fetch| fetch.output == slot).is_none_or(is_hidden)
    }

    /// Adds `fetch` and assigns its output slot.
    pub(super) fn add_fetch(&mut self, mut fetch: Fetch) -> Slot {
        let output = self.allocate_slot(fetch.key_slot.as_slice(), 1);
        fetch.output = output;
        self.fetches.push(fetch);
        output
    }

    pub(super) fn materialize_stream(&mut self, stream: Stream) -> Slot {
        stream
            .as_slot()
            .unwrap_or_else(|| self.add_step(&stream.list_slots(), Operation::Pipeline(stream.into_pipeline())))
    }

    fn restart_stream(&mut self, stream: Stream) -> Stream {
        let arity = stream.get_arity();
        Stream::new(self.materialize_stream(stream), arity)
    }

    fn lower_to_slot(&mut self, plan: &RelationExpr, hints: &Hints<'_>) -> SqlResult<Slot> {
        let mut hints = hints.clone();
        if let Some(limit) = hints.limit.as_mut().filter(|limit| is_produced_in_order(plan, &limit.order)) {
            limit.order.clear();
        }
        let stream = self.lower_plan(plan, &hints)?;
        let limit = hints.limit.filter(|_| !self.mode.is_deterministic());
        Ok(match limit.filter(|_| stream.as_slot().is_none()) {
            Some(limit) => self.add_step(&stream.list_slots(), Operation::Limit(stream.into_pipeline(), limit)),
            None => self.materialize_stream(stream),
        })
    }

    pub(super) fn add_aggregation(
        &mut self,
        input: Stream,
        group_key: Vec<ScalarExpr>,
        aggregates: Vec<AggregateExpr>,
    ) -> Slot {
        self.add_step(
            &input.list_slots(),
            Operation::Aggregate { pipeline: input.into_pipeline(), group_key, aggregates },
        )
    }

    fn lower_plan(&mut self, plan: &RelationExpr, hints: &Hints<'_>) -> SqlResult<Stream> {
        if let Some(stream) = self.lower_fetch(plan, hints)? {
            return Ok(stream);
        }
        let is_volatile = has_volatile_scalar(plan);
        let unrestricted_hints;
        let hints = if is_volatile && self.mode.is_streamed() && hints.restriction.is_some() {
            self.has_dropped_restriction = true;
            unrestricted_hints = Hints { restriction: None, limit: hints.limit.clone() };
            &unrestricted_hints
        } else {
            hints
        };
        let select_prefix = |input: &RelationExpr, keeps_rows| {
            let arity = input.get_arity();
            hints.map_columns(keeps_rows, |column| (column < arity).then_some(column))
        };
        let stream = match plan {
            RelationExpr::Project { input, columns } => self
                .lower_plan(input, &hints.map_columns(true, |column| Some(columns[column])))?
                .project(columns.clone()),
            RelationExpr::Map { input, expressions } => {
                self.lower_plan(input, &select_prefix(input, true))?.split_copies_if(is_volatile).map(expressions)
            }
            RelationExpr::Filter { input, predicates } => {
                let stream = match find_projected_recursion(input).filter(|_| !is_volatile) {
                    Some((recursion, columns)) => {
                        let filter = remap_columns(ScalarExpr::And(predicates.clone()), |column| columns[column]);
                        Stream::new(self.lower_recursion(recursion, filter, hints)?, recursion.get_arity())
                            .project(columns)
                    }
                    None => self.lower_plan(input, &select_prefix(input, false))?,
                };
                stream.split_copies_if(is_volatile).filter(predicates)
            }
            RelationExpr::FlatMap { input, function, arguments, with_ordinality } => self
                .lower_plan(input, &select_prefix(input, false))?
                .split_copies_if(is_volatile)
                .flat_map(function, arguments, *with_ordinality),
            RelationExpr::BinaryJoin { kind: JoinKind::Full, left, right, keys, residual } => {
                self.lower_full_join(left, right, keys, residual)?
            }
            RelationExpr::BinaryJoin { kind, left, right, keys, residual } => {
                let stream = self.lower_plan(left, &select_prefix(left, *kind == JoinKind::Left))?;
                let is_restricted = hints.restriction.as_ref().is_some_and(|restriction| restriction.is_selective);
                let is_selective = is_restricted || self.analyzer.estimate_rows(left) < COLLECTION_ROW_COUNT / 100.0;
                let mut right = self.lower_right_input(&stream, right, keys, is_selective)?;
                if is_volatile {
                    right = self.restart_stream(right.split_copies_if(true));
                }
                if self.mode.is_deterministic() && !kind.has_right_columns() {
                    right = self.evaluate_right_keys(right, keys);
                }
                stream.split_copies_if(is_volatile).join(*kind, right, keys, residual)
            }
            RelationExpr::Let { id, value, body } => {
                let slot = self.lower_to_slot(value, &Hints::default())?;
                self.bindings.insert(*id, slot);
                self.analyzer.add_binding(*id, value);
                self.lower_plan(body, hints)?
            }
            _ => return Ok(Stream::new(self.lower_blocking(plan, hints)?, plan.get_arity())),
        };
        // A stream may be evaluated twice, the first time for lookup keys, so it must be repeatable.
        Ok(if is_volatile { self.restart_stream(stream) } else { stream })
    }

    fn lower_right_input(
        &mut self,
        left: &Stream,
        right: &RelationExpr,
        keys: &[JoinKey],
        is_selective: bool,
    ) -> SqlResult<Stream> {
        let columns = keys.iter().enumerate().filter_map(|(key_index, key)| {
            Some(JoinedColumn { column: key.right.as_column()?, key_index, nulls_equal: key.nulls_equal })
        });
        let restriction =
            (!self.is_in_recursion).then(|| Restriction { left, keys, columns: columns.collect(), is_selective });
        let stream = self.lower_plan(right, &Hints { restriction, limit: None })?;
        let is_small = self.analyzer.estimate_rows(right) <= 1.0;
        // A join evaluates its keys before the filters that it takes over.
        let allows_filter = is_small && self.hidden_rows.is_empty() && !keys.iter().any(|key| key.right.can_fail());
        Ok(if stream.is_joinable(allows_filter) { stream } else { self.restart_stream(stream) })
    }

    /// Makes every row of `right` raise the errors of its `keys`, as in a dataflow. A nested loop stops at the first match.
    fn evaluate_right_keys(&mut self, right: Stream, keys: &[JoinKey]) -> Stream {
        let evaluate_key =
            |key: &JoinKey| ScalarExpr::new_not(ScalarExpr::new_is_null(ScalarExpr::new_is_null(key.right.clone())));
        let predicates: Vec<_> = keys.iter().filter(|key| key.right.can_fail()).map(evaluate_key).collect();
        if predicates.is_empty() {
            return right;
        }
        let checked = self.restart_stream(right).filter(&predicates);
        self.restart_stream(checked)
    }

    /// Lowers a full join to a left join and the right rows that have no match.
    fn lower_full_join(
        &mut self,
        left: &RelationExpr,
        right: &RelationExpr,
        keys: &[JoinKey],
        residual: &[ScalarExpr],
    ) -> SqlResult<Stream> {
        let (left_arity, right_arity) = (left.get_arity(), right.get_arity());
        let left = Stream::new(self.lower_to_slot(left, &Hints::default())?, left_arity);
        let right = Stream::new(self.lower_to_slot(right, &Hints::default())?, right_arity);
        let positions: Vec<usize> = (right_arity..right_arity + left_arity).chain(0..right_arity).collect();
        let (joined, unmatched) = if residual.iter().any(ScalarExpr::is_volatile) {
            // A second evaluation would match other rows, so each right row gets an identifier that the join outputs.
            let row_id =
                ScalarExpr::new_call(resolve_function("gen_random_uuid", &[], TimeZone::UTC)?.function, Vec::new());
            let right = self.restart_stream(right.split_copies_if(true).map(&[row_id]));
            let joined =
                self.restart_stream(left.split_copies_if(true).join(JoinKind::Left, right.clone(), keys, residual));
            let [own_id, joined_id] = [right_arity, left_arity + right_arity].map(ScalarExpr::Column);
            let key = JoinKey { left: own_id, right: joined_id, nulls_equal: false };
            let unmatched = right.join(JoinKind::Anti, joined.clone(), &[key], &[]);
            (joined.project(0..left_arity + right_arity), unmatched.project(0..right_arity))
        } else {
            let swapped_keys: Vec<JoinKey> = keys.iter().cloned().map(tidemark_sql::optimizer::swap_key).collect();
            let swap_predicate = |predicate: &ScalarExpr| remap_columns(predicate.clone(), |column| positions[column]);
            let swapped_residual: Vec<ScalarExpr> = residual.iter().map(swap_predicate).collect();
            let unmatched = right.clone().join(JoinKind::Anti, left.clone(), &swapped_keys, &swapped_residual);
            (left.join(JoinKind::Left, right, keys, residual), unmatched)
        };
        let unmatched = unmatched.map(&vec![ScalarExpr::new_null(); left_arity]).project(positions);
        let inputs = [joined, unmatched].map(|stream| self.materialize_stream(stream));
        let slot = self.concatenate_slots(inputs.to_vec());
        Ok(Stream::new(slot, left_arity + right_arity))
    }

    /// Lowers a leaf, or an operator that needs its whole input.
    fn lower_blocking(&mut self, plan: &RelationExpr, hints: &Hints<'_>) -> SqlResult<Slot> {
        let select_key = |key: &[usize]| hints.map_columns(false, |column| key.contains(&column).then_some(column));
        let (input, input_hints) = match plan {
            RelationExpr::Values { rows, .. } => return Ok(self.add_step(&[], Operation::Values(rows.clone()))),
            RelationExpr::System { name, .. } => {
                let slot = self.allocate_slot(&[], 0);
                self.system_slots.push((slot, name.clone()));
                return Ok(slot);
            }
            RelationExpr::LocalGet { id, .. } => {
                return self
                    .bindings
                    .get(id)
                    .copied()
                    .ok_or_else(|| SqlError::internal(format!("{id:?} is not bound")));
            }
            RelationExpr::Negate { input } => {
                let input = self.lower_to_slot(input, &Hints::default())?;
                return Ok(self.add_step(&[input], Operation::Negate(input)));
            }
            RelationExpr::Union { inputs } => return self.lower_union(inputs),
            RelationExpr::Recursive { .. } => return self.lower_recursion(plan, ScalarExpr::new_literal(true), hints),
            RelationExpr::Reduce { input, group_key, aggregates } => {
                let input_hints = hints.map_columns(false, |column| group_key.get(column)?.as_column());
                // A worker evaluates an expression once for all copies of a row.
                if !has_volatile_scalar(plan)
                    && let Some(slot) = self.lower_aggregate_fetch(input, group_key, aggregates, &input_hints)?
                {
                    return Ok(slot);
                }
                let stream = self.lower_plan(input, &input_hints)?.split_copies_if(has_volatile_scalar(plan));
                return Ok(self.add_aggregation(stream, group_key.clone(), aggregates.clone()));
            }
            RelationExpr::TopK { input, group_key, order, limit, offset } => {
                let mut input_hints = select_key(group_key);
                input_hints.limit = (group_key.is_empty() && limit.is_some()).then(|| RowLimit {
                    order: order.clone(),
                    limit: limit.clone(),
                    offset: offset.clone(),
                });
                (input, input_hints)
            }
            RelationExpr::Window { input, partition_key, .. } => (input, select_key(partition_key)),
            RelationExpr::Distinct { input } if input.get_arity() == 0 => {
                let limit = RowLimit { order: Vec::new(), limit: Some(ScalarExpr::new_literal(1_i64)), offset: None };
                (input, Hints { restriction: None, limit: Some(limit) })
            }
            RelationExpr::Distinct { input } => (input, hints.map_columns(false, Some)),
            RelationExpr::Threshold { input } => (input, Hints::default()),
            _ => return Err(SqlError::internal("the plan was not optimized before lowering")),
        };
        let slot = self.lower_to_slot(input, &input_hints)?;
        let mut node = plan.clone();
        node.list_inputs_mut().into_iter().for_each(|child| *child = RelationExpr::new_empty(input.get_arity()));
        Ok(self.add_step(&[slot], Operation::Operator { node: Box::new(node), input: slot }))
    }

    fn lower_union(&mut self, plans: &[RelationExpr]) -> SqlResult<Slot> {
        let has_negation = plans.iter().any(contains_negation);
        let mut inputs = Vec::new();
        for plan in plans {
            inputs.push(self.lower_to_slot(plan, &Hints::default())?);
        }
        Ok(self.add_step(&inputs.clone(), Operation::Union { inputs, has_negation }))
    }

    /// Lowers the recursion `plan`. The limit of `hints` applies to those of its rows that satisfy `limit_filter`.
    fn lower_recursion(&mut self, plan: &RelationExpr, limit_filter: ScalarExpr, hints: &Hints<'_>) -> SqlResult<Slot> {
        let &RelationExpr::Recursive { id, ref initial, ref step, is_distinct, with_ordinality } = plan else {
            return Err(SqlError::internal("the plan is not a recursion"));
        };
        let prefix_limit = find_prefix_length(plan, &limit_filter).map(|length| RowLimit {
            order: Vec::new(),
            limit: Some(length.clone()),
            offset: None,
        });
        // A prefix of a recursion with an empty step is a prefix of its first term.
        let has_empty_step = matches!(&**step, RelationExpr::Values { rows, .. } if rows.is_empty());
        let initial_limit = prefix_limit.clone().filter(|_| has_empty_step && !is_distinct);
        let limit = prefix_limit.or_else(|| hints.limit.clone());
        let initial = self.lower_to_slot(initial, &Hints { restriction: None, limit: initial_limit })?;
        let working = self.allocate_slot(&[initial], 0);
        self.bindings.insert(id, working);
        let first_step = self.steps.len();
        let was_in_recursion = std::mem::replace(&mut self.is_in_recursion, true);
        let next = self.lower_to_slot(step, &Hints::default())?;
        self.is_in_recursion = was_in_recursion;
        let body = self.steps.split_off(first_step);
        let inputs: Vec<Slot> = (working..self.slot_rounds.len()).chain([next]).collect();
        Ok(self.add_step(
            &inputs,
            Operation::Recursive(Recursion {
                initial,
                working,
                body,
                next,
                is_distinct,
                with_ordinality,
                limit,
                limit_filter,
            }),
        ))
    }
}
