//! Projection pushdown: no operator computes, stores or transfers a column that nothing reads.

use std::collections::{BTreeSet, HashMap};

use tidemark_expr::{ColumnOrder, LocalId, RelationExpr, ScalarExpr, WindowExpr};

/// A sorted set of columns. The index of a column in it is its position after pruning.
#[derive(Clone, Default)]
struct Demand(Vec<usize>);

impl Demand {
    fn new(columns: impl IntoIterator<Item = usize>) -> Self {
        let mut columns: Vec<usize> = columns.into_iter().collect();
        columns.sort_unstable();
        columns.dedup();
        Self(columns)
    }

    /// Returns the demand for `columns` and for those that `expressions` read.
    fn with_expressions<'a>(columns: &[usize], expressions: impl IntoIterator<Item = &'a ScalarExpr>) -> Self {
        Self::new(expressions.into_iter().flat_map(ScalarExpr::list_columns).chain(columns.iter().copied()))
    }

    fn get_position(&self, column: usize) -> usize {
        self.0.partition_point(|kept| *kept < column)
    }

    fn list_positions(&self, columns: &[usize]) -> Vec<usize> {
        columns.iter().map(|column| self.get_position(*column)).collect()
    }

    /// Returns the columns below `arity`, and the indexes of the others counted from `arity`.
    fn split_at(&self, arity: usize) -> (&[usize], Vec<usize>) {
        let (head, tail) = self.0.split_at(self.get_position(arity));
        (head, tail.iter().map(|column| column - arity).collect())
    }

    fn remap_expressions<'a>(&self, expressions: impl IntoIterator<Item = &'a mut ScalarExpr>) {
        for expression in expressions {
            expression.map_columns(|column| self.get_position(column));
        }
    }

    fn remap_ordering<'a>(&self, key: &mut Vec<usize>, order: impl IntoIterator<Item = &'a mut ColumnOrder>) {
        *key = self.list_positions(key);
        order.into_iter().for_each(|item| item.column = self.get_position(item.column));
    }
}

/// Removes the unread columns below the root of `plan`, which has no n-ary `Join`.
pub fn prune_columns(plan: RelationExpr) -> RelationExpr {
    let columns: Vec<usize> = (0..plan.get_arity()).collect();
    Pruner::default().select_columns(plan, &columns)
}

#[derive(Default)]
struct Pruner {
    /// The columns that the references to each binding read.
    binding_demands: HashMap<LocalId, BTreeSet<usize>>,
}

fn retain_indexes<T>(items: &mut Vec<T>, indexes: &[usize]) {
    let mut next_index = 0..;
    items.retain(|_| next_index.next().is_some_and(|index| indexes.binary_search(&index).is_ok()));
}

impl Pruner {
    /// Returns a plan that produces exactly `columns` of `plan`.
    fn select_columns(&mut self, mut plan: RelationExpr, columns: &[usize]) -> RelationExpr {
        if let RelationExpr::Project { input, columns: sources } = plan {
            let selected: Vec<usize> = columns.iter().map(|column| sources[*column]).collect();
            return self.select_columns(*input, &selected);
        }
        let produced = self.prune_operator(&mut plan, Demand::new(columns.iter().copied()));
        plan.project(produced.list_positions(columns))
    }

    fn prune_input(&mut self, input: &mut RelationExpr, columns: &[usize]) {
        *input = self.select_columns(input.take(), columns);
    }

    /// Prunes `plan` and returns the columns that it still produces, a superset of `demand`.
    fn prune_operator(&mut self, plan: &mut RelationExpr, demand: Demand) -> Demand {
        match plan {
            RelationExpr::Values { rows, arity } => {
                rows.iter_mut().for_each(|row| retain_indexes(row, &demand.0));
                *arity = demand.0.len();
                demand
            }
            RelationExpr::LocalGet { id, arity } => {
                self.binding_demands.entry(*id).or_default().extend(&demand.0);
                Demand::new(0..*arity)
            }
            RelationExpr::Let { id, value, body } => {
                self.prune_input(body, &demand.0);
                self.prune_binding(*id, value, body);
                demand
            }
            RelationExpr::Filter { input, predicates } => {
                let needed = Demand::with_expressions(&demand.0, &*predicates);
                needed.remap_expressions(predicates);
                self.prune_input(input, &needed.0);
                needed
            }
            RelationExpr::Map { input, expressions } => self.prune_map(input, expressions, demand),
            RelationExpr::FlatMap { .. } => self.prune_flat_map(plan, demand),
            RelationExpr::BinaryJoin { .. } => self.prune_join(plan, demand),
            RelationExpr::Reduce { .. } => self.prune_reduce(plan, demand),
            RelationExpr::Window { .. } => self.prune_window(plan, demand),
            RelationExpr::TopK { input, group_key, order, .. } => {
                let sorted = order.iter().map(|item| item.column);
                let needed = Demand::new(sorted.chain(group_key.iter().copied()).chain(demand.0));
                needed.remap_ordering(group_key, order);
                self.prune_input(input, &needed.0);
                needed
            }
            RelationExpr::Union { .. } | RelationExpr::Negate { .. } | RelationExpr::Barrier { .. } => {
                plan.list_inputs_mut().into_iter().for_each(|input| self.prune_input(input, &demand.0));
                demand
            }
            _ => {
                for input in plan.list_inputs_mut() {
                    self.prune_input(input, &Demand::new(0..input.get_arity()).0);
                }
                Demand::new(0..plan.get_arity())
            }
        }
    }

    /// Prunes `value` to what the already pruned `body` reads, and adapts the references.
    fn prune_binding(&mut self, id: LocalId, value: &mut RelationExpr, body: &mut RelationExpr) {
        let needed = Demand::new(self.binding_demands.remove(&id).unwrap_or_default());
        let old_arity = value.get_arity();
        self.prune_input(value, &needed.0);
        if needed.0.len() == old_arity {
            return;
        }
        // No reference reads all columns, so each one is the input of a `Project`.
        body.visit_mut(&mut |plan| {
            if let RelationExpr::Project { input, columns } = plan
                && let RelationExpr::LocalGet { id: referenced, arity } = &mut **input
                && *referenced == id
            {
                *arity = needed.0.len();
                *columns = needed.list_positions(columns);
            }
        });
    }

    fn prune_map(&mut self, input: &mut RelationExpr, expressions: &mut Vec<ScalarExpr>, demand: Demand) -> Demand {
        let input_arity = input.get_arity();
        let mut needed: BTreeSet<usize> = demand.0.into_iter().collect();
        for (index, expression) in expressions.iter().enumerate().rev() {
            if needed.contains(&(input_arity + index)) {
                needed.extend(expression.list_columns());
            }
        }
        let needed = Demand::new(needed);
        let (input_columns, kept) = needed.split_at(input_arity);
        retain_indexes(expressions, &kept);
        needed.remap_expressions(expressions);
        self.prune_input(input, input_columns);
        needed
    }

    fn prune_flat_map(&mut self, plan: &mut RelationExpr, demand: Demand) -> Demand {
        let RelationExpr::FlatMap { input, function, arguments, with_ordinality } = plan else { return demand };
        let input_arity = input.get_arity();
        *with_ordinality &= demand.0.contains(&(input_arity + function.get_arity()));
        let arity = input_arity + function.get_arity() + usize::from(*with_ordinality);
        let needed = Demand::with_expressions(demand.split_at(input_arity).0, &*arguments);
        needed.remap_expressions(arguments);
        self.prune_input(input, &needed.0);
        Demand::new(needed.0.into_iter().chain(input_arity..arity))
    }

    fn prune_join(&mut self, plan: &mut RelationExpr, demand: Demand) -> Demand {
        let RelationExpr::BinaryJoin { kind, left, right, keys, residual } = plan else { return demand };
        let left_arity = left.get_arity();
        let mut columns = demand.0;
        columns.extend(keys.iter().flat_map(|key| key.right.list_columns()).map(|column| column + left_arity));
        let needed = Demand::with_expressions(&columns, keys.iter().map(|key| &key.left).chain(&*residual));
        let (left_columns, right_columns) = needed.split_at(left_arity);
        let right_demand = Demand(right_columns);
        needed.remap_expressions(keys.iter_mut().map(|key| &mut key.left).chain(residual));
        right_demand.remap_expressions(keys.iter_mut().map(|key| &mut key.right));
        self.prune_input(left, left_columns);
        self.prune_input(right, &right_demand.0);
        if kind.has_right_columns() { needed } else { Demand(left_columns.to_vec()) }
    }

    fn prune_reduce(&mut self, plan: &mut RelationExpr, demand: Demand) -> Demand {
        let RelationExpr::Reduce { group_key, aggregates, .. } = plan else { return demand };
        retain_indexes(aggregates, &demand.split_at(group_key.len()).1);
        let produced = Demand::new((0..group_key.len()).chain(demand.0));
        let needed = Demand::with_expressions(&[], plan.list_scalars());
        needed.remap_expressions(plan.list_scalars_mut());
        plan.list_inputs_mut().into_iter().for_each(|input| self.prune_input(input, &needed.0));
        produced
    }

    fn prune_window(&mut self, plan: &mut RelationExpr, demand: Demand) -> Demand {
        let RelationExpr::Window { input, partition_key, order, peer_order, functions } = plan else { return demand };
        let input_arity = input.get_arity();
        let (passed, kept) = demand.split_at(input_arity);
        if kept.iter().all(|index| functions[*index] == WindowExpr::Position) {
            *plan = self.select_columns(input.take(), passed).map(vec![ScalarExpr::new_null(); kept.len()]);
            return demand;
        }
        retain_indexes(functions, &kept);
        let columns: Vec<usize> = order
            .iter()
            .chain(&*peer_order)
            .map(|item| item.column)
            .chain(partition_key.iter().chain(passed).copied())
            .collect();
        let needed = Demand::with_expressions(&columns, functions.iter().flat_map(|function| function.list_scalars()));
        needed.remap_ordering(partition_key, order.iter_mut().chain(peer_order));
        needed.remap_expressions(functions.iter_mut().flat_map(|function| function.list_scalars_mut()));
        self.prune_input(input, &needed.0);
        Demand::new(needed.0.into_iter().chain(kept.into_iter().map(|index| input_arity + index)))
    }
}
