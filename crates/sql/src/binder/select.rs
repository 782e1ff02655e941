//! One `SELECT`, in the order of evaluation: `FROM`, `WHERE`, `GROUP BY`, `HAVING`, windows, the select list,
//! `DISTINCT`.

use tidemark_catalog::{RowOrder, check_column_count};
use tidemark_expr::{ColumnOrder, ScalarExpr};
use tidemark_repr::{ScalarType, SqlError, SqlResult, SqlState};

use super::constant_keys::{KeyFolding, are_equal_without_qualifiers, build_constant_key_error};
use super::expression::derive_column_name;
use super::grouping::{Grouping, SetKey, are_equal_without_marks};
use super::order::convert_to_positions;
use super::query::BoundQuery;
use super::scope::{Clause, Frame, Scope, ScopeColumn, Step, SubqueryKey, attach_steps, find_column};
use super::window::{Expansion, resolve_window};
use super::{Binder, Typed, build_syntax_error};
use crate::ast::{Expr, GroupBy, OrderItem, Select, SelectItem};
use crate::logical::{ColumnId, ColumnSet, Node, Operator, TopK, reads_any};

/// An entry of a select list, with wildcards expanded.
pub(super) struct Target<'a> {
    pub name: String,
    pub source: Source<'a>,
}

#[derive(Clone, PartialEq)]
pub(super) enum Source<'a> {
    Syntax(&'a Expr),
    Bound(Typed),
}

/// An expression that later clauses can refer to by repeating its syntax or its value.
#[derive(Clone)]
struct Computed<'a> {
    source: Source<'a>,
    value: Typed,
    id: ColumnId,
    /// For a group key, the index of the target that it names, if that is a constant or repeats an earlier one.
    /// With grouping sets, such a key is NULL only in that target and not wherever its value occurs. A volatile one
    /// has a value of its own.
    only_target: Option<usize>,
    /// It is `Variable` except for a key of several grouping sets.
    folding: KeyFolding,
    /// Whether a group key is the position or the name of a target.
    is_target_reference: bool,
}

/// The bound clauses above `GROUP BY`.
struct Projection<'a> {
    /// The select list, followed by the expressions that only `ORDER BY` and `DISTINCT ON` use.
    computed: Vec<Computed<'a>>,
    columns: Vec<ScopeColumn>,
    order: Vec<ColumnOrder>,
    distinct_on: Vec<ColumnId>,
    steps: Vec<Step>,
    window_steps: Vec<Step>,
    having: Option<ScalarExpr>,
    having_steps: Vec<Step>,
}

impl Projection<'_> {
    /// Lists the expressions in which PostgreSQL does not read the constant key `key_id`: all but the output at
    /// `key_index` and, unless that repeats an earlier output, the window keys that consist of it.
    fn list_folded_scalars(&mut self, key_id: ColumnId, key_index: Option<usize>) -> Vec<&mut ScalarExpr> {
        let is_repeated = key_index.is_some_and(|index| {
            self.computed[..index].iter().any(|output| output.source == self.computed[index].source)
        });
        let outputs = self.computed.iter_mut().enumerate().filter(|(index, _)| Some(*index) != key_index);
        let mut scalars =
            Vec::from_iter(outputs.map(|(_, output)| &mut output.value.expression).chain(&mut self.having));
        for step in self.steps.iter_mut().chain(&mut self.window_steps).chain(&mut self.having_steps) {
            match step {
                Step::Window(window) => {
                    let window_keys =
                        window.order.iter_mut().map(|(scalar, _)| scalar).chain(&mut window.partition_key);
                    scalars.extend(window_keys.filter(|scalar| is_repeated || scalar.as_column() != Some(key_id)));
                    scalars.extend(window.functions.iter_mut().flat_map(|(_, function)| function.list_scalars_mut()))
                }
                _ => scalars.extend(step.list_scalars_mut()),
            }
        }
        scalars
    }

    /// Replaces the reads of `key` with its value where PostgreSQL folds them. Returns false if that is not known.
    fn fold_constant_key(&mut self, key: &Computed<'_>) -> bool {
        if matches!(key.folding, KeyFolding::Variable | KeyFolding::Stable) {
            return true;
        }
        let is_key =
            |output: &Computed<'_>| output.value == Typed::new(ScalarExpr::Column(key.id), key.value.scalar_type);
        let has_key_syntax = |output: &Computed<'_>| match (&output.source, &key.source) {
            (Source::Syntax(left), Source::Syntax(right)) => are_equal_without_qualifiers(left, right),
            (left, right) => left == right,
        };
        let is_target = |output: &Computed<'_>| is_key(output) && has_key_syntax(output);
        let key_index = key.only_target.or_else(|| self.computed.iter().position(is_target));
        let key_index = key_index.or_else(|| self.computed.iter().position(is_key));
        // Another spelling can differ by a cast that has no node here.
        let first_equal = self.computed.iter().find(|output| is_key(output) || output.value == key.value);
        let is_same_syntax = key.is_target_reference || first_equal.is_none_or(has_key_syntax);
        let scalars = self.list_folded_scalars(key.id, key_index);
        let KeyFolding::Constant(constant) = &key.folding else {
            return is_same_syntax && scalars.iter().all(|scalar| !scalar.list_columns().contains(&key.id));
        };
        for scalar in scalars {
            scalar.replace_columns(|id| if id == key.id { constant.clone() } else { ScalarExpr::Column(id) });
        }
        is_same_syntax
    }
}

/// Returns the index of the target that `expression` in `clause` names, by position or by output name.
pub(super) fn find_target(targets: &[Target<'_>], expression: &Expr, clause: &str) -> SqlResult<Option<usize>> {
    match expression {
        Expr::Number(text) if text.parse::<i64>().is_ok() => match text.parse::<usize>() {
            Ok(position) if (1..=targets.len()).contains(&position) => Ok(Some(position - 1)),
            _ => {
                let message = format!("{clause} position {text} is not in select list");
                Err(SqlError::new(SqlState::INVALID_COLUMN_REFERENCE, message))
            }
        },
        Expr::Number(_) | Expr::String(_) | Expr::Null => {
            Err(build_syntax_error(format!("non-integer constant in {clause}")))
        }
        Expr::Column { relation: None, name } => {
            let mut matches = targets.iter().enumerate().filter(|(_, target)| target.name == *name);
            let Some((index, first)) = matches.next() else { return Ok(None) };
            if matches.any(|(_, other)| other.source != first.source) {
                return Err(SqlError::new(SqlState::AMBIGUOUS_COLUMN, format!("{clause} \"{name}\" is ambiguous")));
            }
            Ok(Some(index))
        }
        _ => Ok(None),
    }
}

impl Binder<'_> {
    pub(super) fn bind_select(&mut self, select: &Select, order_by: &[OrderItem]) -> SqlResult<BoundQuery> {
        let frame = Frame::new(Scope::default(), Clause::SELECT);
        let (bound, _) = self.bind_in_frame(frame, |binder| {
            let (node, scope) = binder.bind_from(&select.from)?;
            binder.get_frame().scope = scope;
            for (name, spec) in &select.windows {
                let named_windows = &mut binder.get_frame().named_windows;
                named_windows.push((name.clone(), resolve_window(spec, named_windows)?));
            }
            if binder.is_inferring_types {
                return binder.infer_select_types(select, order_by);
            }
            let node = binder.bind_where(node, select.filter.as_ref())?;
            binder.bind_select_list(node, select, order_by)
        })?;
        Ok(bound)
    }

    fn bind_select_list(&mut self, mut node: Node, select: &Select, order_by: &[OrderItem]) -> SqlResult<BoundQuery> {
        let targets = self.expand_targets(&select.items)?;
        let group_by = select.group_by.as_ref();
        self.get_frame().has_grouping_sets = group_by.is_some_and(|group_by| group_by.sets.len() > 1);
        let keys = group_by.map_or(Ok(Vec::new()), |group_by| self.bind_group_keys(group_by, &targets, &node))?;
        let to_ids = |set: &Vec<usize>| set.iter().map(|index| keys[*index].id).collect();
        let mut sets =
            group_by.map_or_else(|| vec![ColumnSet::new()], |group_by| group_by.sets.iter().map(to_ids).collect());
        if sets.len() > 1 {
            for Computed { id, value, only_target, folding, .. } in &keys {
                value.expression.list_columns().iter().chain([id]).for_each(|id| self.columns[*id].is_nullable = true);
                let key = SetKey { id: *id, value: value.clone(), only_target: *only_target, folding: folding.clone() };
                self.get_frame().set_keys.push(key);
            }
            self.mark_required_subquery_keys(&keys, &sets);
        }
        let mut projection = self.bind_projection(select, order_by, &targets, &keys)?;
        let frame = self.get_frame();
        if group_by.is_some()
            || select.having.is_some()
            || !frame.aggregates.is_empty()
            || !frame.grouping_calls.is_empty()
        {
            let written_keys: ColumnSet = keys.iter().map(|key| key.id).collect();
            let grouped_keys = self.rewrite_grouped_columns(&node, &keys, &sets, &mut projection)?;
            self.fold_constant_keys(&keys, &sets, &mut projection)?;
            let keys = grouped_keys;
            self.record_key_representations(&keys, &written_keys)?;
            let dependent_columns = keys.iter().map(|(id, _)| *id).filter(|id| !written_keys.contains(id));
            sets.iter_mut().for_each(|set| set.extend(dependent_columns.clone()));
            node = self.build_reduce(node, keys, &sets)?;
        }
        self.attach_projection(node, projection, select.is_distinct)
    }

    /// Marks the keys with a subquery that cannot be evaluated again after the grouping, because they read an ungrouped column.
    /// PostgreSQL reads that from any row of the group, which gives the key's value only if all of `sets` have the key and each
    /// other key that shares a column with it.
    fn mark_required_subquery_keys(&mut self, keys: &[Computed<'_>], sets: &[ColumnSet]) {
        let is_in_all_sets = |id: &ColumnId| sets.iter().all(|set| set.contains(id));
        let omitted_keys = keys.iter().filter(|key| !is_in_all_sets(&key.id));
        let omitted_columns = ColumnSet::from_iter(omitted_keys.flat_map(|key| key.value.expression.list_columns()));
        for key in &mut self.get_frame().subquery_keys {
            key.is_required = key.column.expression.as_column().is_some_and(|id| is_in_all_sets(&id))
                && key.input_columns.iter().any(|id| !is_in_all_sets(id))
                && key.input_columns.is_disjoint(&omitted_columns);
        }
    }

    /// Folds the constants among `keys` that one of `sets` omits. A stored view is not refused: it must stay readable.
    fn fold_constant_keys(
        &self,
        keys: &[Computed<'_>],
        sets: &[ColumnSet],
        projection: &mut Projection<'_>,
    ) -> SqlResult<()> {
        let mut visited_ids = ColumnSet::new();
        for key in keys.iter().filter(|key| !sets.iter().all(|set| set.contains(&key.id)) && visited_ids.insert(key.id))
        {
            if !projection.fold_constant_key(key) && !self.stored.is_existing_view {
                return Err(build_constant_key_error());
            }
        }
        Ok(())
    }

    /// Passes the `keys` that the grouping has added to [`Self::read_column`]. Each is a copy of an input column.
    fn record_key_representations(
        &mut self,
        keys: &[(ColumnId, ScalarExpr)],
        written_keys: &ColumnSet,
    ) -> SqlResult<()> {
        for (id, key) in keys.iter().filter(|(id, _)| !written_keys.contains(id)) {
            let sources = key.list_columns();
            let mut columns = self.get_frame().scope.relations.iter().flat_map(|relation| &relation.columns);
            if let Some(&ScopeColumn { scalar_type, .. }) = columns.find(|column| sources.contains(&column.id)) {
                self.read_column(*id, scalar_type)?;
            }
        }
        Ok(())
    }

    fn attach_projection(
        &mut self,
        mut node: Node,
        projection: Projection<'_>,
        is_distinct: bool,
    ) -> SqlResult<BoundQuery> {
        let Projection { computed, columns, order, distinct_on, mut steps, window_steps, having, having_steps } =
            projection;
        if is_distinct && computed.len() > columns.len() {
            let message = "for SELECT DISTINCT, ORDER BY expressions must appear in select list";
            return Err(SqlError::new(SqlState::INVALID_COLUMN_REFERENCE, message));
        }
        let mut outputs: Vec<_> =
            computed.into_iter().map(|computed| (computed.id, computed.value.expression)).collect();
        if window_steps.is_empty() && distinct_on.is_empty() {
            self.stored.type_lookup.record_outputs(&outputs, |id| node.list_columns().contains(id));
        }
        let sort_ids: Vec<_> = order.iter().map(|item| item.column).chain(distinct_on.iter().copied()).collect();
        let sort_outputs = sort_ids.iter().flat_map(|id| outputs.iter().find(|output| output.0 == *id));
        let sort_keys: Vec<_> = sort_outputs.map(|(_, key)| key.clone()).collect();
        let expansion = Expansion::extract_from(&mut steps);
        // PostgreSQL expands table functions after `DISTINCT ON` if there is an `ORDER BY` and neither reads them.
        let is_expansion_last = !distinct_on.is_empty()
            && !order.is_empty()
            && !expansion.columns.is_empty()
            && !sort_keys.iter().any(|key| reads_any(key, &expansion.columns));

        let mut conjuncts = Vec::new();
        having.into_iter().for_each(|condition| condition.split_conjuncts(&mut conjuncts));
        node = attach_steps(node, having_steps).filter(conjuncts);
        node = attach_steps(self.attach_windows(node, window_steps, sort_keys), steps);
        if is_expansion_last {
            node = node.map(outputs.extract_if(.., |(id, _)| sort_ids.contains(id)).collect());
            let input_ids = node.list_columns();
            node = self.apply_distinct_on(node, input_ids, distinct_on, &order)?;
            node = self.attach_expansion(node, expansion).map(outputs);
        } else {
            let output_ids = outputs.iter().map(|(id, _)| *id).collect();
            node = self.attach_expansion(node, expansion).map(outputs);
            if is_distinct {
                node = node.apply(Operator::Distinct(output_ids));
            } else if !distinct_on.is_empty() {
                node = self.apply_distinct_on(node, output_ids, distinct_on, &order)?;
            }
        }
        Ok(BoundQuery { order, ..BoundQuery::new(node, columns) })
    }

    /// Keeps `columns` of the first row of `input` for each value of `group_key`.
    fn apply_distinct_on(
        &mut self,
        mut input: Node,
        mut columns: Vec<ColumnId>,
        group_key: Vec<ColumnId>,
        order_by: &[ColumnOrder],
    ) -> SqlResult<Node> {
        let (prefix, rest) =
            order_by.split_at(order_by.iter().take_while(|item| group_key.contains(&item.column)).count());
        let unsorted_key = group_key.iter().filter(|id| !prefix.iter().any(|item| item.column == **id));
        let unsorted_key: Vec<_> = unsorted_key.copied().map(ColumnOrder::new_ascending).collect();
        if !rest.is_empty() && !unsorted_key.is_empty() {
            let message = "SELECT DISTINCT ON expressions must match initial ORDER BY expressions";
            return Err(SqlError::new(SqlState::INVALID_COLUMN_REFERENCE, message));
        }
        let order = [rest, &self.derive_order(&mut input, !rest.is_empty()).columns].concat();
        convert_to_positions(&mut order.clone(), &mut columns);
        let top_k = TopK { columns, group_key, order, limit: Some(ScalarExpr::new_literal(1i64)), offset: None };
        Ok(input
            .apply(Operator::TopK(Box::new(top_k)))
            .declare_order(RowOrder::new_produced([prefix, &unsorted_key].concat(), true)))
    }

    pub(super) fn expand_targets<'e>(&mut self, items: &'e [SelectItem]) -> SqlResult<Vec<Target<'e>>> {
        let mut targets = Vec::with_capacity(items.len());
        for SelectItem { expression, alias } in items {
            if let Expr::Wildcard(relation) = expression {
                let columns = self.expand_wildcard(relation.as_ref())?;
                self.record_wildcard_expansion(alias.as_deref(), &columns);
                for column in columns {
                    self.record_reference(column.id, column.scalar_type)?;
                    targets.push(Target { source: Source::Bound(column.to_value()), name: column.name });
                }
            } else {
                let name = alias.as_deref().unwrap_or_else(|| derive_column_name(expression)).to_owned();
                // Columns are resolved here so that `a`, `t.a` and the `a` of `*` compare as equal.
                let source = match expression {
                    Expr::Column { .. } => Source::Bound(self.bind_expression(expression)?),
                    _ => Source::Syntax(expression),
                };
                targets.push(Target { name, source });
            }
            check_column_count(targets.len())?;
        }
        Ok(targets)
    }

    pub(super) fn bind_source(&mut self, source: &Source<'_>) -> SqlResult<Typed> {
        match source {
            Source::Syntax(expression) => self.bind_expression(expression),
            Source::Bound(value) => Ok(value.clone()),
        }
    }

    fn bind_group_keys<'e>(
        &mut self,
        group_by: &'e GroupBy,
        targets: &[Target<'e>],
        input: &Node,
    ) -> SqlResult<Vec<Computed<'e>>> {
        let input_columns = input.list_columns();
        let mut keys: Vec<Computed<'e>> = Vec::new();
        for expression in &group_by.expressions {
            // Unlike in ORDER BY, an input column takes precedence over an output column.
            let target = match expression {
                Expr::Column { name, .. }
                    if find_column(&self.get_frame().scope.columns, name).is_ok_and(|found| found.is_some()) =>
                {
                    None
                }
                _ => find_target(targets, expression, "GROUP BY")?,
            };
            let source = target.map_or(Source::Syntax(expression), |index| targets[index].source.clone());
            let first_target = targets.iter().position(|target| target.source == source);
            let has_sets = group_by.sets.len() > 1;
            // Each binding of a subquery has new columns, so only its syntax shows that it repeats a key.
            if let Source::Syntax(syntax) = source
                && has_sets
                && (target.is_none() || target == first_target)
                && self.get_frame().subquery_keys.iter().any(|key| key.syntax == *syntax)
                && let Some(first) = keys.iter().find(|key| key.source == source && key.only_target.is_none())
            {
                keys.push(Computed { is_target_reference: target.is_some(), ..first.clone() });
                continue;
            }
            let (step_count, earlier_count) = (self.get_frame().steps.len(), self.stable_call_count);
            let (macro_step_count, first_reference) = (self.macro_step_count, self.references.len());
            let value = self.bind_in_clause(Clause::new("GROUP BY"), |binder| binder.bind_source(&source))?;
            let value = self.resolve_unknown(value)?;
            let folding = match has_sets {
                true => KeyFolding::classify_key(&value.expression, self.stable_call_count > earlier_count),
                false => KeyFolding::Variable,
            };
            let is_literal = value.expression.as_literal().is_some() && folding != KeyFolding::Stable;
            let is_separate = |index: &usize| first_target != Some(*index) || is_literal;
            let can_differ = has_sets || value.expression.is_volatile();
            let only_target = target.or(first_target).filter(|index| can_differ && is_separate(index));
            // A cast can leave the expression unchanged. With grouping sets, it still makes another key.
            let has_key_type = |scalar_type| !has_sets || scalar_type == value.scalar_type;
            let is_duplicate = |key: &&Computed<'_>| {
                key.value.expression == value.expression
                    && key.only_target == only_target
                    && has_key_type(key.value.scalar_type)
            };
            let duplicate = keys.iter().find(is_duplicate).map(|key| key.id);
            let scope = &self.get_frame().scope;
            let mut columns = scope.relations.iter().flat_map(|relation| &relation.columns).chain(&scope.columns);
            let input_column = value.expression.as_column().filter(|id| {
                input_columns.contains(id)
                    && only_target.is_none()
                    && columns.any(|column| column.id == *id && has_key_type(column.scalar_type))
            });
            let id = duplicate.or(input_column).unwrap_or_else(|| self.allocate_column(true));
            let key = self.read_column(id, value.scalar_type)?;
            if let Source::Syntax(syntax) = source
                && self.get_frame().steps.len() > step_count
                && only_target.is_none()
            {
                self.derived_names.copy_collation(&value, id);
                let is_catalog_lookup =
                    self.get_frame().steps.len() - step_count == self.macro_step_count - macro_step_count;
                let references = self.references[first_reference..].iter().copied();
                let input_columns = references.filter(|id| input_columns.contains(id)).collect();
                self.get_frame().subquery_keys.push(SubqueryKey {
                    syntax: syntax.clone(),
                    column: key,
                    is_catalog_lookup,
                    input_columns,
                    is_required: false,
                });
            }
            keys.push(Computed { source, value, id, only_target, folding, is_target_reference: target.is_some() });
        }
        self.get_frame().input_steps = self.take_steps();
        Ok(keys)
    }

    /// Binds `source` as a new column. If it repeats the syntax of one of the group `keys`, it reads that key.
    fn compute_column<'e>(&mut self, source: Source<'e>, keys: &[Computed<'e>]) -> SqlResult<Computed<'e>> {
        let key = keys.iter().find(|key| key.source == source);
        let value = match key {
            Some(key) => self.copy_value(&key.value)?,
            None => self.bind_source(&source)?,
        };
        let value = self.replace_set_key(value, key.is_some_and(|key| key.folding == KeyFolding::Stable));
        let id = self.allocate_output_column(&value);
        Ok(Computed { id, source, value, only_target: None, folding: KeyFolding::Variable, is_target_reference: false })
    }

    /// Allocates the column of a select list that holds `value`.
    pub(super) fn allocate_output_column(&mut self, value: &Typed) -> ColumnId {
        // Even a constant is NULL in some rows if it is a key of a grouping set.
        let has_sets = !self.get_frame().set_keys.is_empty();
        let id = self.allocate_column(has_sets || self.is_nullable(&value.expression));
        self.derived_names.copy_collation(value, id);
        if let Some(fields) = value.expression.as_column().and_then(|source| self.record_fields.get(&source)) {
            self.record_fields.insert(id, fields.clone());
        }
        if value.scalar_type == ScalarType::Unknown {
            self.untyped_values.insert(id, value.expression.clone());
        }
        id
    }

    pub(super) fn bind_having(&mut self, condition: Option<&Expr>) -> SqlResult<Option<ScalarExpr>> {
        let clause = Clause { allows_aggregates: true, ..Clause::new("HAVING") };
        let bind = |condition| self.bind_in_clause(clause, |binder| binder.bind_condition(condition, "HAVING"));
        condition.map(bind).transpose()
    }

    fn bind_projection<'e>(
        &mut self,
        select: &'e Select,
        order_by: &'e [OrderItem],
        targets: &[Target<'e>],
        keys: &[Computed<'e>],
    ) -> SqlResult<Projection<'e>> {
        let having = self.bind_having(select.having.as_ref())?;
        let having_steps = self.take_steps();
        let computed = targets.iter().map(|target| self.compute_column(target.source.clone(), keys));
        let mut computed = computed.collect::<SqlResult<Vec<_>>>()?;
        let columns = targets.iter().zip(&computed).map(|(target, computed)| ScopeColumn {
            name: target.name.clone(),
            id: computed.id,
            scalar_type: computed.value.scalar_type,
        });
        let (columns, has_sets) = (columns.collect(), self.get_frame().has_grouping_sets);
        let mut find_sort_column = |expression: &'e Expr, clause: &str| {
            let source = Source::Syntax(expression);
            let index = find_target(targets, expression, clause)?;
            if let Some(index) = index.or_else(|| computed.iter().position(|existing| existing.source == source)) {
                return Ok(computed[index].id);
            }
            let added = self.compute_column(source, keys)?;
            let is_equal = |existing: &&Computed<'_>| {
                existing.value == added.value
                    || (has_sets
                        && existing.value.scalar_type == added.value.scalar_type
                        && are_equal_without_marks(&existing.value.expression, &added.value.expression))
            };
            let id = computed.iter().find(is_equal).map_or(added.id, |existing| existing.id);
            computed.extend((id == added.id).then_some(added));
            check_column_count(computed.len()).map(|()| id)
        };
        let mut order = Vec::new();
        for item in order_by {
            let column = find_sort_column(&item.expression, "ORDER BY")?;
            order.push(ColumnOrder { column, descending: item.descending, nulls_first: item.nulls_first });
        }
        let distinct_on = select.distinct_on.iter().map(|expression| find_sort_column(expression, "DISTINCT ON"));
        let distinct_on = distinct_on.collect::<SqlResult<_>>()?;
        let window_steps = std::mem::take(&mut self.get_frame().window_steps);
        Ok(Projection {
            computed,
            columns,
            order,
            distinct_on,
            steps: self.take_steps(),
            window_steps,
            having,
            having_steps,
        })
    }

    /// Rewrites `projection` to read the output of the grouping, and returns the distinct keys that it needs.
    fn rewrite_grouped_columns(
        &mut self,
        input: &Node,
        keys: &[Computed<'_>],
        sets: &[ColumnSet],
        projection: &mut Projection<'_>,
    ) -> SqlResult<Vec<(ColumnId, ScalarExpr)>> {
        for (id, index) in keys.iter().filter_map(|key| Some((key.id, key.only_target?))) {
            projection.computed[index].value.expression = ScalarExpr::Column(id);
            self.untyped_values.remove(&projection.computed[index].id);
        }
        let set_key_ids = Vec::from_iter(self.get_frame().set_keys.iter().map(|key| key.id));
        let row_field_keys = set_key_ids.into_iter().map(|id| (id, self.allocate_column(true))).collect();
        let frame = self.frames.last().expect("a query is bound inside its frame");
        let mut grouping = Grouping {
            scope: &frame.scope,
            input_columns: input.list_columns().into_iter().collect(),
            keys: Vec::new(),
            set_keys: &frame.set_keys,
            sets,
            merged_columns: &self.merged_columns,
            row_field_keys,
            dependent_columns: Vec::new(),
        };
        let key_ids: Vec<_> = keys.iter().map(|key| key.id).collect();
        // Any other expression with the value of several keys reads the one of the first target.
        let mut keys = Vec::from_iter(keys);
        keys.sort_by_key(|key| key.only_target);
        for key in keys {
            if !grouping.keys.iter().any(|(id, _)| *id == key.id) {
                grouping.keys.push((key.id, key.value.expression.clone()));
            }
        }
        // A column of `USING` that has the value of the right side also determines the left one.
        for id in key_ids.iter().filter_map(|id| self.merged_columns.get(id)?.fallback.as_column()) {
            if sets.len() == 1 && grouping.keys.iter().all(|(key, _)| *key != id) {
                grouping.keys.push((id, ScalarExpr::Column(id)));
            }
        }
        let values = projection.computed.iter_mut().map(|computed| &mut computed.value.expression);
        values.chain(&mut projection.having).try_for_each(|expression| grouping.rewrite(expression))?;
        projection
            .steps
            .iter_mut()
            .chain(&mut projection.window_steps)
            .chain(&mut projection.having_steps)
            .try_for_each(|step| grouping.rewrite_step(step))?;
        self.stored.analysis.iter_mut().for_each(|analysis| analysis.record_grouped_keys(&grouping));
        // `GROUPING` instead describes the one that `GROUP BY` names first.
        grouping.keys.sort_by_key(|(id, _)| key_ids.iter().position(|key_id| key_id == id).unwrap_or(usize::MAX));
        Ok(grouping.keys)
    }
}
