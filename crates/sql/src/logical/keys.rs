//! Inference of unique keys from functional dependencies.
//!
//! A key that is reported is always unique under SQL equality with NULLs equal; some real keys are not found.
//! A computed column depends only on the identity of its row, not on the values of its operands, because equal
//! operands such as `1.0` and `1.00` can give different results.

use tidemark_expr::{Comparison, JoinKind, ScalarExpr, WindowExpr};
use tidemark_repr::Datum;

use super::{ColumnId, ColumnSet, Node, Operator, TopK};

/// Longer chains of dependencies are not followed, which bounds the time of the inference.
const MAX_CLOSURE_PASS_COUNT: usize = 16;

/// What is known about the rows of a node, for one value of its free columns.
#[derive(Default)]
struct Facts {
    /// Columns, not necessarily in the output, on which no two rows agree.
    identity: Option<Vec<ColumnId>>,
    /// Rows that agree on the first list agree on the second.
    dependencies: Vec<(Vec<ColumnId>, Vec<ColumnId>)>,
}

impl Node {
    /// Returns a minimal subset of `columns` that is unique for each value of the free columns.
    /// An empty key means that the node has at most one row.
    pub fn find_key(&self, columns: &[ColumnId]) -> Option<Vec<ColumnId>> {
        derive_facts(self).find_key(columns, &self.list_free_columns())
    }
}

impl Facts {
    fn new(identity: Option<Vec<ColumnId>>, columns: Vec<ColumnId>) -> Self {
        let mut facts = Self { identity, dependencies: Vec::new() };
        facts.add_columns(columns);
        facts
    }

    fn add_columns(&mut self, columns: Vec<ColumnId>) {
        if let Some(identity) = &self.identity {
            self.dependencies.push((identity.clone(), columns));
        }
    }

    fn add_equality(&mut self, left: ColumnId, right: ColumnId) {
        self.dependencies.extend([(vec![left], vec![right]), (vec![right], vec![left])]);
    }

    fn add_predicates(&mut self, predicates: &[ScalarExpr]) {
        for predicate in predicates {
            let Some((Comparison::Eq, left, right)) = predicate.as_comparison() else { continue };
            match (left, right) {
                (ScalarExpr::Column(left), ScalarExpr::Column(right)) => self.add_equality(*left, *right),
                (ScalarExpr::Column(id), ScalarExpr::Literal(_) | ScalarExpr::Parameter(_))
                | (ScalarExpr::Literal(_) | ScalarExpr::Parameter(_), ScalarExpr::Column(id)) => {
                    self.dependencies.push((Vec::new(), vec![*id]));
                }
                _ => {}
            }
        }
    }

    /// Returns the columns that `known` determines.
    fn compute_closure(&self, mut known: ColumnSet) -> ColumnSet {
        let mut pending: Vec<_> = self.dependencies.iter().collect();
        for _ in 0..MAX_CLOSURE_PASS_COUNT {
            let pending_count = pending.len();
            pending.retain(|(determinant, dependent)| {
                let applies = determinant.iter().all(|column| known.contains(column));
                if applies {
                    known.extend(dependent);
                }
                !applies
            });
            if pending.len() == pending_count {
                break;
            }
        }
        known
    }

    /// Returns a minimal subset of `columns` that, together with `given`, determines the identity.
    fn find_key(&self, columns: &[ColumnId], given: &ColumnSet) -> Option<Vec<ColumnId>> {
        let identity = self.identity.as_ref()?;
        let close = |columns: &[ColumnId]| self.compute_closure(columns.iter().chain(given).copied().collect());
        let is_key = |columns: &[ColumnId]| {
            let known = close(columns);
            identity.iter().all(|column| known.contains(column))
        };
        if is_key(&[]) {
            return Some(Vec::new());
        }
        if !is_key(columns) {
            return None;
        }
        // Columns are dropped from the end, so those that stand for the identity stay, in its order.
        let mut key = columns.to_vec();
        key.sort_by_cached_key(|column| {
            let known = close(&[*column]);
            identity.iter().position(|id| known.contains(id)).unwrap_or(usize::MAX)
        });
        for index in (0..key.len()).rev() {
            let column = key.remove(index);
            if !is_key(&key) {
                key.insert(index, column);
            }
        }
        Some(key)
    }
}

fn derive_facts(node: &Node) -> Facts {
    match node {
        Node::Leaf { columns, key, .. } => Facts::new(key.clone(), columns.clone()),
        Node::Unary { input, operator } => derive_unary_facts(input, operator),
        Node::Join { kind, left, right, on } => derive_join_facts(*kind, left, right, on),
        Node::Union { .. } | Node::Recursive(_) => Facts::default(),
    }
}

fn derive_unary_facts(input: &Node, operator: &Operator) -> Facts {
    let columns = operator.list_own_columns();
    match operator {
        Operator::Reduce { keys, .. } => {
            let varying = keys.iter().filter(|(_, key)| key.as_literal().is_none());
            return Facts::new(Some(varying.map(|(id, _)| *id).collect()), columns);
        }
        Operator::Distinct(_) => return Facts::new(Some(columns), Vec::new()),
        Operator::TopK(top_k) if has_limit_one(top_k) => return Facts::new(Some(top_k.group_key.clone()), columns),
        Operator::FlatMap { .. } | Operator::Negate | Operator::Threshold => return Facts::default(),
        _ => {}
    }
    let mut facts = derive_facts(input);
    match operator {
        Operator::Filter(predicates) => facts.add_predicates(predicates),
        Operator::Map(list) => {
            for (id, source) in list.iter().filter_map(|(id, expression)| Some((*id, expression.as_column()?))) {
                facts.add_equality(id, source);
            }
        }
        Operator::Window(window) => {
            let partition_key: Option<Vec<_>> = window.partition_key.iter().map(ScalarExpr::as_column).collect();
            let row_number = window.functions.iter().find(|(_, function)| *function == WindowExpr::RowNumber);
            if let Some(key) = partition_key.zip(row_number).map(|(key, (id, _))| [key, vec![*id]].concat()) {
                let identity = facts.identity.get_or_insert_with(|| key.clone());
                facts.dependencies.push((key, identity.clone()));
            }
        }
        _ => {}
    }
    facts.add_columns(columns);
    facts
}

fn has_limit_one(top_k: &TopK) -> bool {
    top_k.limit.as_ref().and_then(ScalarExpr::as_literal) == Some(Datum::Int(1))
}

fn derive_join_facts(kind: JoinKind, left: &Node, right: &Node, on: &[ScalarExpr]) -> Facts {
    if kind == JoinKind::Full {
        return Facts::default();
    }
    let mut facts = derive_facts(left);
    if !kind.has_right_columns() {
        return facts;
    }
    let mut right_facts = derive_facts(right);
    right_facts.add_predicates(on);
    let mut given = right.list_free_columns();
    let is_plain = kind == JoinKind::Inner && given.is_empty();
    let right_identity = if is_plain {
        facts.dependencies.append(&mut right_facts.dependencies);
        right_facts.identity
    } else {
        // The facts of the right input hold only among the matches of one left row.
        given.extend(left.list_columns());
        right_facts.find_key(&right.list_columns(), &given)
    };
    facts.identity = facts.identity.zip(right_identity).map(|(left, right)| [left, right].concat());
    if !is_plain {
        facts.add_columns(right.list_columns());
        add_aliases(right, &mut facts);
    }
    facts
}

/// Adds the equalities between the output columns of `node` and their copies, which survive NULL padding.
fn add_aliases(node: &Node, facts: &mut Facts) {
    if let Node::Unary { input, operator: Operator::Order(_) } = node {
        add_aliases(input, facts);
    } else if let Node::Unary { input, operator: Operator::Map(list) } = node {
        let columns = input.list_columns();
        for (id, expression) in list {
            if let Some(source) = expression.as_column().filter(|source| columns.contains(source)) {
                facts.add_equality(*id, source);
            }
        }
    }
}
