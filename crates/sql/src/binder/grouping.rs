//! `GROUP BY`: the rewriting of expressions to the grouped columns, and grouping sets.

use std::collections::BTreeMap;

use tidemark_catalog::RowOrder;
use tidemark_expr::{AggregateExpr, ColumnOrder, ScalarExpr};
use tidemark_repr::{ScalarType, SqlError, SqlResult, SqlState};

use super::constant_keys::KeyFolding;
use super::scope::{Scope, Step, SubqueryKey, attach_steps};
use super::{Binder, Typed, count_nodes};
use crate::ast::Expr;
use crate::logical::{ColumnId, ColumnSet, Node, Operator};

/// The result of `GROUPING` has one bit for each argument.
const MAX_GROUPING_ARGUMENT_COUNT: usize = 31;

fn build_grouping_error(message: impl Into<String>) -> SqlError {
    SqlError::new(SqlState::GROUPING_ERROR, message)
}

/// The unused branch of the conditional around a field of a whole row. No statement can spell it.
const ROW_FIELD_MARK: ScalarExpr = ScalarExpr::Coalesce(Vec::new());

/// A column of `USING` in terms of the sides of its join.
pub(super) struct MergedColumn {
    pub value: ScalarExpr,
    /// An equal expression that is read if `value` is no group key. Stored views can rely on the left side of an inner join.
    pub fallback: ScalarExpr,
}

/// A key of a query with several grouping sets.
pub(super) struct SetKey {
    pub id: ColumnId,
    pub value: Typed,
    /// The index of the only target that the key stands for, if it names a constant or a repeated one.
    pub only_target: Option<usize>,
    pub folding: KeyFolding,
}

/// Returns `expression` with the value of each of `keys` in place of its column.
fn expand_keys(expression: &ScalarExpr, keys: &[SetKey]) -> ScalarExpr {
    let mut expanded = expression.clone();
    expanded.replace_columns(|id| {
        keys.iter().find(|key| key.id == id).map_or(ScalarExpr::Column(id), |key| key.value.expression.clone())
    });
    expanded
}

/// Returns those of `keys` that have the expression and the type of `value`.
fn find_equal_keys<'k>(value: &Typed, keys: &'k [SetKey]) -> impl Iterator<Item = &'k SetKey> + use<'k> {
    let expanded = Typed::new(expand_keys(&value.expression, keys), value.scalar_type);
    keys.iter().filter(move |key| key.value == expanded)
}

/// Returns whether `left` and `right` differ at most in the marks of [`Binder::mark_integer_cast`].
pub(super) fn are_equal_without_marks(left: &ScalarExpr, right: &ScalarExpr) -> bool {
    let remove_marks = |expression: &ScalarExpr| {
        let mut unmarked = expression.clone();
        unmarked.visit_mut(&mut |node| match node {
            ScalarExpr::If { condition, then, .. } if **condition == ScalarExpr::new_literal(true) => {
                *node = then.take()
            }
            _ => {}
        });
        unmarked
    };
    left == right || remove_marks(left) == remove_marks(right)
}

/// Returns the column of `expression` if it is a result of [`Binder::mark_row_field`].
fn find_marked_row_field(expression: &ScalarExpr) -> Option<ColumnId> {
    let ScalarExpr::If { condition, then, otherwise } = expression else { return None };
    then.as_column().filter(|_| **condition == ScalarExpr::new_literal(true) && **otherwise == ROW_FIELD_MARK)
}

impl Binder<'_> {
    /// A cast to a wider integer changes no datum and so has no node, but it makes another key of grouping sets. In such
    /// a query, this marks the operand `value` with a conditional that lowering folds.
    pub(super) fn mark_integer_cast(&self, value: &mut Typed, target: ScalarType) {
        use ScalarType::{Int2, Int4, Int8};
        if matches!((value.scalar_type, target), (Int2, Int4 | Int8) | (Int4, Int8))
            && self.is_compared_with_set_keys()
            && !value.expression.list_columns().is_empty()
        {
            let target_oid = ScalarExpr::new_literal(i64::from(target.get_oid()));
            value.expression = ScalarExpr::new_if(ScalarExpr::new_literal(true), value.expression.take(), target_oid);
        }
    }

    /// Likewise marks a field of a whole row. If a primary key determines it, it keeps its value in every grouping set.
    pub(super) fn mark_row_field(&self, mut field: Typed) -> Typed {
        if self.is_compared_with_set_keys() {
            field.expression = ScalarExpr::new_if(ScalarExpr::new_literal(true), field.expression, ROW_FIELD_MARK);
        }
        field
    }

    /// Returns whether the expression that is being bound is a key of several grouping sets, or can read one.
    pub(super) fn is_compared_with_set_keys(&self) -> bool {
        let frame = self.frames.last().filter(|frame| frame.has_grouping_sets);
        frame.is_some_and(|frame| frame.clause.allows_aggregates || frame.set_keys.is_empty())
    }

    /// If `value` is evaluated after a grouping with several sets and equals one of their keys, returns that key.
    ///
    /// A key is NULL where its set is absent, so it matters which key an expression reads. That is decided for each
    /// node of the syntax, because a bound expression has lost some casts and has parts that nobody wrote.
    pub(super) fn replace_set_key(&self, value: Typed, has_stable_call: bool) -> Typed {
        let frame = self.frames.last().filter(|frame| !frame.set_keys.is_empty() && frame.clause.allows_aggregates);
        let Some(frame) = frame else { return value };
        // A literal reads a key only if both are results of stable calls, such as `current_database()`.
        let is_read = |key: &&SetKey| {
            value.expression.as_literal().is_none() || (has_stable_call && key.folding == KeyFolding::Stable)
        };
        match find_equal_keys(&value, &frame.set_keys).filter(is_read).min_by_key(|key| key.only_target) {
            Some(key) => Typed::new(ScalarExpr::Column(key.id), value.scalar_type),
            None => value,
        }
    }

    /// Binds a key of a window. Unlike a part of an expression, a literal or a subquery reads an equal key of grouping sets.
    pub(super) fn bind_window_key(&mut self, expression: &Expr) -> SqlResult<ScalarExpr> {
        if let Some(key) = self.find_subquery_key(expression) {
            return Ok(key.column.expression.clone());
        }
        let mut value = self.bind_expression(expression)?;
        if value.expression.as_literal().is_none() {
            return Ok(value.expression);
        }
        if value.scalar_type == ScalarType::Unknown {
            value.scalar_type = ScalarType::Text;
        }
        let keys = find_equal_keys(&value, &self.get_frame().set_keys).filter(|key| key.folding != KeyFolding::Stable);
        Ok(keys.min_by_key(|key| key.only_target).map_or(value.expression, |key| ScalarExpr::Column(key.id)))
    }

    /// If `expression` is evaluated after a grouping and repeats one of its keys that has a subquery, returns that key.
    pub(super) fn find_subquery_key(&self, expression: &Expr) -> Option<&SubqueryKey> {
        let frame = self.frames.last().filter(|frame| frame.clause.allows_aggregates)?;
        frame.subquery_keys.iter().find(|key| key.syntax == *expression)
    }

    /// Binds `GROUPING(arguments)`.
    pub(super) fn bind_grouping_call(&mut self, arguments: &[Expr]) -> SqlResult<Typed> {
        if !(1..=MAX_GROUPING_ARGUMENT_COUNT).contains(&arguments.len()) {
            return Err(build_grouping_error(format!(
                "GROUPING must have 1 to {MAX_GROUPING_ARGUMENT_COUNT} arguments"
            )));
        }
        let first_reference = self.references.len();
        let bind_key = |argument| match self.find_subquery_key(argument) {
            Some(key) => Ok(key.column.clone()),
            None => self.bind_expression(argument),
        };
        let arguments = arguments.iter().map(bind_key).collect::<SqlResult<Vec<_>>>()?;
        let id = self.allocate_column(false);
        let frame = self.find_aggregating_frame(first_reference)?;
        // Of several equal keys, it describes the one that `GROUP BY` names first.
        let arguments = arguments.iter().map(|argument| match find_equal_keys(argument, &frame.set_keys).next() {
            Some(key) => ScalarExpr::Column(key.id),
            None => expand_keys(&argument.expression, &frame.set_keys),
        });
        frame.grouping_calls.push((id, arguments.collect()));
        Ok(Typed::new(ScalarExpr::Column(id), ScalarType::Int4))
    }

    /// Groups `input` by each of `sets`, which are subsets of `keys`, and computes the aggregates of the frame.
    pub(super) fn build_reduce(
        &mut self,
        input: Node,
        mut keys: Vec<(ColumnId, ScalarExpr)>,
        sets: &[ColumnSet],
    ) -> SqlResult<Node> {
        let frame = self.get_frame();
        let source_columns = ColumnSet::from_iter(input.list_columns());
        let mut input = attach_steps(input, std::mem::take(&mut frame.input_steps));
        let (mut aggregates, calls) =
            (std::mem::take(&mut frame.aggregates), std::mem::take(&mut frame.grouping_calls));
        let collecting: Vec<_> =
            aggregates.iter_mut().map(|(_, call)| call).filter(|call| call.follows_input_order()).collect();
        if !collecting.is_empty() {
            let has_sort_keys = collecting.iter().all(|call| !call.get_sort_keys().is_empty());
            let order = self.derive_order(&mut input, has_sort_keys);
            let tie_breakers = list_shared_tie_breakers(&collecting, &source_columns);
            for call in collecting {
                let tie_breakers = if call.get_sort_keys().is_empty() { &[][..] } else { &tie_breakers };
                call.extend_order(&[&order.columns, tie_breakers].concat());
            }
        }
        if sets.len() > 1 {
            input = input.map(self.extract_volatile_scalars(&mut keys, &mut aggregates));
        }
        let evaluate_calls = |set: &ColumnSet| -> SqlResult<Vec<_>> {
            calls.iter().map(|(id, arguments)| Ok((*id, compute_grouping_mask(arguments, &keys, set)?))).collect()
        };
        if sets.len() == 1 {
            let masks = evaluate_calls(&keys.iter().map(|(id, _)| *id).collect())?;
            return Ok(input.apply(Operator::Reduce { keys, aggregates }).map(masks));
        }
        let scalars = || {
            keys.iter()
                .map(|(_, key)| key)
                .chain(aggregates.iter().flat_map(|(_, call)| AggregateExpr::list_scalars(call)))
        };
        self.count_copies((count_nodes(scalars()) + calls.len()) * sets.len())?;
        let read: ColumnSet = scalars().flat_map(ScalarExpr::list_columns).collect();
        let needed = input.list_columns().into_iter().filter(|id| read.contains(id)).collect();
        input = self.share_union_input(input, needed)?;
        let ids = keys.iter().map(|(id, _)| *id).chain(aggregates.iter().map(|(id, _)| *id));
        let columns: Vec<_> = ids.chain(calls.iter().map(|(id, _)| *id)).collect();
        let mut inputs = Vec::new();
        for set in sets {
            let (present, absent): (Vec<_>, Vec<_>) = keys.iter().cloned().partition(|(id, _)| set.contains(id));
            let nulls = absent.into_iter().map(|(id, _)| (id, ScalarExpr::new_null())).collect();
            let reduced =
                self.copy_node(&input)?.apply(Operator::Reduce { keys: present, aggregates: aggregates.clone() });
            inputs.push((reduced.map(nulls).map(evaluate_calls(set)?), columns.clone()));
        }
        // Unlike those of `UNION ALL`, the rows have no order.
        Ok(Node::Union { inputs, columns }.apply(Operator::Order(RowOrder::default())))
    }

    /// Replaces each volatile expression of `keys` and `aggregates` with a new column, and returns those columns.
    fn extract_volatile_scalars(
        &mut self,
        keys: &mut [(ColumnId, ScalarExpr)],
        aggregates: &mut [(ColumnId, AggregateExpr)],
    ) -> Vec<(ColumnId, ScalarExpr)> {
        let mut extracted = Vec::new();
        let mut extract = |scalar: &mut ScalarExpr, filter: Option<&ScalarExpr>| {
            if scalar.is_volatile() {
                let id = self.allocate_column(true);
                let value = std::mem::replace(scalar, ScalarExpr::Column(id));
                extracted.push(match filter {
                    Some(filter) => (id, ScalarExpr::new_if(filter.clone(), value, ScalarExpr::new_null())),
                    None => (id, value),
                });
            }
        };
        keys.iter_mut().for_each(|(_, key)| extract(key, None));
        for (_, AggregateExpr { arguments, filter, .. }) in aggregates {
            filter.iter_mut().for_each(|filter| extract(filter, None));
            arguments.iter_mut().for_each(|argument| extract(argument, filter.as_ref()));
        }
        extracted
    }
}

/// Returns the columns by which all sorted `calls` must break ties, so that their elements correspond.
///
/// The optimizer aligns the calls whose sort keys are the same expressions. But two parameters, or two subqueries, which
/// are not among `source_columns`, can have the same value too.
fn list_shared_tie_breakers(calls: &[&mut AggregateExpr], source_columns: &ColumnSet) -> Vec<ColumnOrder> {
    let is_opaque = |node: &ScalarExpr| {
        matches!(node, ScalarExpr::Parameter(_)) || node.as_column().is_some_and(|id| !source_columns.contains(&id))
    };
    let sorted_calls = || calls.iter().filter(|call| !call.get_sort_keys().is_empty());
    if sorted_calls().count() < 2
        || !sorted_calls().flat_map(|call| call.get_sort_keys()).any(|key| key.contains(is_opaque))
    {
        return Vec::new();
    }
    let columns = sorted_calls().flat_map(|call| call.list_scalars()).flat_map(ScalarExpr::list_columns);
    columns.map(ColumnOrder::new_ascending).collect()
}

/// Returns the value of `GROUPING(arguments)` in `set`: a bit for each argument that the set omits.
fn compute_grouping_mask(
    arguments: &[ScalarExpr],
    keys: &[(ColumnId, ScalarExpr)],
    set: &ColumnSet,
) -> SqlResult<ScalarExpr> {
    let mut mask = 0i64;
    for argument in arguments {
        let key = keys.iter().find(|(id, _)| argument.as_column() == Some(*id));
        let Some((id, _)) = key.or_else(|| keys.iter().find(|(_, key)| are_equal_without_marks(key, argument))) else {
            return Err(build_grouping_error(
                "arguments to GROUPING must be grouping expressions of the associated query level",
            ));
        };
        mask = mask << 1 | i64::from(!set.contains(id));
    }
    Ok(ScalarExpr::new_literal(mask))
}

/// Rewrites expressions over the input of a `GROUP BY` to expressions over its output.
pub(super) struct Grouping<'a> {
    pub scope: &'a Scope,
    pub input_columns: ColumnSet,
    pub keys: Vec<(ColumnId, ScalarExpr)>,
    /// The keys if there are several grouping sets, so that any key can be NULL in the output.
    pub set_keys: &'a [SetKey],
    pub sets: &'a [ColumnSet],
    pub merged_columns: &'a BTreeMap<ColumnId, MergedColumn>,
    /// For each of `set_keys`, an unused identifier for its value as a field of a whole row.
    pub row_field_keys: BTreeMap<ColumnId, ColumnId>,
    /// The ungrouped columns that are usable because the primary key of their table is grouped.
    pub dependent_columns: Vec<ColumnId>,
}

impl Grouping<'_> {
    fn has_sets(&self) -> bool {
        !self.set_keys.is_empty()
    }

    fn reads_ungrouped_column(&self, expression: &ScalarExpr) -> bool {
        let is_ungrouped = |id| self.input_columns.contains(&id) && self.keys.iter().all(|(key, _)| *key != id);
        expression.contains(|node| node.as_column().is_some_and(is_ungrouped))
    }

    pub fn rewrite(&mut self, expression: &mut ScalarExpr) -> SqlResult<()> {
        // A constant stays one, even if it is also a key: some grouping sets omit it, and a frame offset reads no row.
        if !expression.contains(|node| node.as_column().is_some()) && !expression.is_volatile() {
            return Ok(());
        }
        // `replace_set_key` has found the keys that were written. Any other is read only if there is no alternative.
        let is_row_field = |node: &ScalarExpr| find_marked_row_field(node).is_some();
        if self.has_sets() && !self.reads_ungrouped_column(expression) && !expression.contains(is_row_field) {
            return Ok(());
        }
        if let Some(id) = find_marked_row_field(expression).filter(|id| self.is_dependent_column(*id))
            && let Some(&key_id) = self.row_field_keys.get(&id)
        {
            let field = std::mem::replace(expression, ScalarExpr::Column(key_id));
            if self.keys.iter().all(|(key, _)| *key != key_id) {
                self.keys.push((key_id, field));
            }
            return Ok(());
        }
        let expanded = self.has_sets().then(|| expand_keys(expression, self.set_keys));
        let is_equal =
            |key| expanded.as_ref().map_or(key == &*expression, |expanded| are_equal_without_marks(key, expanded));
        if let Some((id, _)) = self.keys.iter().find(|(_, key)| is_equal(key)) {
            *expression = ScalarExpr::Column(*id);
            return Ok(());
        }
        if let Some(id) = expression.as_column().filter(|id| self.input_columns.contains(id)) {
            let Some(merged) = self.merged_columns.get(&id) else { return self.add_dependent_column(id) };
            let is_grouped = self.keys.iter().any(|(_, key)| *key == merged.value);
            *expression = if is_grouped { &merged.value } else { &merged.fallback }.clone();
            return self.rewrite(expression);
        }
        let mut result = Ok(());
        expression.visit_children_mut(|child| {
            if result.is_ok() {
                result = self.rewrite(child);
            }
        });
        result
    }

    fn rewrite_columns(&mut self, expression: &mut ScalarExpr) -> SqlResult<()> {
        let mut result = Ok(());
        expression.visit_mut(&mut |node| {
            if result.is_ok() && node.as_column().is_some() {
                result = self.rewrite(node);
            }
        });
        result
    }

    pub fn rewrite_step(&mut self, step: &mut Step) -> SqlResult<()> {
        // In a subquery only a column reads a key, so `a + 1` is not NULL in a set that has just `a`.
        if self.has_sets() && matches!(step, Step::Subquery(..)) {
            return step.list_scalars_mut().into_iter().try_for_each(|scalar| self.rewrite_columns(scalar));
        }
        step.list_scalars_mut().into_iter().try_for_each(|scalar| self.rewrite(scalar))
    }

    /// Returns whether the primary key of the table of column `id` is grouped in every set.
    pub fn is_dependent_column(&self, id: ColumnId) -> bool {
        let is_grouped = |id: &ColumnId| match self.has_sets() {
            true => self.sets.iter().all(|set| set.contains(id)),
            false => self.keys.iter().any(|(key, _)| key == id),
        };
        self.scope.relations.iter().any(|relation| {
            relation.columns.iter().any(|column| column.id == id)
                && relation.primary_key.as_ref().is_some_and(|key| key.iter().all(is_grouped))
        })
    }

    /// Adds the ungrouped column `id` to the keys, or fails unless they determine it.
    fn add_dependent_column(&mut self, id: ColumnId) -> SqlResult<()> {
        if self.is_dependent_column(id) {
            self.keys.push((id, ScalarExpr::Column(id)));
            self.dependent_columns.push(id);
            return Ok(());
        }
        let owner = self.scope.relations.iter().find_map(|relation| {
            relation.columns.iter().find(|column| column.id == id).map(|column| (relation, column))
        });
        let name = match owner {
            Some((relation, column)) => format!("{}.{}", relation.name.name, column.name),
            None => {
                self.scope.columns.iter().filter(|column| column.id == id).map(|column| column.name.as_str()).collect()
            }
        };
        let message =
            format!("column \"{name}\" must appear in the GROUP BY clause or be used in an aggregate function");
        Err(SqlError::new(SqlState::GROUPING_ERROR, message))
    }
}
