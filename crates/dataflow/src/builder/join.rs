//! Translation of joins. An n-ary join becomes a left-deep chain in the order of its inputs.
//!
//! Each stage appends one input's columns, so a column has the same index in every stage.

use tidemark_expr::{JoinKey, JoinKind, ScalarExpr};
use tidemark_repr::SqlResult;

use super::{GraphBuilder, Stream};
use crate::operator::{Join, report_misplaced_mz_now, uses_mz_now};

/// One equivalence class while the chain is built.
struct Class {
    /// A member that the stages so far can evaluate. All members that are not pending equal it.
    representative: Option<ScalarExpr>,
    pending_members: Vec<ScalarExpr>,
}

impl Class {
    /// Adds the conditions that become checkable when the columns `left_arity..arity` are joined.
    fn add_conditions(
        &mut self,
        left_arity: usize,
        arity: usize,
        keys: &mut Vec<JoinKey>,
        filters: &mut Vec<ScalarExpr>,
    ) {
        for member in extract_evaluable(&mut self.pending_members, arity) {
            let is_right_only = member.list_columns().first() >= Some(&left_arity);
            match self.representative.clone() {
                None => self.representative = Some(member),
                Some(left)
                    if is_right_only
                        && is_evaluable(&left, left_arity)
                        && !uses_mz_now(&left)
                        && !uses_mz_now(&member) =>
                {
                    let mut right = member;
                    right.map_columns(|column| column - left_arity);
                    keys.push(JoinKey { left, right, nulls_equal: false });
                }
                Some(left) => filters.push(ScalarExpr::new_equality(left, member)),
            }
        }
    }
}

fn is_evaluable(expression: &ScalarExpr, arity: usize) -> bool {
    expression.list_columns().last() < Some(&arity)
}

fn extract_evaluable(expressions: &mut Vec<ScalarExpr>, arity: usize) -> Vec<ScalarExpr> {
    let extracted = expressions.extract_if(.., |expression| is_evaluable(expression, arity));
    extracted.collect()
}

impl GraphBuilder {
    /// Adds an inner join followed by a filter with `predicates`.
    pub(super) fn add_inner_join(
        &mut self,
        inputs: Vec<Stream>,
        equivalences: &[Vec<ScalarExpr>],
        predicates: &[ScalarExpr],
    ) -> SqlResult<Stream> {
        // A predicate that can fail runs last, so that it sees only rows of the join's result.
        let (final_predicates, mut early_predicates): (Vec<_>, Vec<_>) =
            predicates.iter().cloned().partition(ScalarExpr::can_fail);
        let mut classes = Vec::new();
        for members in equivalences {
            match &members[..] {
                [member] => early_predicates.push(ScalarExpr::new_not(ScalarExpr::new_is_null(member.clone()))),
                _ => classes.push(Class { representative: None, pending_members: members.clone() }),
            }
        }
        let mut inputs = inputs.into_iter();
        let mut joined = match inputs.next() {
            Some(first) => first,
            None => self.add_plan(&tidemark_expr::RelationExpr::new_unit())?,
        };
        for right in std::iter::once(None).chain(inputs.map(Some)) {
            let left_arity = joined.get_arity();
            let arity = left_arity + right.as_ref().map_or(0, Stream::get_arity);
            let mut keys = Vec::new();
            let mut filters = extract_evaluable(&mut early_predicates, arity);
            for class in &mut classes {
                class.add_conditions(left_arity, arity, &mut keys, &mut filters);
            }
            if let Some(right) = right {
                joined = self.add_binary_join(JoinKind::Inner, [joined, right], &keys, &[])?;
            }
            joined = self.add_filter(joined, &filters)?;
        }
        self.add_filter(joined, &final_predicates)
    }

    pub(super) fn add_binary_join(
        &mut self,
        kind: JoinKind,
        sides: [Stream; 2],
        keys: &[JoinKey],
        residual: &[ScalarExpr],
    ) -> SqlResult<Stream> {
        let (residual, filters) = match kind {
            JoinKind::Inner => (&[][..], residual),
            _ => (residual, &[][..]),
        };
        let key_expressions = keys.iter().flat_map(|key| [&key.left, &key.right]);
        if key_expressions.chain(residual).any(uses_mz_now) {
            return Err(report_misplaced_mz_now());
        }
        let arities = [sides[0].get_arity(), sides[1].get_arity()];
        let arity = arities[0] + usize::from(kind.has_right_columns()) * arities[1];
        let sides = sides.map(|side| self.consolidate_if_redundant(side));
        let joined = self.add_keyed_node(|| Ok(Join::new(kind, arities, keys, residual)), sides, arity)?;
        self.add_filter(joined, filters)
    }
}
