//! Conversion of a [`Node`] to a positional plan without correlation.
//!
//! A correlated join input is handled in one of two ways. If only filters are correlated, they move into the join
//! condition. Otherwise the input is computed once for each row of a *domain*, the distinct values of its free
//! columns, and joined back on those values. Invariant: a node lowered with a domain outputs the domain's columns,
//! and its rows for one domain row are the node's result for those values.

use std::collections::BTreeMap;

use tidemark_expr::clock::uses_mz_now;
use tidemark_expr::{
    AggregateKind, ColumnOrder, Comparison, Function, JoinKey, JoinKind, LocalId, RelationExpr, ScalarExpr, WindowExpr,
    resolve_function,
};
use tidemark_repr::{SqlError, SqlResult, TimeZone};

use super::volatile::repeat_for_domain;
use super::{AggregateExpr, ColumnId, ColumnSet, Node, Operator, Recursive, TopK, Window, reads_any};

/// Far from the identifiers that the binder allocates upward from zero, and from those of representations.
const FIRST_ROW_ID_COLUMN: ColumnId = ColumnId::MAX / 2;

/// The state that all conversions of one statement share.
#[derive(Default)]
pub(crate) struct Lowering {
    next_local_id: u32,
    /// For a column whose equal values can differ, as `1.0` and `1.00` do, an expression that tells them apart.
    /// A domain includes it, because a subquery can return different results for such values.
    pub representations: BTreeMap<ColumnId, ScalarExpr>,
    /// A left join that has one of these columns as a condition gets a [gate](super::gate).
    pub gate_columns: ColumnSet,
    /// The [`Operator::Shared`] inputs that the unions which are being converted must bind.
    shared_inputs: Vec<(LocalId, Lowered)>,
}

/// A positional plan and the position of each column in it. Several columns may share a position.
struct Lowered {
    plan: RelationExpr,
    positions: BTreeMap<ColumnId, usize>,
    arity: usize,
}

/// The distinct values of the free columns of a subquery.
struct Domain {
    id: LocalId,
    columns: Vec<ColumnId>,
}

impl Domain {
    fn build_get(&self) -> Lowered {
        Lowered::new(RelationExpr::LocalGet { id: self.id, arity: self.columns.len() }, &self.columns)
    }
}

/// Returns the columns of `domain` followed by `columns`.
fn prepend_domain(domain: Option<&Domain>, columns: &[ColumnId]) -> Vec<ColumnId> {
    domain.iter().flat_map(|domain| &domain.columns).chain(columns).copied().collect()
}

impl Lowered {
    fn new(plan: RelationExpr, columns: &[ColumnId]) -> Self {
        Self { plan, positions: columns.iter().copied().zip(0..).collect(), arity: columns.len() }
    }

    fn get_position(&self, id: ColumnId) -> SqlResult<usize> {
        self.positions.get(&id).copied().ok_or_else(|| SqlError::internal(format!("column {id} is not in scope")))
    }

    fn get_positions(&self, columns: &[ColumnId]) -> SqlResult<Vec<usize>> {
        columns.iter().map(|id| self.get_position(*id)).collect()
    }

    /// Replaces the identifiers in `scalars` with positions.
    fn resolve_columns<'a>(&self, scalars: impl IntoIterator<Item = &'a mut ScalarExpr>) -> SqlResult<()> {
        let mut result = Ok(());
        for scalar in scalars {
            scalar.map_columns(|id| self.get_position(id).map_err(|error| result = Err(error)).unwrap_or(0));
            scalar.fold();
        }
        result
    }

    fn wrap_plan(mut self, build: impl FnOnce(Box<RelationExpr>) -> RelationExpr) -> Self {
        self.plan = build(Box::new(self.plan));
        self
    }

    fn append_columns(&mut self, columns: impl IntoIterator<Item = ColumnId>) {
        for id in columns {
            self.positions.insert(id, self.arity);
            self.arity += 1;
        }
    }

    /// Returns the position of the positional `expression`, which is appended unless it is a column.
    fn compute_column(&mut self, expression: ScalarExpr) -> usize {
        expression.as_column().unwrap_or_else(|| {
            self.plan = self.plan.take().map(vec![expression]);
            self.arity += 1;
            self.arity - 1
        })
    }

    /// Defines or redefines the column `id`.
    fn define_column(&mut self, id: ColumnId, mut expression: ScalarExpr) -> SqlResult<()> {
        self.resolve_columns([&mut expression])?;
        let position = self.compute_column(expression);
        self.positions.insert(id, position);
        Ok(())
    }

    fn filter(mut self, mut predicates: Vec<ScalarExpr>) -> SqlResult<Self> {
        self.resolve_columns(&mut predicates)?;
        self.plan = self.plan.filter(predicates);
        Ok(self)
    }

    fn project(self, columns: &[ColumnId]) -> SqlResult<Self> {
        let positions = self.get_positions(columns)?;
        Ok(Self::new(self.plan.project(positions), columns))
    }

    /// Appends the columns of `right`. A column that both have keeps its position in `self`.
    fn append_layout(&mut self, right: &Self) {
        for (id, position) in &right.positions {
            self.positions.entry(*id).or_insert(self.arity + position);
        }
        self.arity += right.arity;
    }

    /// Returns the cross product, as one flat `Join` below the filters of `self`.
    fn join_cross(mut self, right: Self) -> Self {
        self.append_layout(&right);
        let (left, predicates) = match self.plan {
            RelationExpr::Filter { input, predicates } if matches!(*input, RelationExpr::Join { .. }) => {
                (*input, predicates)
            }
            other => (other, Vec::new()),
        };
        self.plan = match left {
            _ if left == RelationExpr::new_unit() => right.plan,
            RelationExpr::Join { mut inputs, equivalences } => {
                inputs.push(right.plan);
                RelationExpr::Join { inputs, equivalences }.filter(predicates)
            }
            _ => RelationExpr::Join { inputs: vec![left, right.plan], equivalences: Vec::new() },
        };
        self
    }

    /// Joins on `on` and on the `shared` columns, which both inputs have and in which NULLs are equal.
    fn join(mut self, kind: JoinKind, mut right: Self, shared: &[ColumnId], on: Vec<ScalarExpr>) -> SqlResult<Self> {
        if kind == JoinKind::Inner && shared.is_empty() {
            return self.join_cross(right).filter(on);
        }
        let (left_arity, mut keys) = (self.arity, Vec::new());
        for id in shared {
            let [left, right] = [self.get_position(*id)?, right.get_position(*id)?].map(ScalarExpr::Column);
            keys.push(JoinKey { left, right, nulls_equal: true });
        }
        let left_positions = (!kind.has_right_columns()).then(|| self.positions.clone());
        self.append_layout(&right);
        let mut residual = on;
        self.resolve_columns(&mut residual)?;
        residual.retain(|predicate| to_join_key(predicate, left_arity).map(|key| keys.push(key)).is_none());
        if let Some(positions) = left_positions {
            (self.positions, self.arity) = (positions, left_arity);
            let reads_right = |predicate: &ScalarExpr| predicate.list_columns().last() >= Some(&left_arity);
            if keys.is_empty() && !residual.iter().any(reads_right) {
                right.plan = right.plan.project(Vec::new()).distinct();
            }
        }
        Ok(self.wrap_plan(|left| RelationExpr::BinaryJoin { kind, left, right: Box::new(right.plan), keys, residual }))
    }
}

/// Returns the key for a positional `predicate` that equates an expression of each input.
fn to_join_key(predicate: &ScalarExpr, left_arity: usize) -> Option<JoinKey> {
    let (Comparison::Eq, first, second) = predicate.as_comparison()? else { return None };
    let is_left = |operand: &ScalarExpr| {
        let columns = operand.list_columns();
        let (starts_left, ends_left) = (*columns.first()? < left_arity, *columns.last()? < left_arity);
        (starts_left == ends_left && !operand.is_volatile()).then_some(starts_left)
    };
    let (left, mut right) = match (is_left(first)?, is_left(second)?) {
        (true, false) => (first.clone(), second.clone()),
        (false, true) => (second.clone(), first.clone()),
        _ => return None,
    };
    right.map_columns(|position| position - left_arity);
    Some(JoinKey { left, right, nulls_equal: false })
}

impl Lowering {
    pub fn allocate_local_id(&mut self) -> LocalId {
        self.next_local_id += 1;
        LocalId(self.next_local_id - 1)
    }

    fn allocate_column(&mut self) -> ColumnId {
        FIRST_ROW_ID_COLUMN - 1 - self.allocate_local_id().0 as usize
    }

    /// Gives the bindings of the inlined `plan` identifiers that the statement does not use yet.
    pub fn renumber_local_ids(&mut self, plan: &mut RelationExpr) {
        let mut renumbered = BTreeMap::new();
        plan.visit_mut(&mut |operator| {
            if let RelationExpr::Let { id, .. }
            | RelationExpr::LocalGet { id, .. }
            | RelationExpr::Recursive { id, .. } = operator
            {
                *id = *renumbered.entry(*id).or_insert_with(|| self.allocate_local_id());
            }
        });
    }

    /// Returns the plan for `columns` of the uncorrelated `node`.
    pub fn lower(&mut self, mut node: Node, columns: &[ColumnId]) -> SqlResult<RelationExpr> {
        node.mark_unread_calls(columns);
        Ok(self.lower_node(node, None)?.project(columns)?.plan)
    }

    fn lower_node(&mut self, node: Node, domain: Option<&Domain>) -> SqlResult<Lowered> {
        let is_shared = |_: &&Domain| !node.is_correlated() && !node.is_volatile();
        if let Some(domain) = domain.filter(is_shared) {
            return Ok(domain.build_get().join_cross(self.lower_node(node, None)?));
        }
        match node {
            Node::Leaf { plan, columns, .. } => {
                let plan = match domain {
                    Some(domain) => repeat_for_domain(*plan, domain.build_get().plan),
                    None => *plan,
                };
                Ok(Lowered::new(plan, &prepend_domain(domain, &columns)))
            }
            Node::Unary { input, operator: Operator::Shared(id) } => self.lower_shared_input(id, *input, domain),
            Node::Unary { input, operator } => lower_operator(self.lower_node(*input, domain)?, operator, domain),
            Node::Join { kind: JoinKind::Full, left, right, on } => self.lower_full_join(*left, *right, on, domain),
            Node::Join { kind, left, right, on } => {
                let left = self.lower_node(*left, domain)?;
                self.lower_join(kind, left, *right, on)
            }
            Node::Union { inputs, columns } => self.lower_union(inputs, &columns, domain),
            Node::Recursive(recursive) => self.lower_recursive(*recursive, domain),
        }
    }

    fn lower_shared_input(&mut self, id: LocalId, input: Node, domain: Option<&Domain>) -> SqlResult<Lowered> {
        let index = match self.shared_inputs.iter().position(|(shared_id, _)| *shared_id == id) {
            Some(index) => index,
            None => {
                let lowered = self.lower_node(input, domain)?;
                self.shared_inputs.push((id, lowered));
                self.shared_inputs.len() - 1
            }
        };
        let Lowered { ref positions, arity, .. } = self.shared_inputs[index].1;
        Ok(Lowered { plan: RelationExpr::LocalGet { id, arity }, positions: positions.clone(), arity })
    }

    fn lower_recursive(&mut self, recursive: Recursive, domain: Option<&Domain>) -> SqlResult<Lowered> {
        let Recursive { terms: [initial, mut step], working_columns, columns, is_distinct, working_table } = recursive;
        let initial = self.lower_node(initial.0, domain)?.project(&prepend_domain(domain, &initial.1))?;
        let id = working_table.unwrap_or_else(|| self.allocate_local_id());
        let working = Lowered::new(
            RelationExpr::LocalGet { id, arity: initial.arity },
            &prepend_domain(domain, &working_columns),
        );
        let rows = match working_table {
            Some(_) => {
                domain.into_iter().for_each(|domain| self.correlate_working_table(&mut step.0, id, domain));
                self.lower_node(step.0, domain)?
            }
            None => self.lower_join(JoinKind::Inner, working, step.0, Vec::new())?,
        };
        let step = rows.project(&prepend_domain(domain, &step.1))?;
        let with_ordinality = columns.len() > working_columns.len();
        let plan = RelationExpr::Recursive {
            id,
            initial: Box::new(initial.plan),
            step: Box::new(step.plan),
            is_distinct,
            with_ordinality,
        };
        Ok(Lowered::new(plan, &prepend_domain(domain, &columns)))
    }

    /// The working table `id` holds the rows of all of `domain`. Makes `node` read only those of its own domain row.
    fn correlate_working_table(&mut self, node: &mut Node, id: LocalId, domain: &Domain) {
        node.list_inputs_mut().into_iter().for_each(|input| self.correlate_working_table(input, id, domain));
        let Node::Leaf { plan, columns, .. } = node else { return };
        if !matches!(**plan, RelationExpr::LocalGet { id: other, .. } if other == id) {
            return;
        }
        let (mut all_columns, mut predicates) = (Vec::new(), Vec::new());
        for domain_column in &domain.columns {
            let column = self.allocate_column();
            all_columns.push(column);
            predicates.push(ScalarExpr::new_call(
                Function::IsNotDistinct,
                [column, *domain_column].map(ScalarExpr::Column).into(),
            ));
        }
        all_columns.append(columns);
        let plan = RelationExpr::LocalGet { id, arity: all_columns.len() };
        *node = Node::new_leaf(plan, all_columns, None).filter(predicates);
    }

    fn lower_union(
        &mut self,
        inputs: Vec<(Node, Vec<ColumnId>)>,
        columns: &[ColumnId],
        domain: Option<&Domain>,
    ) -> SqlResult<Lowered> {
        let (mut plans, first_shared) = (Vec::new(), self.shared_inputs.len());
        for (input, columns) in inputs {
            match self.lower_node(input, domain)?.project(&prepend_domain(domain, &columns))?.plan {
                RelationExpr::Union { inputs } => plans.extend(inputs),
                other => plans.push(other),
            }
        }
        let mut plan = RelationExpr::Union { inputs: plans };
        for (id, shared) in self.shared_inputs.drain(first_shared..).rev() {
            plan = RelationExpr::Let { id, value: Box::new(shared.plan), body: Box::new(plan) };
        }
        Ok(Lowered::new(plan, &prepend_domain(domain, columns)))
    }

    fn lower_full_join(
        &mut self,
        left: Node,
        right: Node,
        on: Vec<ScalarExpr>,
        domain: Option<&Domain>,
    ) -> SqlResult<Lowered> {
        let (left, right) = (self.lower_node(left, domain)?, self.lower_node(right, domain)?);
        let shared = prepend_domain(domain, &[]);
        let (left_arity, right_positions) = (left.arity, right.get_positions(&shared)?);
        let mut joined = left.join(JoinKind::Full, right, &shared, on)?;
        for (id, right_position) in shared.into_iter().zip(right_positions) {
            let sides = [joined.get_position(id)?, left_arity + right_position].map(ScalarExpr::Column);
            let position = joined.compute_column(ScalarExpr::Coalesce(sides.into()));
            joined.positions.insert(id, position);
        }
        Ok(joined)
    }

    /// Like [`Lowered::join`], and adds a gate if `on` asks for one.
    fn join_with_gate(
        &mut self,
        kind: JoinKind,
        left: Lowered,
        right: Lowered,
        shared: &[ColumnId],
        on: Vec<ScalarExpr>,
    ) -> SqlResult<Lowered> {
        let needs_gate = on.iter().filter_map(ScalarExpr::as_column).any(|id| self.gate_columns.contains(&id));
        let mut joined = left.join(kind, right, shared, on)?;
        if needs_gate && kind == JoinKind::Left {
            let ids = [self.allocate_local_id(), self.allocate_local_id()];
            super::gate::add_gate(&mut joined.plan, ids, ScalarExpr::can_reject_row, None);
        }
        Ok(joined)
    }

    /// Moves each operand of an equality filter of `node` that is computed from `free` columns alone to `operands`. The
    /// equality then passes the barrier of a volatile view, below which it is the key of the join with the domain.
    ///
    /// `guards` are conditions on `free` without which no row of `node` is needed. An operand is NULL where one is not true.
    fn extract_outer_operands(
        &mut self,
        node: &mut Node,
        free: &ColumnSet,
        mut guards: Vec<ScalarExpr>,
        operands: &mut Vec<(ColumnId, ScalarExpr)>,
    ) {
        if matches!(node, Node::Unary { operator: Operator::Shared(_), .. }) {
            guards.clear();
        }
        collect_outer_guards(node, free, &mut guards);
        // The right input of a join gets its operands from the rows of the left one.
        let is_lateral = matches!(node, Node::Join { kind, .. } if *kind != JoinKind::Full);
        for input in node.list_inputs_mut().into_iter().take(if is_lateral { 1 } else { usize::MAX }) {
            self.extract_outer_operands(input, free, guards.clone(), operands);
        }
        let Node::Unary { operator: Operator::Filter(predicates), .. } = node else { return };
        for predicate in predicates {
            if !matches!(predicate.as_comparison(), Some((Comparison::Eq, ..))) || is_outer_value(predicate, free) {
                continue;
            }
            predicate.visit_children_mut(|operand| {
                if is_outer_value(operand, free) && operand.as_column().is_none() {
                    let id = self.allocate_column();
                    let mut value = std::mem::replace(operand, ScalarExpr::Column(id));
                    if value.can_fail() {
                        value = ScalarExpr::new_if(ScalarExpr::And(guards.clone()), value, ScalarExpr::new_null());
                    }
                    operands.push((id, value));
                }
            });
        }
    }

    /// Joins `left`, which has every free column of `right`.
    fn lower_join(
        &mut self,
        kind: JoinKind,
        mut left: Lowered,
        mut right: Node,
        mut on: Vec<ScalarExpr>,
    ) -> SqlResult<Lowered> {
        let free = right.list_free_columns();
        let is_volatile = right.is_volatile();
        // PostgreSQL also turns `LATERAL` and `EXISTS` over a volatile view into joins, which can evaluate it once.
        let is_repeated = is_volatile && (kind == JoinKind::Left || right.has_scalar(ScalarExpr::is_volatile));
        if free.is_empty() || (!is_repeated && has_only_correlated_filters(&right, &free)) {
            extract_correlated_filters(&mut right, &free, &mut on);
            let right = self.lower_node(right, None)?;
            return self.join_with_gate(kind, left, right, &[], on);
        }
        if kind == JoinKind::Inner && is_row_function(&right) {
            return apply_row_function(left, right)?.filter(on);
        }
        let mut columns: Vec<_> = free.iter().copied().collect();
        if right.has_volatile_leaf() {
            let mut operands = Vec::new();
            self.extract_outer_operands(&mut right, &free, Vec::new(), &mut operands);
            for (id, operand) in operands {
                left.define_column(id, operand)?;
                columns.push(id);
            }
        }
        for (id, representation) in free.iter().filter_map(|id| self.representations.get_key_value(id)) {
            // The binder allocates identifiers upward from zero, so this one is unused.
            let representation_id = ColumnId::MAX - id;
            left.define_column(representation_id, representation.clone())?;
            columns.push(representation_id);
        }
        if is_volatile {
            // A random identifier makes each left row a domain row of its own.
            let generate_id = resolve_function("gen_random_uuid", &[], TimeZone::UTC)?.function;
            let row_id = FIRST_ROW_ID_COLUMN + self.next_local_id as usize;
            left.define_column(row_id, ScalarExpr::new_call(generate_id, Vec::new()))?;
            columns.push(row_id);
        }
        let left_id = self.allocate_local_id();
        let shared_left = RelationExpr::LocalGet { id: left_id, arity: left.arity };
        let left_plan = std::mem::replace(&mut left.plan, shared_left.clone());
        let domain = Domain { id: self.allocate_local_id(), columns };
        let domain_plan = shared_left.project(left.get_positions(&domain.columns)?).distinct();
        let right = self.lower_node(right, Some(&domain))?;
        Ok(self
            .join_with_gate(kind, left, right, &domain.columns, on)?
            .wrap_plan(|body| RelationExpr::Let { id: domain.id, value: Box::new(domain_plan), body })
            .wrap_plan(|body| RelationExpr::Let { id: left_id, value: Box::new(left_plan), body }))
    }
}

/// Returns whether the `free` columns, of which `scalar` reads at least one, determine its value.
fn is_outer_value(scalar: &ScalarExpr, free: &ColumnSet) -> bool {
    reads_any(scalar, free) && scalar.list_columns().is_subset(free) && !scalar.is_volatile() && !uses_mz_now(scalar)
}

/// Appends conditions on the `free` columns that cannot fail, and that are true wherever `node` has a row.
fn collect_outer_guards(node: &Node, free: &ColumnSet, guards: &mut Vec<ScalarExpr>) {
    let (input, predicates) = match node {
        Node::Unary { input, operator: Operator::Filter(predicates) }
        | Node::Join { kind: JoinKind::Inner, left: input, on: predicates, .. } => (input, &predicates[..]),
        Node::Unary { operator: Operator::Reduce { keys, .. }, .. } if keys.is_empty() => return,
        Node::Unary { input, .. } => (input, &[][..]),
        Node::Join { kind, left, .. } if *kind != JoinKind::Full => (left, &[][..]),
        _ => return,
    };
    collect_outer_guards(input, free, guards);
    for predicate in predicates.iter().filter(|predicate| is_outer_value(predicate, free)) {
        let guard = ScalarExpr::TrueOnError(Box::new(predicate.clone()));
        if !guards.contains(&guard) {
            guards.push(guard);
        }
    }
}

/// Returns whether `node` computes rows from its free columns alone, as `LATERAL unnest(column)` does.
pub(crate) fn is_row_function(node: &Node) -> bool {
    match node {
        Node::Leaf { plan, .. } => **plan == RelationExpr::new_unit(),
        Node::Unary {
            input,
            operator: Operator::Map(_) | Operator::Filter(_) | Operator::FlatMap { .. } | Operator::Order(_),
        } => is_row_function(input),
        _ => false,
    }
}

fn apply_row_function(left: Lowered, function: Node) -> SqlResult<Lowered> {
    match function {
        Node::Unary { input, operator } => lower_operator(apply_row_function(left, *input)?, operator, None),
        _ => Ok(left),
    }
}

/// Returns whether every use of `free` is a filter that can be evaluated after the rest of `node`.
fn has_only_correlated_filters(node: &Node, free: &ColumnSet) -> bool {
    let is_independent = |node: &Node| node.list_free_columns().is_disjoint(free);
    if is_independent(node) {
        return true;
    }
    match node {
        Node::Unary { input, operator: Operator::Filter(_) | Operator::Order(_) } => {
            has_only_correlated_filters(input, free)
        }
        // The expressions would also see rows that the filters remove, so they must not fail.
        Node::Unary { input, operator: Operator::Map(list) } => {
            list.iter().all(|(_, expression)| !reads_any(expression, free) && !expression.can_fail())
                && has_only_correlated_filters(input, free)
        }
        Node::Join { kind, left, right, on } => {
            let has_movable_condition =
                *kind == JoinKind::Inner || (*kind != JoinKind::Full && !on.iter().any(|term| reads_any(term, free)));
            // The condition and a nested subquery would also see those rows.
            let can_fail = on.iter().any(ScalarExpr::can_reject_row)
                || (right.is_correlated() && right.has_scalar(ScalarExpr::can_fail_for_row));
            has_movable_condition && !can_fail && is_independent(right) && has_only_correlated_filters(left, free)
        }
        _ => false,
    }
}

/// Moves the filters that [`has_only_correlated_filters`] found to `extracted`.
fn extract_correlated_filters(node: &mut Node, free: &ColumnSet, extracted: &mut Vec<ScalarExpr>) {
    match node {
        _ if free.is_empty() => {}
        Node::Unary { input, operator: Operator::Filter(predicates) }
        | Node::Join { left: input, on: predicates, .. } => {
            extracted.extend(predicates.extract_if(.., |predicate| reads_any(predicate, free)));
            extract_correlated_filters(input, free, extracted);
        }
        Node::Unary { input, operator: Operator::Map(_) | Operator::Order(_) } => {
            extract_correlated_filters(input, free, extracted)
        }
        _ => {}
    }
}

fn lower_operator(mut input: Lowered, operator: Operator, domain: Option<&Domain>) -> SqlResult<Lowered> {
    match operator {
        Operator::Map(list) => {
            list.into_iter().try_for_each(|(id, expression)| input.define_column(id, expression))?;
            Ok(input)
        }
        Operator::Filter(predicates) => input.filter(predicates),
        Operator::FlatMap { function, mut arguments, columns } => {
            input.resolve_columns(&mut arguments)?;
            let with_ordinality = columns.len() > function.get_arity();
            input.append_columns(columns);
            Ok(input.wrap_plan(|input| RelationExpr::FlatMap { input, function, arguments, with_ordinality }))
        }
        Operator::Reduce { keys, aggregates } => lower_reduce(input, keys, aggregates, domain),
        Operator::Distinct(columns) => {
            Ok(input.project(&prepend_domain(domain, &columns))?.wrap_plan(|input| RelationExpr::Distinct { input }))
        }
        Operator::TopK(top_k) => lower_top_k(input, *top_k, domain),
        Operator::Window(window) => lower_window(input, window, domain),
        Operator::Barrier => Ok(input.wrap_plan(|input| input.add_barrier())),
        Operator::Order(_) => Ok(input),
        Operator::Shared(_) => Err(SqlError::internal("a shared input is not below a union")),
        Operator::NumberCopies { columns, ordinal } => {
            let partition_key = columns.into_iter().map(ScalarExpr::Column).collect();
            let functions = vec![(ordinal, WindowExpr::RowNumber)];
            lower_window(input, Window { partition_key, order: Vec::new(), peer_order: Vec::new(), functions }, domain)
        }
        Operator::Negate => Ok(input.wrap_plan(|input| RelationExpr::Negate { input })),
        Operator::Threshold => Ok(input.wrap_plan(|input| RelationExpr::Threshold { input })),
    }
}

fn lower_reduce(
    input: Lowered,
    keys: Vec<(ColumnId, ScalarExpr)>,
    aggregates: Vec<(ColumnId, AggregateExpr)>,
    domain: Option<&Domain>,
) -> SqlResult<Lowered> {
    let is_scalar = keys.is_empty();
    // With a domain the group key is never empty, so constants in it are computed afterwards.
    let (constants, keys): (Vec<_>, Vec<_>) =
        keys.into_iter().partition(|(_, key)| domain.is_some() && key.as_literal().is_some());
    let counts: Vec<_> =
        aggregates.iter().filter(|(_, call)| call.function.kind == AggregateKind::Count).map(|(id, _)| *id).collect();
    let domain_keys = prepend_domain(domain, &[]).into_iter().map(|id| (id, ScalarExpr::Column(id)));
    let (mut columns, mut group_key): (Vec<_>, Vec<_>) = domain_keys.chain(keys).unzip();
    let (aggregate_ids, mut aggregates): (Vec<_>, Vec<_>) = aggregates.into_iter().unzip();
    columns.extend(aggregate_ids);
    input.resolve_columns(aggregates.iter_mut().flat_map(AggregateExpr::list_scalars_mut).chain(&mut group_key))?;
    let reduced = Lowered::new(RelationExpr::Reduce { input: Box::new(input.plan), group_key, aggregates }, &columns);
    let Some(domain) = domain.filter(|_| is_scalar) else {
        return lower_operator(reduced, Operator::Map(constants), domain);
    };
    // A domain row without input rows still has one result: zero for a count and NULL otherwise.
    let mut padded = domain.build_get().join(JoinKind::Left, reduced, &domain.columns, Vec::new())?;
    for id in counts {
        padded.define_column(id, ScalarExpr::Coalesce(vec![ScalarExpr::Column(id), ScalarExpr::new_literal(0i64)]))?;
    }
    Ok(padded)
}

fn lower_top_k(input: Lowered, top_k: TopK, domain: Option<&Domain>) -> SqlResult<Lowered> {
    let TopK { columns, group_key, mut order, limit, offset } = top_k;
    let input = input.project(&prepend_domain(domain, &columns))?;
    let group_key = input.get_positions(&prepend_domain(domain, &group_key))?;
    for item in &mut order {
        item.column = input.get_position(item.column)?;
    }
    Ok(input.wrap_plan(|input| RelationExpr::TopK { input, group_key, order, limit, offset }))
}

fn lower_window(mut input: Lowered, mut window: Window, domain: Option<&Domain>) -> SqlResult<Lowered> {
    input.resolve_columns(window.order.iter_mut().map(|(key, _)| key).chain(&mut window.partition_key))?;
    let mut partition_key = input.get_positions(&prepend_domain(domain, &[]))?;
    partition_key.extend(window.partition_key.into_iter().map(|key| input.compute_column(key)));
    let order = window.order.into_iter().map(|(key, item)| ColumnOrder { column: input.compute_column(key), ..item });
    let order = order.collect();
    let mut peer_order = window.peer_order;
    if !window.functions.iter().any(|(_, function)| function.follows_peer_order()) {
        peer_order.clear();
    }
    for item in &mut peer_order {
        item.column = input.get_position(item.column)?;
    }
    let (columns, mut functions): (Vec<_>, Vec<_>) = window.functions.into_iter().unzip();
    input.resolve_columns(functions.iter_mut().flat_map(|function| function.list_scalars_mut()))?;
    input.append_columns(columns);
    Ok(input.wrap_plan(|input| RelationExpr::Window { input, partition_key, order, peer_order, functions }))
}
