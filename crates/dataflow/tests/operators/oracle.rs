//! Naive recomputation of a plan. It shares only scalar evaluation with the operators under test.

use std::cmp::Ordering;
use std::collections::BTreeMap;

use tidemark_expr::{
    AggregateExpr, AggregateKind, ColumnOrder, ContextValue, FrameBound, JoinKey, JoinKind, LocalId, RelationExpr,
    ScalarExpr, WindowExpr, WindowFrame,
};
use tidemark_repr::{Arena, Datum, Diff, Row, SqlResult, Timestamp};

/// Rows with the multiplicity 1, or -1 below a `Negate`.
pub type Rows = Vec<(Row, Diff)>;

pub struct Oracle<'a> {
    pub tables: &'a [Vec<Row>],
    pub timestamp: Timestamp,
    pub bindings: Vec<(LocalId, Rows)>,
}

fn concatenate_rows(left: &Row, right: &Row) -> Row {
    left.iter().chain(right.iter()).collect()
}

fn create_nulls(arity: usize) -> Row {
    Row::pack(vec![Datum::Null; arity])
}

fn select_columns(row: &Row, columns: &[usize]) -> Row {
    columns.iter().map(|column| row.get_datum(*column)).collect()
}

fn compare_by_order(order: &[ColumnOrder], left: &Row, right: &Row) -> Ordering {
    let compare_column = |order: &ColumnOrder| match (left.get_datum(order.column), right.get_datum(order.column)) {
        (left, right) if left.is_null() || right.is_null() => match order.nulls_first {
            true => right.is_null().cmp(&left.is_null()),
            false => left.is_null().cmp(&right.is_null()),
        },
        (left, right) if order.descending => right.cmp(&left),
        (left, right) => left.cmp(&right),
    };
    order.iter().map(compare_column).find(|ordering| ordering.is_ne()).unwrap_or(Ordering::Equal)
}

/// Groups values by the SQL equality of their keys.
fn group_by_key<V: Clone>(entries: &[(Row, V)]) -> Vec<Vec<(Row, V)>> {
    let mut groups = BTreeMap::<Vec<Datum>, Vec<(Row, V)>>::new();
    for entry in entries {
        groups.entry(entry.0.unpack()).or_default().push(entry.clone());
    }
    groups.into_values().collect()
}

fn list_sorted_groups(rows: Rows, key: &[usize], order: &[ColumnOrder]) -> Vec<Vec<Row>> {
    let keyed: Vec<_> = rows.into_iter().map(|(row, _)| (select_columns(&row, key), row)).collect();
    let sort_group = |group: Vec<(Row, Row)>| {
        let mut rows: Vec<Row> = group.into_iter().map(|(_, row)| row).collect();
        rows.sort_by(|left, right| compare_by_order(order, left, right).then(left.cmp(right)));
        rows
    };
    group_by_key(&keyed).into_iter().map(sort_group).collect()
}

fn clamp_multiplicities(rows: Rows, limit: Diff) -> Rows {
    let clamp_group = |mut group: Rows| {
        let total: Diff = group.iter().map(|(_, diff)| diff).sum();
        tidemark_repr::consolidate(&mut group);
        let copies = group.into_iter().flat_map(|(row, count)| vec![(row, 1); count.max(0) as usize]);
        copies.take(total.clamp(0, limit) as usize)
    };
    group_by_key(&rows).into_iter().flat_map(clamp_group).collect()
}

fn get_row_count(expression: &Option<ScalarExpr>) -> Option<usize> {
    Some(expression.as_ref()?.as_literal()?.as_int()? as usize)
}

impl Oracle<'_> {
    fn evaluate_scalars<'e>(&self, expressions: impl IntoIterator<Item = &'e ScalarExpr>, row: &Row) -> SqlResult<Row> {
        let arena = Arena::new();
        let mut result = Row::EMPTY;
        for expression in expressions {
            let mut expression = expression.clone();
            expression.bind(&[], &|_: &ContextValue| Ok(Row::pack([Datum::Int(self.timestamp as i64)])));
            result = result.iter().chain([expression.evaluate(&row.unpack(), &arena)?]).collect();
        }
        Ok(result)
    }

    fn test_predicates<'e>(&self, predicates: impl IntoIterator<Item = &'e ScalarExpr>, row: &Row) -> SqlResult<bool> {
        Ok(self.evaluate_scalars(predicates, row)?.iter().all(|datum| datum.is_true()))
    }

    fn filter_rows(&self, rows: Rows, predicates: &[ScalarExpr]) -> SqlResult<Rows> {
        let mut kept = Vec::new();
        for (row, diff) in rows {
            if self.test_predicates(predicates, &row)? {
                kept.push((row, diff));
            }
        }
        Ok(kept)
    }

    pub fn evaluate_plan(&mut self, plan: &RelationExpr) -> SqlResult<Rows> {
        if let RelationExpr::Let { id, value, body } = plan {
            let rows = self.evaluate_plan(value)?;
            self.bindings.push((*id, rows));
            let result = self.evaluate_plan(body);
            self.bindings.pop();
            return result;
        }
        let inputs = plan.list_inputs().into_iter().map(|input| self.evaluate_plan(input));
        let inputs = inputs.collect::<SqlResult<Vec<Rows>>>()?;
        self.evaluate_root(plan, inputs)
    }

    fn evaluate_root(&self, plan: &RelationExpr, inputs: Vec<Rows>) -> SqlResult<Rows> {
        let rows = inputs.concat();
        let with_unit_diff = |rows: Vec<Row>| rows.into_iter().map(|row| (row, 1)).collect();
        Ok(match plan {
            RelationExpr::Values { rows, .. } => with_unit_diff(
                rows.iter().map(|row| self.evaluate_scalars(row, &Row::EMPTY)).collect::<SqlResult<_>>()?,
            ),
            RelationExpr::Get { collection, .. } => with_unit_diff(self.tables[collection.0 as usize].clone()),
            RelationExpr::LocalGet { id, .. } => self.bindings.iter().rfind(|entry| entry.0 == *id).unwrap().1.clone(),
            RelationExpr::Map { expressions, .. } => (rows.iter())
                .map(|(row, diff)| Ok((concatenate_rows(row, &self.evaluate_scalars(expressions, row)?), *diff)))
                .collect::<SqlResult<_>>()?,
            RelationExpr::Filter { predicates, .. } => self.filter_rows(rows, predicates)?,
            RelationExpr::Project { columns, .. } => {
                rows.iter().map(|(row, diff)| (select_columns(row, columns), *diff)).collect()
            }
            RelationExpr::FlatMap { arguments, with_ordinality, .. } => {
                self.generate_series(rows, arguments, *with_ordinality)?
            }
            RelationExpr::Join { equivalences, .. } => self.join_inputs(inputs, equivalences)?,
            RelationExpr::BinaryJoin { kind, left, right, keys, residual } => {
                let arities = [left.get_arity(), right.get_arity()];
                with_unit_diff(self.join_two_inputs(*kind, &inputs, arities, keys, residual)?)
            }
            RelationExpr::Reduce { group_key, aggregates, .. } => {
                with_unit_diff(self.reduce_rows(rows, group_key, aggregates)?)
            }
            RelationExpr::Distinct { .. } => clamp_multiplicities(rows, 1),
            RelationExpr::Threshold { .. } => clamp_multiplicities(rows, Diff::MAX),
            RelationExpr::TopK { group_key, order, limit, offset, .. } => {
                let (offset, limit) = (get_row_count(offset).unwrap_or(0), get_row_count(limit).unwrap_or(usize::MAX));
                let groups = list_sorted_groups(rows, group_key, order).into_iter();
                with_unit_diff(groups.flat_map(|group| group.into_iter().skip(offset).take(limit)).collect())
            }
            RelationExpr::Window { partition_key, order, functions, .. } => {
                let mut result = Vec::new();
                for group in list_sorted_groups(rows, partition_key, order) {
                    for (index, mut row) in group.iter().cloned().enumerate() {
                        for function in functions {
                            row = concatenate_rows(&row, &self.evaluate_window(function, &group, order, index)?);
                        }
                        result.push((row, 1));
                    }
                }
                result
            }
            RelationExpr::Union { .. } => rows,
            RelationExpr::Negate { .. } => rows.into_iter().map(|(row, diff)| (row, -diff)).collect(),
            _ => panic!("the oracle does not evaluate {plan:?}"),
        })
    }

    fn generate_series(&self, rows: Rows, arguments: &[ScalarExpr], with_ordinality: bool) -> SqlResult<Rows> {
        let mut result = Vec::new();
        for (row, diff) in rows {
            let bounds = self.evaluate_scalars(arguments, &row)?;
            let (Some(first), Some(last)) = (bounds.get_datum(0).as_int(), bounds.get_datum(1).as_int()) else {
                continue;
            };
            for value in first..=last {
                let ordinal = with_ordinality.then_some(Datum::Int(value - first + 1));
                result.push((row.iter().chain([Datum::Int(value)]).chain(ordinal).collect(), diff));
            }
        }
        Ok(result)
    }

    fn join_inputs(&self, inputs: Vec<Rows>, equivalences: &[Vec<ScalarExpr>]) -> SqlResult<Rows> {
        let mut product = vec![(Row::EMPTY, 1)];
        for input in inputs {
            let extend_row = |(left, left_diff): &(Row, Diff)| {
                input.iter().map(|(right, diff)| (concatenate_rows(left, right), left_diff * diff)).collect::<Rows>()
            };
            product = product.iter().flat_map(extend_row).collect();
        }
        let predicates: Vec<_> = (equivalences.iter())
            .flat_map(|class| class.iter().map(|member| ScalarExpr::new_equality(class[0].clone(), member.clone())))
            .collect();
        self.filter_rows(product, &predicates)
    }

    fn join_two_inputs(
        &self,
        kind: JoinKind,
        inputs: &[Rows],
        arities: [usize; 2],
        keys: &[JoinKey],
        residual: &[ScalarExpr],
    ) -> SqlResult<Vec<Row>> {
        let right_keys = inputs[1].iter().map(|(row, _)| self.evaluate_scalars(keys.iter().map(|key| &key.right), row));
        let right_keys = right_keys.collect::<SqlResult<Vec<Row>>>()?;
        let mut is_right_matched = vec![false; inputs[1].len()];
        let mut result = Vec::new();
        for (left, _) in &inputs[0] {
            let left_key = self.evaluate_scalars(keys.iter().map(|key| &key.left), left)?;
            let (mut pairs, mut first_error) = (Vec::new(), None);
            for (index, (right, _)) in inputs[1].iter().enumerate() {
                let are_keys_equal = (left_key.iter().zip(right_keys[index].iter()).zip(keys))
                    .all(|((left, right), key)| left == right && (key.nulls_equal || !left.is_null()));
                match self.test_predicates(residual, &concatenate_rows(left, right)) {
                    Ok(true) if are_keys_equal => {
                        is_right_matched[index] = true;
                        pairs.push(concatenate_rows(left, right));
                    }
                    Err(error) if are_keys_equal => first_error = first_error.or(Some(error)),
                    _ => {}
                }
            }
            if let Some(error) = first_error.filter(|_| kind.has_right_columns() || pairs.is_empty()) {
                return Err(error);
            }
            match (kind, pairs.is_empty()) {
                (JoinKind::Semi, false) | (JoinKind::Anti, true) => result.push(left.clone()),
                (JoinKind::Semi | JoinKind::Anti, _) => {}
                (JoinKind::Left | JoinKind::Full, true) => {
                    result.push(concatenate_rows(left, &create_nulls(arities[1])));
                }
                _ => result.extend(pairs),
            }
        }
        if kind == JoinKind::Full {
            let unmatched = inputs[1].iter().zip(is_right_matched).filter(|(_, is_matched)| !is_matched);
            result.extend(unmatched.map(|((right, _), _)| concatenate_rows(&create_nulls(arities[0]), right)));
        }
        Ok(result)
    }

    fn reduce_rows(&self, rows: Rows, group_key: &[ScalarExpr], aggregates: &[AggregateExpr]) -> SqlResult<Vec<Row>> {
        let keyed = rows.into_iter().map(|(row, _)| Ok((self.evaluate_scalars(group_key, &row)?, row)));
        let mut groups = group_by_key(&keyed.collect::<SqlResult<Vec<_>>>()?);
        if group_key.is_empty() && groups.is_empty() {
            groups.push(Vec::new());
        }
        let reduce_group = |group: Vec<(Row, Row)>| {
            let (keys, rows): (Vec<Row>, Vec<Row>) = group.into_iter().unzip();
            let key = keys.into_iter().min().unwrap_or_default();
            (aggregates.iter())
                .try_fold(key, |row, aggregate| Ok(concatenate_rows(&row, &self.aggregate_rows(aggregate, &rows)?)))
        };
        groups.into_iter().map(reduce_group).collect()
    }

    /// Aggregates integers.
    fn aggregate_rows(&self, aggregate: &AggregateExpr, rows: &[Row]) -> SqlResult<Row> {
        let mut values = Vec::new();
        for row in rows {
            if self.test_predicates(&aggregate.filter, row)? {
                let arguments = self.evaluate_scalars(&aggregate.arguments, row)?;
                values.extend(arguments.iter().next().map_or(Some(0), |argument| argument.as_int()));
            }
        }
        values.sort_unstable();
        if aggregate.is_distinct {
            values.dedup();
        }
        let result = match aggregate.function.kind {
            AggregateKind::Count => Some(values.len() as i64),
            AggregateKind::Sum(_) => values.into_iter().reduce(|sum, value| sum + value),
            AggregateKind::Min => values.first().copied(),
            AggregateKind::Max => values.last().copied(),
            kind => panic!("the oracle does not evaluate {kind:?}"),
        };
        Ok(Row::pack([result.into()]))
    }

    fn evaluate_window(
        &self,
        function: &WindowExpr,
        rows: &[Row],
        order: &[ColumnOrder],
        index: usize,
    ) -> SqlResult<Row> {
        let compare_to_current = |other: usize| compare_by_order(order, &rows[other], &rows[index]);
        let list_frame = |frame: &WindowFrame| -> Vec<Row> {
            let compare_to_bound = |other: usize, bound| match bound {
                FrameBound::Unbounded => Ordering::Equal,
                FrameBound::Peers => compare_to_current(other),
                FrameBound::Rows(offset) => (other as i64).cmp(&(index as i64 + offset)),
            };
            let is_inside = |other: &usize| {
                compare_to_bound(*other, frame.start).is_ge() && compare_to_bound(*other, frame.end).is_le()
            };
            (0..rows.len()).filter(is_inside).map(|other| rows[other].clone()).collect()
        };
        let evaluate_on =
            |value, row: Option<&Row>| row.map_or(Ok(create_nulls(1)), |row| self.evaluate_scalars([value], row));
        let pack_rank = |preceding_count: usize| Ok(Row::pack([Datum::Int(preceding_count as i64 + 1)]));
        match function {
            WindowExpr::RowNumber | WindowExpr::Position => pack_rank(index),
            WindowExpr::Rank => pack_rank((0..index).filter(|other| compare_to_current(*other).is_lt()).count()),
            WindowExpr::DenseRank => pack_rank(
                rows[..=index].windows(2).filter(|pair| compare_by_order(order, &pair[0], &pair[1]).is_lt()).count(),
            ),
            WindowExpr::Shift { is_lead, value, offset, default } => {
                let Some(offset) = self.evaluate_scalars([offset], &rows[index])?.get_datum(0).as_int() else {
                    return Ok(create_nulls(1));
                };
                let target = index as i64 + if *is_lead { offset } else { -offset };
                match usize::try_from(target).ok().and_then(|target| rows.get(target)) {
                    Some(row) => self.evaluate_scalars([value], row),
                    None => self.evaluate_scalars([default], &rows[index]),
                }
            }
            WindowExpr::FirstValue(value, frame) => evaluate_on(value, list_frame(frame).first()),
            WindowExpr::LastValue(value, frame) => evaluate_on(value, list_frame(frame).last()),
            WindowExpr::Aggregate(aggregate, frame) => self.aggregate_rows(aggregate, &list_frame(frame)),
            WindowExpr::VariableFrame { .. } => unreachable!("the generated plans have no parameters"),
        }
    }
}
