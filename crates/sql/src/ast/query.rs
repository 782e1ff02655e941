//! Expressions and queries.

use tidemark_expr::WindowFrame;
use tidemark_repr::ScalarType;

use super::ObjectName;

/// A scalar expression. `LIKE`, `AT TIME ZONE`, `EXTRACT` and similar forms are operators or function calls.
#[derive(Clone, Debug, PartialEq)]
pub(crate) enum Expr {
    Null,
    Bool(bool),
    Number(String),
    String(String),
    /// A zero-based parameter.
    Parameter(usize),
    Default,
    Column {
        relation: Option<ObjectName>,
        name: String,
    },
    /// `name COLLATE collation` as a sort key. Unlike a bare name, it does not refer to an output column.
    CollatedColumn(String),
    /// The column of `relation` at `index`, whose name can be ambiguous. Only the expansion of a whole row has it.
    RowField {
        relation: ObjectName,
        index: usize,
    },
    /// `*` or `relation.*`.
    Wildcard(Option<ObjectName>),
    Prefix {
        operator: String,
        operand: Box<Expr>,
    },
    Binary {
        operator: String,
        left: Box<Expr>,
        right: Box<Expr>,
    },
    And(Vec<Expr>),
    Or(Vec<Expr>),
    Not(Box<Expr>),
    IsNull {
        operand: Box<Expr>,
        is_negated: bool,
    },
    /// `IS TRUE`, `IS FALSE`, or `IS UNKNOWN` for `None`.
    IsBool {
        operand: Box<Expr>,
        value: Option<bool>,
    },
    IsDistinct {
        left: Box<Expr>,
        right: Box<Expr>,
    },
    Between {
        operand: Box<Expr>,
        low: Box<Expr>,
        high: Box<Expr>,
        is_symmetric: bool,
    },
    InList {
        operand: Box<Expr>,
        list: Vec<Expr>,
        /// The end of the list, which identifies it in its text.
        end: TextOffset,
    },
    /// `left operator ANY | ALL (array)`.
    QuantifiedArray {
        operator: String,
        left: Box<Expr>,
        array: Box<Expr>,
        is_all: bool,
    },
    /// `left operator ANY | ALL (query)`, and `IN (query)`.
    QuantifiedQuery {
        operator: String,
        left: Box<Expr>,
        query: Box<Query>,
        is_all: bool,
    },
    Exists(Box<Query>),
    Subquery(Box<Query>),
    ArraySubquery(Box<Query>),
    Case {
        operand: Option<Box<Expr>>,
        branches: Vec<(Expr, Expr)>,
        otherwise: Option<Box<Expr>>,
    },
    Cast {
        operand: Box<Expr>,
        target: ScalarType,
    },
    Function(Box<FunctionCall>),
    Array(Vec<Expr>),
    Row(Vec<Expr>),
    /// The row of the arguments of a call of `set_config`, which the session executes after the query.
    SetConfig(Vec<Expr>),
    /// `operand[index]`, or the slice `operand[index:end]`.
    Subscript {
        operand: Box<Expr>,
        index: Box<Expr>,
        end: Option<Box<Expr>>,
        /// Whether another subscript follows directly. For an array, that would select in a second dimension.
        is_chained: bool,
    },
    Field {
        operand: Box<Expr>,
        name: String,
    },
}

impl Expr {
    /// Creates a plain call of the function `name`.
    pub fn new_call(name: &str, arguments: Vec<Expr>) -> Self {
        Self::Function(Box::new(FunctionCall { name: name.to_owned(), arguments, ..FunctionCall::default() }))
    }

    /// Wraps the expression in `NOT` if `is_negated`.
    pub fn negate_if(self, is_negated: bool) -> Self {
        if is_negated { Self::Not(Box::new(self)) } else { self }
    }
}

/// A call of a scalar, aggregate, window or table function. `count(*)` has no arguments and `has_star`.
#[derive(Clone, Debug, Default, PartialEq)]
pub(crate) struct FunctionCall {
    pub name: String,
    pub arguments: Vec<Expr>,
    pub has_star: bool,
    pub is_distinct: bool,
    pub order_by: Vec<OrderItem>,
    pub within_group: Option<OrderItem>,
    pub filter: Option<Expr>,
    pub over: Option<WindowSpec>,
}

#[derive(Clone, Debug, Default, PartialEq)]
pub(crate) struct WindowSpec {
    /// The named window that this one extends.
    pub base: Option<String>,
    pub partition_by: Vec<Expr>,
    pub order_by: Vec<OrderItem>,
    pub frame: Option<WindowFrame>,
    /// The offsets of the start and the end that are not integer literals. `frame` has 1 in their place.
    pub frame_offsets: [Option<Box<Expr>>; 2],
}

#[derive(Clone, Debug, PartialEq)]
pub(crate) struct OrderItem {
    pub expression: Expr,
    pub descending: bool,
    pub nulls_first: bool,
}

#[derive(Clone, Debug, PartialEq)]
pub(crate) struct Query {
    pub with: With,
    pub body: QueryBody,
    pub order_by: Vec<OrderItem>,
    pub limit: Option<Expr>,
    pub offset: Option<Expr>,
}

impl Query {
    /// Creates a query without any clause around `body`.
    pub fn new(body: QueryBody) -> Self {
        Self { with: With::default(), body, order_by: Vec::new(), limit: None, offset: None }
    }

    /// Creates `SELECT columns FROM name`, or `SELECT *` if `columns` is empty.
    pub fn new_scan(name: ObjectName, columns: Vec<String>) -> Self {
        let mut expressions: Vec<_> = columns.into_iter().map(|name| Expr::Column { relation: None, name }).collect();
        if expressions.is_empty() {
            expressions.push(Expr::Wildcard(None));
        }
        Self::new(QueryBody::Select(Box::new(Select {
            items: expressions.into_iter().map(|expression| SelectItem { expression, alias: None }).collect(),
            from: vec![TableRef::Named { name, alias: None, number: EntryNumber(None) }],
            ..Select::default()
        })))
    }

    /// Returns whether the query has `ORDER BY`, `LIMIT` or `OFFSET`.
    pub fn has_finishing(&self) -> bool {
        !self.order_by.is_empty() || self.limit.is_some() || self.offset.is_some()
    }
}

#[derive(Clone, Debug, Default, PartialEq)]
pub(crate) struct With {
    pub is_recursive: bool,
    pub tables: Vec<CommonTable>,
}

#[derive(Clone, Debug, PartialEq)]
pub(crate) struct CommonTable {
    pub alias: Alias,
    pub query: Query,
    pub is_materialized: bool,
    /// How often the rest of its query names it as a relation. It is not computed for the `WITH` of a write.
    pub reference_count: usize,
}

#[derive(Clone, Debug, PartialEq)]
pub(crate) enum QueryBody {
    Select(Box<Select>),
    Values(Vec<Vec<Expr>>),
    Nested(Box<Query>),
    SetOperation { operator: SetOperator, is_all: bool, left: Box<QueryBody>, right: Box<QueryBody> },
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum SetOperator {
    Union,
    Intersect,
    Except,
}

#[derive(Clone, Debug, Default, PartialEq)]
pub(crate) struct Select {
    pub is_distinct: bool,
    pub distinct_on: Vec<Expr>,
    pub items: Vec<SelectItem>,
    pub from: Vec<TableRef>,
    pub filter: Option<Expr>,
    pub group_by: Option<GroupBy>,
    pub having: Option<Expr>,
    pub windows: Vec<(String, WindowSpec)>,
}

#[derive(Clone, Debug, PartialEq)]
pub(crate) struct SelectItem {
    pub expression: Expr,
    pub alias: Option<String>,
}

#[derive(Clone, Debug, PartialEq)]
pub(crate) struct Alias {
    pub name: String,
    pub columns: Vec<String>,
}

/// A byte offset in the parsed text. Comparisons of syntax ignore it.
#[derive(Clone, Copy, Debug)]
pub(crate) struct TextOffset(pub usize);

impl PartialEq for TextOffset {
    fn eq(&self, _: &Self) -> bool {
        true
    }
}

/// The position of a named entry of `FROM` among those of its text. Comparisons of syntax ignore it.
#[derive(Clone, Copy, Debug)]
pub(crate) struct EntryNumber(pub Option<usize>);

impl PartialEq for EntryNumber {
    fn eq(&self, _: &Self) -> bool {
        true
    }
}

#[derive(Clone, Debug, PartialEq)]
pub(crate) enum TableRef {
    Named { name: ObjectName, alias: Option<Alias>, number: EntryNumber },
    Derived { query: Box<Query>, is_lateral: bool, alias: Option<Alias> },
    Function { call: Box<FunctionCall>, with_ordinality: bool, alias: Option<Alias> },
    Join(Box<Join>),
}

#[derive(Clone, Debug, PartialEq)]
pub(crate) struct Join {
    pub operator: JoinOperator,
    pub left: TableRef,
    pub right: TableRef,
    pub condition: JoinCondition,
    pub alias: Option<Alias>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum JoinOperator {
    Inner,
    Left,
    Right,
    Full,
}

#[derive(Clone, Debug, PartialEq)]
pub(crate) enum JoinCondition {
    Cross,
    Natural,
    Using { columns: Vec<String>, alias: Option<String> },
    On(Expr),
}

#[derive(Clone, Debug, PartialEq)]
pub(crate) struct GroupBy {
    pub expressions: Vec<Expr>,
    /// The grouping sets, as indexes into `expressions`. A plain `GROUP BY` has one.
    pub sets: Vec<Vec<usize>>,
}
