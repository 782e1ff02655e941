//! The order in which columns break the ties of a top-k or a window.
//!
//! A *partial* column is one whose computation rejects ordinary values, as a cast from text or a scalar subquery does. It
//! must not be computed unless it is read. Such columns therefore come last, where they do not decide the others' values.

use std::collections::HashMap;

use tidemark_expr::{LocalId, RelationExpr, ScalarExpr, WindowExpr};

/// Finds the partial columns in one plan, which has no n-ary `Join`.
pub(super) struct PartialColumns {
    bindings: HashMap<LocalId, Vec<bool>>,
}

impl PartialColumns {
    pub(super) fn new(plan: &RelationExpr) -> Self {
        let mut analysis = Self { bindings: HashMap::new() };
        let mut has_sort = false;
        plan.visit(&mut |node| has_sort |= matches!(node, RelationExpr::TopK { .. } | RelationExpr::Window { .. }));
        if has_sort {
            analysis.list_flags(plan);
        }
        analysis
    }

    /// Returns whether each column of `plan` is partial, and records the same for the bindings inside it.
    pub(super) fn list_flags(&mut self, plan: &RelationExpr) -> Vec<bool> {
        if let RelationExpr::Let { id, value, body } = plan {
            let flags = self.list_flags(value);
            self.bindings.insert(*id, flags);
            return self.list_flags(body);
        }
        let mut flags: Vec<bool> = plan.list_inputs().into_iter().flat_map(|input| self.list_flags(input)).collect();
        match plan {
            RelationExpr::LocalGet { id, arity } => {
                flags = self.bindings.get(id).cloned().unwrap_or_else(|| vec![false; *arity]);
            }
            RelationExpr::Project { columns, .. } => flags = columns.iter().map(|column| flags[*column]).collect(),
            RelationExpr::Map { expressions, .. } => {
                expressions.iter().for_each(|expression| flags.push(is_partial([expression], &flags)));
            }
            RelationExpr::Window { functions, .. } => {
                functions.iter().for_each(|function| flags.push(is_partial(function.list_scalars(), &flags)));
            }
            RelationExpr::Values { rows, arity } => {
                flags = (0..*arity).map(|column| is_partial(rows.iter().map(|row| &row[column]), &[])).collect();
            }
            RelationExpr::Reduce { group_key, aggregates, .. } => {
                let aggregate_flags = aggregates.iter().map(|aggregate| is_partial(aggregate.list_scalars(), &flags));
                flags = std::iter::repeat_n(false, group_key.len()).chain(aggregate_flags).collect();
            }
            RelationExpr::Union { .. } => {
                let arity = plan.get_arity();
                flags = (0..arity).map(|column| flags.chunks(arity).any(|input| input[column])).collect();
            }
            RelationExpr::Filter { .. } | RelationExpr::TopK { .. } | RelationExpr::Barrier { .. } => {}
            RelationExpr::BinaryJoin { .. } | RelationExpr::FlatMap { .. } => flags.resize(plan.get_arity(), false),
            // The other operators compute all their columns, whichever are read.
            _ => flags = vec![false; plan.get_arity()],
        }
        flags
    }

    /// If `plan` is a top-k or a window whose ties a partial column can break once `read_columns` are read, moves the
    /// partial columns of its input behind the others. Returns the new index of each column of `plan` if any has moved.
    pub(super) fn move_to_end(&mut self, plan: &mut RelationExpr, read_columns: &[usize]) -> Option<Vec<usize>> {
        let mut arguments = Vec::new();
        let (input, key, order, peer_order) = match plan {
            RelationExpr::TopK { input, group_key, order, .. } => (input, group_key, order, None),
            RelationExpr::Window { input, partition_key, order, peer_order, functions }
                if functions.iter().any(WindowExpr::follows_peer_order) =>
            {
                arguments.extend(
                    functions.iter().flat_map(|function| function.list_scalars()).flat_map(ScalarExpr::list_columns),
                );
                (input, partition_key, order, Some(peer_order))
            }
            _ => return None,
        };
        let flags = self.list_flags(input);
        let is_partial_tie_breaker = |column: &usize| {
            flags.get(*column) == Some(&true)
                && !key.contains(column)
                && order.iter().all(|item| item.column != *column)
        };
        if flags.is_sorted() || !read_columns.iter().chain(&arguments).any(is_partial_tie_breaker) {
            return None;
        }
        let mut sources = Vec::from_iter(0..flags.len());
        sources.sort_by_key(|column| flags[*column]);
        let mut indexes = Vec::from_iter(0..flags.len());
        indexes.sort_by_key(|index| sources[*index]);
        **input = input.take().project(sources);
        let sort_columns = order.iter_mut().chain(peer_order.into_iter().flatten()).map(|item| &mut item.column);
        sort_columns.chain(key).for_each(|column| *column = indexes[*column]);
        plan.list_scalars_mut().into_iter().for_each(|scalar| scalar.map_columns(|column| indexes[column]));
        indexes.extend(flags.len()..plan.get_arity());
        Some(indexes)
    }
}

/// Returns whether one of `scalars` is partial, given which of the columns that they read are.
fn is_partial<'a>(scalars: impl IntoIterator<Item = &'a ScalarExpr>, input_flags: &[bool]) -> bool {
    let is_partial_leaf = |node: &ScalarExpr| {
        matches!(node, ScalarExpr::Error(_)) || node.as_column().is_some_and(|column| input_flags[column])
    };
    scalars.into_iter().any(|scalar| scalar.can_reject_row() || scalar.contains(is_partial_leaf))
}
