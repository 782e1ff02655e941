//! The binder's intermediate plan, in which columns have statement-wide identifiers.
//!
//! Inside a [`Node`], `ScalarExpr::Column` holds a [`ColumnId`], not a position. A column that a node reads but
//! does not define is *free*: it belongs to an enclosing query, and makes the node correlated. The right input of a
//! join may read the columns of its left input, which expresses both `LATERAL` and subqueries. Invariant: free
//! columns occur only in scalar expressions, never in a list of columns.

pub(crate) mod gate;
mod keys;
mod lower;
pub(crate) mod ties;
mod unread_calls;
mod volatile;

use std::collections::BTreeSet;

pub(crate) use lower::{Lowering, is_row_function};
use tidemark_catalog::RowOrder;
use tidemark_expr::{
    AggregateExpr, ColumnOrder, JoinKind, LocalId, RelationExpr, ScalarExpr, TableFunction, WindowExpr,
};

pub(crate) type ColumnId = usize;
pub(crate) type ColumnSet = BTreeSet<ColumnId>;

#[derive(Clone, Debug)]
pub(crate) enum Node {
    /// An uncorrelated positional plan, with its unique key if it has one.
    Leaf {
        plan: Box<RelationExpr>,
        columns: Vec<ColumnId>,
        key: Option<Vec<ColumnId>>,
        /// Whether the statement is known to read no result of the volatile calls in `plan`.
        has_only_unread_calls: bool,
    },
    Unary {
        input: Box<Node>,
        operator: Operator,
    },
    Join {
        kind: JoinKind,
        left: Box<Node>,
        right: Box<Node>,
        on: Vec<ScalarExpr>,
    },
    /// Each input comes with the columns that it contributes to `columns`.
    Union {
        inputs: Vec<(Node, Vec<ColumnId>)>,
        columns: Vec<ColumnId>,
    },
    Recursive(Box<Recursive>),
}

/// `WITH RECURSIVE`. The second term is evaluated for each row of the previous iteration, like a `LATERAL` query.
#[derive(Clone, Debug)]
pub(crate) struct Recursive {
    /// Both terms, each with the columns that it contributes to `columns`.
    pub terms: [(Node, Vec<ColumnId>); 2],
    /// The columns of the row of the previous iteration, which are free in the second term.
    pub working_columns: Vec<ColumnId>,
    /// One for each working column, then the ordinality column if there is one.
    pub columns: Vec<ColumnId>,
    pub is_distinct: bool,
    /// If the second term instead reads all rows of the previous iteration at once, the binding that holds them.
    pub working_table: Option<LocalId>,
}

#[derive(Clone, Debug)]
pub(crate) enum Operator {
    Map(Vec<(ColumnId, ScalarExpr)>),
    Filter(Vec<ScalarExpr>),
    /// `columns` ends with the ordinality column if there is one.
    FlatMap {
        function: TableFunction,
        arguments: Vec<ScalarExpr>,
        columns: Vec<ColumnId>,
    },
    /// A group key that is a plain input column keeps its identifier.
    Reduce {
        keys: Vec<(ColumnId, ScalarExpr)>,
        aggregates: Vec<(ColumnId, AggregateExpr)>,
    },
    /// The distinct values of these columns, which are the only output.
    Distinct(Vec<ColumnId>),
    TopK(Box<TopK>),
    Window(Window),
    Negate,
    Threshold,
    /// See [`RelationExpr::Barrier`].
    Barrier,
    /// Marks copies of one correlated input, which is computed once. The nearest union above the first copy is above all.
    Shared(LocalId),
    /// Declares the order of the rows. It computes nothing; an operator that depends on the order sorts.
    Order(RowOrder),
    /// Appends the column `ordinal`, which numbers the rows that are equal in `columns`. Predicates on them pass it.
    NumberCopies {
        columns: Vec<ColumnId>,
        ordinal: ColumnId,
    },
}

#[derive(Clone, Debug)]
pub(crate) struct TopK {
    /// The output, which includes the group and sort columns. It also breaks ties.
    pub columns: Vec<ColumnId>,
    pub group_key: Vec<ColumnId>,
    pub order: Vec<ColumnOrder>,
    pub limit: Option<ScalarExpr>,
    pub offset: Option<ScalarExpr>,
}

#[derive(Clone, Debug)]
pub(crate) struct Window {
    pub partition_key: Vec<ScalarExpr>,
    /// Each sort expression with its direction. The `column` of the direction is unused.
    pub order: Vec<(ScalarExpr, ColumnOrder)>,
    /// The order of the input, which orders peers.
    pub peer_order: Vec<ColumnOrder>,
    pub functions: Vec<(ColumnId, WindowExpr)>,
}

/// Lists the scalar expressions of an operator, by shared or by mutable reference.
macro_rules! list_scalars {
    ($operator:expr, $iterate:ident, $list:ident) => {
        match $operator {
            Self::Map(list) => list.$iterate().map(|(_, expression)| expression).collect(),
            Self::Filter(list) | Self::FlatMap { arguments: list, .. } => list.$iterate().collect(),
            Self::Reduce { keys, aggregates } => {
                let arguments = aggregates.$iterate().flat_map(|(_, aggregate)| aggregate.$list());
                keys.$iterate().map(|(_, key)| key).chain(arguments).collect()
            }
            Self::Window(Window { partition_key, order, functions, .. }) => {
                let arguments = functions.$iterate().flat_map(|(_, function)| function.$list());
                order.$iterate().map(|(key, _)| key).chain(partition_key).chain(arguments).collect()
            }
            Self::Distinct(_)
            | Self::TopK(_)
            | Self::NumberCopies { .. }
            | Self::Order(_)
            | Self::Shared(_)
            | Self::Negate
            | Self::Threshold
            | Self::Barrier => Vec::new(),
        }
    };
}

impl Operator {
    pub fn list_scalars(&self) -> Vec<&ScalarExpr> {
        list_scalars!(self, iter, list_scalars)
    }

    pub fn list_scalars_mut(&mut self) -> Vec<&mut ScalarExpr> {
        list_scalars!(self, iter_mut, list_scalars_mut)
    }

    /// Returns the columns that the operator appends to its input, or that replace it.
    fn list_own_columns(&self) -> Vec<ColumnId> {
        match self {
            Self::Map(list) => list.iter().map(|(id, _)| *id).collect(),
            Self::FlatMap { columns, .. } | Self::Distinct(columns) => columns.clone(),
            Self::Reduce { keys, aggregates } => {
                keys.iter().map(|(id, _)| *id).chain(aggregates.iter().map(|(id, _)| *id)).collect()
            }
            Self::NumberCopies { ordinal, .. } => vec![*ordinal],
            Self::TopK(top_k) => top_k.columns.clone(),
            Self::Window(window) => window.functions.iter().map(|(id, _)| *id).collect(),
            Self::Filter(_) | Self::Order(_) | Self::Shared(_) | Self::Negate | Self::Threshold | Self::Barrier => {
                Vec::new()
            }
        }
    }

    fn keeps_input_columns(&self) -> bool {
        !matches!(self, Self::Reduce { .. } | Self::Distinct(_) | Self::TopK(_))
    }
}

impl Node {
    pub fn new_leaf(plan: RelationExpr, columns: Vec<ColumnId>, key: Option<Vec<ColumnId>>) -> Self {
        Self::Leaf { plan: Box::new(plan), columns, key, has_only_unread_calls: false }
    }

    /// Creates the relation with one row and no column.
    pub fn new_unit() -> Self {
        Self::new_leaf(RelationExpr::new_unit(), Vec::new(), Some(Vec::new()))
    }

    pub fn apply(self, operator: Operator) -> Self {
        Self::Unary { input: Box::new(self), operator }
    }

    pub fn map(mut self, added: Vec<(ColumnId, ScalarExpr)>) -> Self {
        if let Self::Unary { operator: Operator::Map(existing), .. } = &mut self {
            existing.extend(added);
        } else if !added.is_empty() {
            return self.apply(Operator::Map(added));
        }
        self
    }

    pub fn filter(self, predicates: Vec<ScalarExpr>) -> Self {
        if predicates.is_empty() { self } else { self.apply(Operator::Filter(predicates)) }
    }

    /// Returns an equivalent node whose copies choose the same rows among ties, whichever of `columns` each reader uses.
    ///
    /// A top-k or a window breaks ties by the columns that remain after pruning. So a filter that is always true reads all.
    pub fn keep_tie_breakers(self, columns: &[ColumnId]) -> Self {
        let mut has_ties = false;
        self.visit(&mut |node| match node {
            Self::Unary { operator: Operator::TopK(_) | Operator::Window(_), .. } => has_ties = true,
            Self::Leaf { plan, .. } => plan.visit(&mut |operator| {
                // Each copy binds its own nested `WITH` queries, whose plans are not part of the node.
                has_ties |= matches!(
                    operator,
                    RelationExpr::TopK { .. } | RelationExpr::Window { .. } | RelationExpr::LocalGet { .. }
                )
            }),
            _ => {}
        });
        let read_column = |id: &ColumnId| {
            let is_null = ScalarExpr::new_is_null(ScalarExpr::Column(*id));
            ScalarExpr::TrueOnError(Box::new(ScalarExpr::new_not(ScalarExpr::new_is_null(is_null))))
        };
        if has_ties { self.filter(columns.iter().map(read_column).collect()) } else { self }
    }

    pub fn declare_order(self, order: RowOrder) -> Self {
        if order.columns.is_empty() { self } else { self.apply(Operator::Order(order)) }
    }

    /// Removes the declarations of an order at the root, for a consumer that has no use for one.
    pub fn discard_order(self) -> Self {
        match self {
            Self::Unary { input, operator: Operator::Order(_) } => input.discard_order(),
            other => other,
        }
    }

    pub fn join(self, kind: JoinKind, right: Self, on: Vec<ScalarExpr>) -> Self {
        Self::Join { kind, left: Box::new(self), right: Box::new(right), on }
    }

    /// Calls `visitor` on every node, inputs first.
    pub fn visit<'a>(&'a self, visitor: &mut impl FnMut(&'a Self)) {
        match self {
            Self::Leaf { .. } => {}
            Self::Unary { input, .. } => input.visit(visitor),
            Self::Join { left, right, .. } => {
                left.visit(visitor);
                right.visit(visitor);
            }
            Self::Union { inputs, .. } => inputs.iter().for_each(|(input, _)| input.visit(visitor)),
            Self::Recursive(recursive) => recursive.terms.iter().for_each(|(term, _)| term.visit(visitor)),
        }
        visitor(self);
    }

    /// Returns the direct inputs for modification.
    pub fn list_inputs_mut(&mut self) -> Vec<&mut Self> {
        match self {
            Self::Leaf { .. } => Vec::new(),
            Self::Unary { input, .. } => vec![input],
            Self::Join { left, right, .. } => vec![left, right],
            Self::Union { inputs, .. } => inputs.iter_mut().map(|(input, _)| input).collect(),
            Self::Recursive(recursive) => recursive.terms.iter_mut().map(|(term, _)| term).collect(),
        }
    }

    /// Returns whether a scalar expression of this node or of any input satisfies `predicate`.
    pub fn has_scalar(&self, predicate: impl Fn(&ScalarExpr) -> bool) -> bool {
        let mut is_found = false;
        self.visit(&mut |node| is_found |= node.list_scalars().into_iter().any(&predicate));
        is_found
    }

    /// Returns whether the node calls a volatile function, also inside a view.
    pub fn is_volatile(&self) -> bool {
        self.has_scalar(ScalarExpr::is_volatile) || self.has_volatile_leaf()
    }

    fn has_volatile_leaf(&self) -> bool {
        let mut is_found = false;
        self.visit(&mut |node| {
            if let Self::Leaf { plan, has_only_unread_calls: false, .. } = node {
                is_found |= gate::has_scalar(plan, ScalarExpr::is_volatile);
            }
        });
        is_found
    }

    /// Returns whether a scalar expression in the plan of a leaf satisfies `predicate`.
    pub fn has_leaf_scalar(&self, predicate: fn(&ScalarExpr) -> bool) -> bool {
        let mut is_found = false;
        self.visit(&mut |node| {
            is_found |= matches!(node, Self::Leaf { plan, .. } if gate::has_scalar(plan, predicate))
        });
        is_found
    }

    /// Returns the scalar expressions of this node, without those of its inputs.
    pub fn list_scalars(&self) -> Vec<&ScalarExpr> {
        match self {
            Self::Unary { operator, .. } => operator.list_scalars(),
            Self::Join { on, .. } => on.iter().collect(),
            Self::Leaf { .. } | Self::Union { .. } | Self::Recursive(_) => Vec::new(),
        }
    }

    /// Appends the scalar expressions of this node and of all its inputs to `scalars`.
    pub fn collect_scalars_mut<'a>(&'a mut self, scalars: &mut Vec<&'a mut ScalarExpr>) {
        match self {
            Self::Leaf { .. } => {}
            Self::Unary { input, operator } => {
                input.collect_scalars_mut(scalars);
                scalars.extend(operator.list_scalars_mut());
            }
            Self::Join { left, right, on, .. } => {
                left.collect_scalars_mut(scalars);
                right.collect_scalars_mut(scalars);
                scalars.extend(on);
            }
            Self::Union { inputs, .. } => inputs.iter_mut().for_each(|(input, _)| input.collect_scalars_mut(scalars)),
            Self::Recursive(recursive) => {
                recursive.terms.iter_mut().for_each(|(term, _)| term.collect_scalars_mut(scalars))
            }
        }
    }

    /// Returns the output columns.
    pub fn list_columns(&self) -> Vec<ColumnId> {
        match self {
            Self::Leaf { columns, .. } | Self::Union { columns, .. } => columns.clone(),
            Self::Recursive(recursive) => recursive.columns.clone(),
            Self::Unary { input, operator } => {
                let mut columns = if operator.keeps_input_columns() { input.list_columns() } else { Vec::new() };
                columns.extend(operator.list_own_columns());
                columns
            }
            Self::Join { kind, left, right, .. } => {
                let mut columns = left.list_columns();
                if kind.has_right_columns() {
                    columns.extend(right.list_columns());
                }
                columns
            }
        }
    }

    /// Returns the columns of enclosing queries that the node reads.
    pub fn list_free_columns(&self) -> ColumnSet {
        let mut free = ColumnSet::new();
        self.visit(&mut |node| {
            for scalar in node.list_scalars() {
                scalar.visit(&mut |expression| free.extend(expression.as_column()));
            }
        });
        if !free.is_empty() {
            self.visit(&mut |node| match node {
                Self::Leaf { columns, .. } | Self::Union { columns, .. } => remove_all(&mut free, columns),
                Self::Unary { operator, .. } => remove_all(&mut free, &operator.list_own_columns()),
                Self::Recursive(recursive) => {
                    remove_all(&mut free, &[&recursive.columns[..], &recursive.working_columns].concat())
                }
                Self::Join { .. } => {}
            });
        }
        free
    }

    pub fn is_correlated(&self) -> bool {
        !self.list_free_columns().is_empty()
    }
}

fn remove_all(set: &mut ColumnSet, columns: &[ColumnId]) {
    for column in columns {
        set.remove(column);
    }
}

/// Returns whether `expression` reads any of `columns`.
pub(crate) fn reads_any(expression: &ScalarExpr, columns: &ColumnSet) -> bool {
    expression.contains(|node| node.as_column().is_some_and(|id| columns.contains(&id)))
}
