//! Evaluation of a volatile positional plan, which is a view or `VALUES`, once for each row of a domain.
//!
//! As in a query that is written inline, only the first input of a join is evaluated again. The other inputs and the
//! uncorrelated `WITH` queries have one result for all domain rows.

use tidemark_expr::{AggregateKind, JoinKey, JoinKind, LocalId, RelationExpr, ScalarExpr};

use super::gate::{has_scalar, reads_binding};
use crate::optimizer::is_correlated_input;

/// Returns a plan with the columns of `domain` and then those of `plan`. The last column of `domain` must be a unique key
/// that is never NULL.
pub(super) fn repeat_for_domain(mut plan: RelationExpr, domain: RelationExpr) -> RelationExpr {
    Repetition { domain_arity: domain.get_arity(), domain, repeated_bindings: Vec::new() }.prepend_domain(&mut plan);
    plan
}

struct Repetition {
    domain: RelationExpr,
    domain_arity: usize,
    /// The enclosing bindings whose values start with the columns of the domain.
    repeated_bindings: Vec<LocalId>,
}

impl Repetition {
    fn is_volatile(&self, plan: &RelationExpr) -> bool {
        has_scalar(plan, ScalarExpr::is_volatile) || self.repeated_bindings.iter().any(|id| reads_binding(plan, *id))
    }

    fn shift_scalars<'a>(&self, scalars: impl IntoIterator<Item = &'a mut ScalarExpr>) {
        scalars.into_iter().for_each(|scalar| scalar.map_columns(|column| column + self.domain_arity));
    }

    fn prepend_columns(&self, columns: &mut Vec<usize>) {
        *columns = (0..self.domain_arity).chain(columns.iter().map(|column| column + self.domain_arity)).collect();
    }

    fn build_domain_key(&self) -> JoinKey {
        let row_id = ScalarExpr::Column(self.domain_arity - 1);
        JoinKey { left: row_id.clone(), right: row_id, nulls_equal: false }
    }

    fn prepend_domain(&mut self, plan: &mut RelationExpr) {
        if !self.is_volatile(plan) || matches!(plan, RelationExpr::Recursive { .. }) {
            *plan = RelationExpr::Join { inputs: vec![self.domain.clone(), plan.take()], equivalences: Vec::new() };
            return;
        }
        match plan {
            RelationExpr::Values { rows, .. } => {
                let inputs = rows.drain(..).map(|row| self.domain.clone().map(row)).collect();
                return *plan = RelationExpr::Union { inputs };
            }
            RelationExpr::LocalGet { arity, .. } => return *arity += self.domain_arity,
            RelationExpr::Let { id, value, body } => return self.repeat_binding(*id, value, body),
            RelationExpr::Join { inputs, equivalences } => {
                self.shift_scalars(equivalences.iter_mut().flatten());
                return self.prepend_domain(&mut inputs[0]);
            }
            RelationExpr::BinaryJoin { .. } => return self.repeat_binary_join(plan),
            RelationExpr::Reduce { .. } => return self.repeat_reduce(plan),
            RelationExpr::Project { columns, .. } => self.prepend_columns(columns),
            RelationExpr::TopK { group_key, order, .. } => {
                self.prepend_columns(group_key);
                order.iter_mut().for_each(|item| item.column += self.domain_arity);
            }
            RelationExpr::Window { partition_key, order, peer_order, .. } => {
                self.prepend_columns(partition_key);
                order.iter_mut().chain(peer_order).for_each(|item| item.column += self.domain_arity);
            }
            _ => {}
        }
        self.shift_scalars(plan.list_scalars_mut());
        plan.list_inputs_mut().into_iter().for_each(|input| self.prepend_domain(input));
    }

    fn repeat_binding(&mut self, id: LocalId, value: &mut RelationExpr, body: &mut RelationExpr) {
        if !is_correlated_input(id, body) || !self.is_volatile(value) {
            return self.prepend_domain(body);
        }
        let (original_arity, arity) = (value.get_arity(), self.domain_arity + value.get_arity());
        self.prepend_domain(value);
        self.repeated_bindings.push(id);
        self.prepend_domain(body);
        self.repeated_bindings.pop();
        // The remaining readers compute the domain or the gate of the join, and so remove duplicates.
        body.visit_mut(&mut |operator| {
            if *operator == (RelationExpr::LocalGet { id, arity: original_arity }) {
                *operator = RelationExpr::LocalGet { id, arity }.project((self.domain_arity..arity).collect());
            }
        });
    }

    fn repeat_binary_join(&mut self, plan: &mut RelationExpr) {
        let RelationExpr::BinaryJoin { kind, left, right, keys, residual } = plan else { unreachable!("not a join") };
        self.shift_scalars(keys.iter_mut().map(|key| &mut key.left).chain(residual.iter_mut()));
        self.prepend_domain(left);
        if *kind != JoinKind::Full {
            return;
        }
        self.prepend_domain(right);
        self.shift_scalars(keys.iter_mut().map(|key| &mut key.right));
        keys.push(self.build_domain_key());
        let (left_arity, arity) = (left.get_arity(), left.get_arity() + right.get_arity());
        for predicate in residual {
            predicate.map_columns(|column| if column < left_arity { column } else { column + self.domain_arity });
        }
        let merge_sides = |column| ScalarExpr::Coalesce([column, left_arity + column].map(ScalarExpr::Column).into());
        let ranges =
            [arity..arity + self.domain_arity, self.domain_arity..left_arity, left_arity + self.domain_arity..arity];
        let merged = plan.take().map((0..self.domain_arity).map(merge_sides).collect());
        *plan = merged.project(ranges.into_iter().flatten().collect());
    }

    fn repeat_reduce(&mut self, plan: &mut RelationExpr) {
        self.shift_scalars(plan.list_scalars_mut());
        let RelationExpr::Reduce { input, group_key, aggregates } = plan else { unreachable!("not a reduce") };
        self.prepend_domain(input);
        group_key.splice(..0, (0..self.domain_arity).map(ScalarExpr::Column));
        if group_key.len() > self.domain_arity {
            return;
        }
        // A domain row without input rows still has one result: zero for a count and NULL otherwise.
        let results = aggregates.iter().zip((2 * self.domain_arity..).map(ScalarExpr::Column));
        let results = Vec::from_iter(results.map(|(aggregate, column)| match aggregate.function.kind {
            AggregateKind::Count => ScalarExpr::Coalesce(vec![column, ScalarExpr::new_literal(0i64)]),
            _ => column,
        }));
        let (left, right, keys) = (Box::new(self.domain.clone()), Box::new(plan.take()), vec![self.build_domain_key()]);
        let padded = RelationExpr::BinaryJoin { kind: JoinKind::Left, left, right, keys, residual: Vec::new() };
        let columns = (0..self.domain_arity).chain((padded.get_arity()..).take(results.len())).collect();
        *plan = padded.map(results).project(columns);
    }
}
