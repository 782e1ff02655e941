//! Relational plans. One plan type serves one-shot execution and dataflows.
//!
//! Invariants of every plan:
//!
//! - Columns are positional. A scalar expression reads only the row of its own operator, so a plan has no
//!   correlated references and no subqueries.
//! - Values that an operator compares (join keys, group keys, `Distinct`, `Threshold`) have the same
//!   representation on both sides, so their `Key` bytes are equal exactly when the values are.
//! - Multiplicities are negative only between a `Negate` and the `Union` or `Threshold` above it.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use tidemark_repr::{Arena, CollectionId, Row, ScalarType, SqlError, SqlResult, SqlState};

use crate::{AggregateFunction, ScalarExpr, SortDirection, TableFunction};

/// The name of a `Let` or `Recursive` binding. An inner binding shadows an outer one with the same name.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct LocalId(pub u32);

/// A plan that computes a multiset of rows.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(remote = "Self")]
pub enum RelationExpr {
    /// A list of rows. The expressions read no column, but may use parameters and context values.
    Values {
        /// Each row has `arity` expressions.
        rows: Vec<Vec<ScalarExpr>>,
        /// The number of columns.
        arity: usize,
    },
    /// A table or materialized view. Stored columns beyond `arity` are ignored.
    Get {
        /// The collection.
        collection: CollectionId,
        /// The number of columns.
        arity: usize,
        /// The values of the last columns for rows that were stored before `ADD COLUMN` added those columns.
        /// It is empty for most collections.
        padding: Row,
    },
    /// A system relation. One-shot execution only.
    System {
        /// The qualified name, such as `tidemark.nodes` or `pg_catalog.pg_class`.
        name: String,
        /// The number of columns.
        arity: usize,
    },
    /// Computes `value` once and makes it available to `body`.
    Let {
        /// The name that `LocalGet` uses.
        id: LocalId,
        /// The shared plan.
        value: Box<RelationExpr>,
        /// The result.
        body: Box<RelationExpr>,
    },
    /// The value of an enclosing `Let`, or the working table of an enclosing `Recursive`.
    LocalGet {
        /// The binding.
        id: LocalId,
        /// The number of columns.
        arity: usize,
    },
    /// Appends one column per expression. An expression may read the columns that earlier ones appended.
    Map {
        /// The input.
        input: Box<RelationExpr>,
        /// The appended columns.
        expressions: Vec<ScalarExpr>,
    },
    /// Keeps the rows for which every predicate is true.
    Filter {
        /// The input.
        input: Box<RelationExpr>,
        /// The conjuncts.
        predicates: Vec<ScalarExpr>,
    },
    /// Selects, reorders and repeats columns.
    Project {
        /// The input.
        input: Box<RelationExpr>,
        /// The input column of each output column.
        columns: Vec<usize>,
    },
    /// Appends each row that a table function returns for an input row.
    FlatMap {
        /// The input.
        input: Box<RelationExpr>,
        /// The function.
        function: TableFunction,
        /// The arguments, over the input row.
        arguments: Vec<ScalarExpr>,
        /// Whether a last column numbers the function's rows from 1.
        with_ordinality: bool,
    },
    /// An inner join. The output is the concatenation of one row of each input, in order.
    Join {
        /// The inputs.
        inputs: Vec<RelationExpr>,
        /// Classes of expressions over the concatenated row. All members of a class must be equal and not NULL.
        equivalences: Vec<Vec<ScalarExpr>>,
    },
    /// A join of two inputs. Two rows match if all keys are equal and every residual predicate is true.
    BinaryJoin {
        /// What is emitted for matched and unmatched rows.
        kind: JoinKind,
        /// The left input.
        left: Box<RelationExpr>,
        /// The right input.
        right: Box<RelationExpr>,
        /// The equality conditions.
        keys: Vec<JoinKey>,
        /// Conjuncts over the left row followed by the right row.
        residual: Vec<ScalarExpr>,
    },
    /// Grouped aggregation. The output is the group key followed by the aggregates.
    /// With an empty `group_key` there is always exactly one row, for an empty input too.
    Reduce {
        /// The input.
        input: Box<RelationExpr>,
        /// The grouping expressions. NULLs form one group.
        group_key: Vec<ScalarExpr>,
        /// The aggregates.
        aggregates: Vec<AggregateExpr>,
    },
    /// One copy of each row.
    Distinct {
        /// The input.
        input: Box<RelationExpr>,
    },
    /// The first rows of each group. Ties are broken by the whole row, so the result is deterministic.
    TopK {
        /// The input.
        input: Box<RelationExpr>,
        /// The grouping columns.
        group_key: Vec<usize>,
        /// The order within a group.
        order: Vec<ColumnOrder>,
        /// A `bigint` that reads no column. NULL means no limit.
        limit: Option<ScalarExpr>,
        /// A `bigint` that reads no column. NULL means zero.
        offset: Option<ScalarExpr>,
    },
    /// Appends one column per window function. Peers are ordered by `peer_order`, and then by the whole row.
    Window {
        /// The input.
        input: Box<RelationExpr>,
        /// The `PARTITION BY` columns.
        partition_key: Vec<usize>,
        /// The order within a window partition.
        order: Vec<ColumnOrder>,
        /// The order among the rows that `order` does not separate. They remain peers.
        #[serde(default)]
        peer_order: Vec<ColumnOrder>,
        /// The appended columns.
        functions: Vec<WindowExpr>,
    },
    /// The sum of the multiplicities of one or more inputs (`UNION ALL`).
    Union {
        /// The inputs, all of one arity.
        inputs: Vec<RelationExpr>,
    },
    /// Negates every multiplicity.
    Negate {
        /// The input.
        input: Box<RelationExpr>,
    },
    /// Keeps the rows whose total multiplicity is positive.
    Threshold {
        /// The input.
        input: Box<RelationExpr>,
    },
    /// `WITH RECURSIVE`: the union of `initial` and of every iteration of `step`, until an iteration is empty.
    /// One-shot execution only.
    Recursive {
        /// The name under which `step` reads the rows of the previous iteration.
        id: LocalId,
        /// The non-recursive term.
        initial: Box<RelationExpr>,
        /// The recursive term.
        step: Box<RelationExpr>,
        /// Whether rows that were already produced are discarded (`UNION` rather than `UNION ALL`).
        is_distinct: bool,
        /// Whether a last column numbers the rows in the order of their production. `step` does not see it.
        #[serde(default)]
        with_ordinality: bool,
    },
    /// The rows of `input`. No operator above it can raise an error for a row that `input` discards, because only
    /// predicates that cannot fail are pushed below it. The optimizer removes it.
    Barrier {
        /// The input.
        input: Box<RelationExpr>,
        /// Whether predicates that can be slow or build a large value stay above it too. It is false only in plans that were
        /// stored without this field, in which such a predicate may prevent an error of `input`.
        #[serde(default)]
        is_leakproof: bool,
    },
}

/// The kind of a [`RelationExpr::BinaryJoin`]. The binder turns a right join into a left join.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum JoinKind {
    /// Matched pairs.
    Inner,
    /// Matched pairs, and unmatched left rows padded with NULLs.
    Left,
    /// Matched pairs, and the unmatched rows of both inputs padded with NULLs.
    Full,
    /// The left rows that have a match. The output has only the left columns.
    Semi,
    /// The left rows that have no match. The output has only the left columns.
    Anti,
}

impl JoinKind {
    /// Returns whether the output contains the columns of the right input.
    pub fn has_right_columns(self) -> bool {
        !matches!(self, Self::Semi | Self::Anti)
    }
}

/// One equality condition of a [`RelationExpr::BinaryJoin`].
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct JoinKey {
    /// An expression over the left row.
    pub left: ScalarExpr,
    /// An expression over the right row alone: column 0 is the first column of the right input.
    pub right: ScalarExpr,
    /// Whether NULL matches NULL (`IS NOT DISTINCT FROM`).
    pub nulls_equal: bool,
}

/// One sort column.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ColumnOrder {
    /// The column.
    pub column: usize,
    /// Whether larger values come first.
    pub descending: bool,
    /// Whether NULLs come before all values, whatever the direction.
    pub nulls_first: bool,
}

impl ColumnOrder {
    /// Creates the default order of `column`: ascending, with NULLs last.
    pub fn new_ascending(column: usize) -> Self {
        Self { column, descending: false, nulls_first: false }
    }
}

/// One aggregate of a [`RelationExpr::Reduce`].
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct AggregateExpr {
    /// The function.
    pub function: AggregateFunction,
    /// The arguments, over the input row.
    pub arguments: Vec<ScalarExpr>,
    /// Whether each distinct argument list counts once.
    pub is_distinct: bool,
    /// The `FILTER` predicate. The arguments are evaluated only for rows that pass it.
    pub filter: Option<ScalarExpr>,
}

/// One function of a [`RelationExpr::Window`].
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum WindowExpr {
    /// `row_number()`.
    RowNumber,
    /// `rank()`.
    Rank,
    /// `dense_rank()`.
    DenseRank,
    /// `lag` or `lead`.
    Shift {
        /// Whether the offset counts forward (`lead`) rather than backward (`lag`).
        is_lead: bool,
        /// Evaluated on the row at the offset.
        value: ScalarExpr,
        /// An integer, evaluated on the current row. NULL gives NULL.
        offset: ScalarExpr,
        /// Evaluated on the current row if no row exists at the offset.
        default: ScalarExpr,
    },
    /// `first_value`: the expression on the first row of the frame, or NULL for an empty frame.
    FirstValue(ScalarExpr, WindowFrame),
    /// `last_value`: the expression on the last row of the frame, or NULL for an empty frame.
    LastValue(ScalarExpr, WindowFrame),
    /// An aggregate over the rows of the frame, in their order.
    Aggregate(AggregateExpr, WindowFrame),
    /// A sort key that keeps peers in the order in which the other functions saw them. It is the row number, or a
    /// constant if nothing reads another function.
    Position,
    /// A function whose frame has offsets that depend on parameters. See [`Self::resolve_frame`].
    VariableFrame {
        /// Each `Rows` bound of its frame is to be multiplied by its factor.
        function: Box<WindowExpr>,
        /// For the start and the end, a `bigint` that reads no column.
        factors: [ScalarExpr; 2],
    },
}

/// The rows of a window partition that a function reads, both bounds included.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct WindowFrame {
    /// The first row.
    pub start: FrameBound,
    /// The last row.
    pub end: FrameBound,
}

/// One end of a [`WindowFrame`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum FrameBound {
    /// The first row of the window partition as a start, its last row as an end.
    Unbounded,
    /// The first peer of the current row as a start, its last peer as an end.
    Peers,
    /// The row at this signed distance from the current row.
    Rows(i64),
}

/// What is applied to the rows of a one-shot query before they are sent: sort, offset, limit, projection.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Finishing {
    /// The sort columns. Without any, the order is unspecified.
    pub order: Vec<ColumnOrder>,
    /// A `bigint` that reads no column. NULL means no limit.
    pub limit: Option<ScalarExpr>,
    /// A `bigint` that reads no column. NULL means zero.
    pub offset: Option<ScalarExpr>,
    /// The plan column of each result column.
    pub project: Vec<usize>,
}

impl Finishing {
    /// Creates the finishing that leaves rows of `arity` columns unchanged.
    pub fn new_identity(arity: usize) -> Self {
        Self { project: (0..arity).collect(), ..Self::default() }
    }
}

/// Lists the inputs of a plan, by shared or by mutable reference.
macro_rules! list_inputs {
    ($plan:expr, $iterate:ident) => {
        match $plan {
            Self::Values { .. } | Self::Get { .. } | Self::System { .. } | Self::LocalGet { .. } => Vec::new(),
            Self::Map { input, .. }
            | Self::Filter { input, .. }
            | Self::Project { input, .. }
            | Self::FlatMap { input, .. }
            | Self::Reduce { input, .. }
            | Self::Distinct { input }
            | Self::TopK { input, .. }
            | Self::Window { input, .. }
            | Self::Negate { input }
            | Self::Barrier { input, .. }
            | Self::Threshold { input } => vec![input],
            Self::Let { value: first, body: second, .. }
            | Self::BinaryJoin { left: first, right: second, .. }
            | Self::Recursive { initial: first, step: second, .. } => vec![first, second],
            Self::Join { inputs, .. } | Self::Union { inputs } => inputs.$iterate().collect(),
        }
    };
}

/// Lists the scalar expressions of one operator, by shared or by mutable reference.
macro_rules! list_scalars {
    ($plan:expr, $iterate:ident, $list:ident) => {
        match $plan {
            Self::Values { rows: lists, .. } | Self::Join { equivalences: lists, .. } => {
                lists.$iterate().flatten().collect()
            }
            Self::Map { expressions: list, .. }
            | Self::Filter { predicates: list, .. }
            | Self::FlatMap { arguments: list, .. } => list.$iterate().collect(),
            Self::BinaryJoin { keys, residual, .. } => {
                keys.$iterate().flat_map(|JoinKey { left, right, .. }| [left, right]).chain(residual).collect()
            }
            Self::Reduce { group_key, aggregates, .. } => {
                group_key.$iterate().chain(aggregates.$iterate().flat_map(AggregateExpr::$list)).collect()
            }
            Self::TopK { limit, offset, .. } => limit.$iterate().chain(offset).collect(),
            Self::Window { functions, .. } => functions.$iterate().flat_map(WindowExpr::$list).collect(),
            _ => Vec::new(),
        }
    };
}

impl AggregateExpr {
    /// Returns whether the result depends on the order of the rows that the sort keys do not separate.
    pub fn follows_input_order(&self) -> bool {
        self.function.kind.is_order_sensitive() && !self.is_distinct
    }

    /// Appends `order` to the sort keys.
    pub fn extend_order(&mut self, order: &[ColumnOrder]) {
        for &ColumnOrder { column, descending, nulls_first } in order {
            let key = ScalarExpr::Column(column);
            if !self.get_sort_keys().contains(&key) {
                self.arguments.push(key);
                self.function.order.push(SortDirection { descending, nulls_first });
            }
        }
    }

    /// Returns the aggregate that combines the results of this one for parts of a group, which are in `column`.
    pub fn build_combiner(&self, column: usize) -> Option<Self> {
        use crate::AggregateKind::*;
        let kind = match self.function.kind {
            kind @ (Min | Max | BoolAnd | BoolOr | BitAnd | BitOr) => kind,
            _ if self.is_distinct => return None,
            Count => Sum(ScalarType::Int8),
            kind @ Sum(ScalarType::Int8 | ScalarType::Numeric(_) | ScalarType::Interval) => kind,
            _ => return None,
        };
        Some(Self {
            function: kind.into(),
            arguments: vec![ScalarExpr::Column(column)],
            is_distinct: false,
            filter: None,
        })
    }

    /// Returns the trailing arguments that are sort keys.
    pub fn get_sort_keys(&self) -> &[ScalarExpr] {
        &self.arguments[self.arguments.len() - self.function.order.len()..]
    }

    /// Returns the arguments and the filter.
    pub fn list_scalars(&self) -> Vec<&ScalarExpr> {
        self.arguments.iter().chain(&self.filter).collect()
    }

    /// Returns the arguments and the filter for modification.
    pub fn list_scalars_mut(&mut self) -> Vec<&mut ScalarExpr> {
        self.arguments.iter_mut().chain(&mut self.filter).collect()
    }
}

impl WindowExpr {
    /// Returns the function with a constant frame. Its parameters must be bound.
    pub fn resolve_frame(&self) -> SqlResult<Self> {
        let Self::VariableFrame { function, factors } = self else { return Ok(self.clone()) };
        let mut resolved = (**function).clone();
        if let Self::FirstValue(_, frame) | Self::LastValue(_, frame) | Self::Aggregate(_, frame) = &mut resolved {
            for (bound, factor) in [&mut frame.start, &mut frame.end].into_iter().zip(factors) {
                match (factor.evaluate(&[], &Arena::new())?.as_int(), bound) {
                    (None, _) => return Err(SqlError::new(SqlState(*b"22004"), "frame offset must not be null")),
                    (Some(..0), _) => {
                        return Err(SqlError::new(SqlState(*b"22013"), "frame offset must not be negative"));
                    }
                    (Some(factor), FrameBound::Rows(offset)) => *offset = offset.saturating_mul(factor),
                    _ => {}
                }
            }
        }
        Ok(resolved)
    }

    /// Returns whether the result depends on the order among peers.
    pub fn follows_peer_order(&self) -> bool {
        match self {
            Self::Rank | Self::DenseRank => false,
            Self::Aggregate(aggregate, frame) => {
                aggregate.follows_input_order()
                    || [frame.start, frame.end].iter().any(|bound| matches!(bound, FrameBound::Rows(_)))
            }
            _ => true,
        }
    }

    /// Returns the scalar expressions of the function.
    pub fn list_scalars(&self) -> Vec<&ScalarExpr> {
        match self {
            Self::RowNumber | Self::Position | Self::Rank | Self::DenseRank => Vec::new(),
            Self::Shift { value, offset, default, .. } => vec![value, offset, default],
            Self::FirstValue(value, _) | Self::LastValue(value, _) => vec![value],
            Self::Aggregate(aggregate, _) => aggregate.list_scalars(),
            Self::VariableFrame { function, factors } => function.list_scalars().into_iter().chain(factors).collect(),
        }
    }

    /// Returns the scalar expressions of the function for modification.
    pub fn list_scalars_mut(&mut self) -> Vec<&mut ScalarExpr> {
        match self {
            Self::RowNumber | Self::Position | Self::Rank | Self::DenseRank => Vec::new(),
            Self::Shift { value, offset, default, .. } => vec![value, offset, default],
            Self::FirstValue(value, _) | Self::LastValue(value, _) => vec![value],
            Self::Aggregate(aggregate, _) => aggregate.list_scalars_mut(),
            Self::VariableFrame { function, factors } => {
                function.list_scalars_mut().into_iter().chain(factors).collect()
            }
        }
    }
}

impl RelationExpr {
    /// Creates the relation with one row and no column.
    pub fn new_unit() -> Self {
        Self::Values { rows: vec![Vec::new()], arity: 0 }
    }

    /// Creates the relation with no row.
    pub fn new_empty(arity: usize) -> Self {
        Self::Values { rows: Vec::new(), arity }
    }

    /// Creates a read of a collection that has no added column.
    pub fn new_get(collection: CollectionId, arity: usize) -> Self {
        Self::Get { collection, arity, padding: Row::default() }
    }

    /// Moves the plan out and leaves an empty relation.
    pub fn take(&mut self) -> Self {
        std::mem::replace(self, Self::new_empty(0))
    }

    /// Appends columns, merging with a `Map` at the root.
    pub fn map(mut self, added: Vec<ScalarExpr>) -> Self {
        if let Self::Map { expressions, .. } = &mut self {
            expressions.extend(added);
        } else if !added.is_empty() {
            return Self::Map { input: Box::new(self), expressions: added };
        }
        self
    }

    /// Adds predicates, merging with a `Filter` at the root.
    pub fn filter(mut self, added: Vec<ScalarExpr>) -> Self {
        if let Self::Filter { predicates, .. } = &mut self {
            predicates.extend(added);
        } else if !added.is_empty() {
            return Self::Filter { input: Box::new(self), predicates: added };
        }
        self
    }

    /// Selects columns, merging with a `Project` at the root. An identity projection adds no operator.
    pub fn project(self, selected: Vec<usize>) -> Self {
        match self {
            Self::Project { input, columns } => input.project(selected.iter().map(|&index| columns[index]).collect()),
            _ if selected.iter().copied().eq(0..self.get_arity()) => self,
            _ => Self::Project { input: Box::new(self), columns: selected },
        }
    }

    /// Removes duplicate rows.
    pub fn distinct(self) -> Self {
        Self::Distinct { input: Box::new(self) }
    }

    /// Wraps the plan in a [`Barrier`](Self::Barrier).
    pub fn add_barrier(self) -> Self {
        Self::Barrier { input: Box::new(self), is_leakproof: true }
    }

    /// Returns the number of output columns.
    pub fn get_arity(&self) -> usize {
        match self {
            Self::Values { arity, .. }
            | Self::Get { arity, .. }
            | Self::System { arity, .. }
            | Self::LocalGet { arity, .. } => *arity,
            Self::Let { body: input, .. }
            | Self::Filter { input, .. }
            | Self::Distinct { input }
            | Self::TopK { input, .. }
            | Self::Negate { input }
            | Self::Threshold { input }
            | Self::Barrier { input, .. } => input.get_arity(),
            Self::Recursive { initial, with_ordinality, .. } => initial.get_arity() + usize::from(*with_ordinality),
            Self::Map { input, expressions } => input.get_arity() + expressions.len(),
            Self::Project { columns, .. } => columns.len(),
            Self::FlatMap { input, function, with_ordinality, .. } => {
                input.get_arity() + function.get_arity() + usize::from(*with_ordinality)
            }
            Self::Join { inputs, .. } => inputs.iter().map(Self::get_arity).sum(),
            Self::BinaryJoin { kind, left, right, .. } => {
                left.get_arity() + if kind.has_right_columns() { right.get_arity() } else { 0 }
            }
            Self::Reduce { group_key, aggregates, .. } => group_key.len() + aggregates.len(),
            Self::Window { input, functions, .. } => input.get_arity() + functions.len(),
            Self::Union { inputs } => inputs.first().map_or(0, Self::get_arity),
        }
    }

    /// Returns the direct inputs.
    pub fn list_inputs(&self) -> Vec<&Self> {
        list_inputs!(self, iter)
    }

    /// Returns the direct inputs for modification.
    pub fn list_inputs_mut(&mut self) -> Vec<&mut Self> {
        list_inputs!(self, iter_mut)
    }

    /// Returns the scalar expressions of this operator, without those of its inputs.
    pub fn list_scalars(&self) -> Vec<&ScalarExpr> {
        list_scalars!(self, iter, list_scalars)
    }

    /// Returns the scalar expressions of this operator for modification.
    pub fn list_scalars_mut(&mut self) -> Vec<&mut ScalarExpr> {
        list_scalars!(self, iter_mut, list_scalars_mut)
    }

    /// Calls `visitor` on every operator, inputs first.
    pub fn visit<'a>(&'a self, visitor: &mut impl FnMut(&'a Self)) {
        for input in self.list_inputs() {
            input.visit(visitor);
        }
        visitor(self);
    }

    /// Calls `visitor` on every operator for modification, inputs first.
    pub fn visit_mut(&mut self, visitor: &mut impl FnMut(&mut Self)) {
        for input in self.list_inputs_mut() {
            input.visit_mut(visitor);
        }
        tidemark_repr::memory::check_copy_growth();
        visitor(self);
    }

    /// Returns the collections that the plan reads.
    pub fn list_collections(&self) -> BTreeSet<CollectionId> {
        let mut collections = BTreeSet::new();
        self.visit(&mut |plan| {
            if let Self::Get { collection, .. } = plan {
                collections.insert(*collection);
            }
        });
        collections
    }
}
