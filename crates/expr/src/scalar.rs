//! Scalar expressions: their structure, traversal and rewriting.
//!
//! Expressions carry no types. Resolution inserts every cast, so the operands of a call always
//! have the datum variants that its function expects.

use std::collections::BTreeSet;
use std::fmt;

use serde::{Deserialize, Serialize};
use tidemark_repr::work::try_retain_constant;
use tidemark_repr::{Arena, Datum, Row, SqlError, SqlResult, SqlState, WorkingSet};

use crate::{Comparison, Function};

/// An expression over the columns of one row.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(remote = "Self")]
pub enum ScalarExpr {
    /// The column at this index.
    Column(usize),
    /// A constant, as a row of one column.
    Literal(Row),
    /// Raises this error when it is evaluated.
    Error(SqlError),
    /// The statement parameter at this zero-based index.
    Parameter(usize),
    /// A value of the executing statement or session, which [`bind`](Self::bind) replaces.
    Context(ContextValue),
    /// A function or an operator.
    Call {
        /// The function.
        function: Function,
        /// Its arguments, all of which are evaluated.
        arguments: Vec<ScalarExpr>,
    },
    /// Evaluates one of two branches.
    If {
        /// The condition.
        condition: Box<ScalarExpr>,
        /// The result if `condition` is TRUE.
        then: Box<ScalarExpr>,
        /// The result if `condition` is FALSE or NULL.
        otherwise: Box<ScalarExpr>,
    },
    /// Conjunction. A FALSE operand suppresses the errors of the others, so order is irrelevant.
    And(Vec<ScalarExpr>),
    /// Disjunction. A TRUE operand suppresses the errors of the others, so order is irrelevant.
    Or(Vec<ScalarExpr>),
    /// The first operand that is not NULL. Later operands are not evaluated.
    Coalesce(Vec<ScalarExpr>),
    /// The value of a predicate, or TRUE if it fails. It filters rows ahead of the operator that raises the error.
    TrueOnError(Box<ScalarExpr>),
}

/// A value that is constant during one execution of a statement.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum ContextValue {
    /// `mz_now()`: the read timestamp, as `Int`.
    MzNow,
    /// `now()`: the start of the transaction, as `TimestampTz`.
    Now,
    /// `statement_timestamp()`, as `TimestampTz`.
    StatementTimestamp,
    /// `current_user`, as `Text`.
    CurrentUser,
    /// `pg_backend_pid()`, as `Int`.
    BackendPid,
    /// `current_setting(name, missing_ok)`, as `Text`.
    Setting {
        /// The name of the setting.
        name: String,
        /// Whether an unknown `name` gives NULL instead of an error.
        missing_ok: bool,
    },
    /// The text of every setting by its name in lower case, as a `Jsonb` object.
    AllSettings,
    /// `session_user`, as `Text`.
    SessionUser,
}

impl ScalarExpr {
    /// Returns `current_setting(name)`. Unlike a bare context value, it fails only where it is evaluated.
    pub fn new_lazy_setting(name: &str) -> Self {
        let error =
            SqlError::new(SqlState::UNDEFINED_OBJECT, format!("unrecognized configuration parameter \"{name}\""));
        let value = ContextValue::Setting { name: name.to_ascii_lowercase(), missing_ok: true };
        Self::Coalesce(vec![Self::Context(value), Self::Error(error)])
    }
}

/// The source of [`ContextValue`]s. Closures implement it.
pub trait Context {
    /// Returns `value` as a row of one column.
    fn get_value(&self, value: &ContextValue) -> SqlResult<Row>;
}

impl<F: Fn(&ContextValue) -> SqlResult<Row>> Context for F {
    fn get_value(&self, value: &ContextValue) -> SqlResult<Row> {
        self(value)
    }
}

macro_rules! for_each_child {
    ($expression:expr, $visitor:ident, $iterate:ident) => {
        match $expression {
            Self::Call { arguments: operands, .. }
            | Self::And(operands)
            | Self::Or(operands)
            | Self::Coalesce(operands) => operands.$iterate().for_each($visitor),
            Self::TrueOnError(predicate) => $visitor(predicate),
            Self::If { condition, then, otherwise } => {
                $visitor(condition);
                $visitor(then);
                $visitor(otherwise);
            }
            _ => {}
        }
    };
}

impl ScalarExpr {
    /// The constant NULL.
    pub fn new_null() -> Self {
        Self::new_literal(Datum::Null)
    }

    /// Creates a constant.
    pub fn new_literal<'a>(datum: impl Into<Datum<'a>>) -> Self {
        Self::Literal(Row::pack([datum.into()]))
    }

    /// Creates a call.
    pub fn new_call(function: Function, arguments: Vec<Self>) -> Self {
        Self::Call { function, arguments }
    }

    /// Creates a conditional.
    pub fn new_if(condition: Self, then: Self, otherwise: Self) -> Self {
        Self::If { condition: Box::new(condition), then: Box::new(then), otherwise: Box::new(otherwise) }
    }

    /// Creates a comparison of two operands of one datum variant.
    pub fn new_comparison(comparison: Comparison, left: Self, right: Self) -> Self {
        Self::new_call(Function::Compare(comparison), vec![left, right])
    }

    /// Creates `left = right`.
    pub fn new_equality(left: Self, right: Self) -> Self {
        Self::new_comparison(Comparison::Eq, left, right)
    }

    /// Creates `NOT operand`.
    pub fn new_not(operand: Self) -> Self {
        Self::new_call(Function::Not, vec![operand])
    }

    /// Creates `operand IS NULL`.
    pub fn new_is_null(operand: Self) -> Self {
        Self::new_call(Function::IsNull, vec![operand])
    }

    /// Returns the index of a column reference.
    pub fn as_column(&self) -> Option<usize> {
        match self {
            Self::Column(index) => Some(*index),
            _ => None,
        }
    }

    /// Returns the value of a constant.
    pub fn as_literal(&self) -> Option<Datum<'_>> {
        match self {
            Self::Literal(row) => Some(row.get_datum(0)),
            _ => None,
        }
    }

    /// Returns the operator and the operands of a comparison.
    pub fn as_comparison(&self) -> Option<(Comparison, &Self, &Self)> {
        match self {
            Self::Call { function: Function::Compare(comparison), arguments } => {
                Some((*comparison, arguments.first()?, arguments.get(1)?))
            }
            _ => None,
        }
    }

    /// Moves the expression out and leaves an arbitrary one.
    pub fn take(&mut self) -> Self {
        std::mem::replace(self, Self::Column(0))
    }

    /// Calls `visitor` on the direct operands.
    pub fn visit_children<'a>(&'a self, mut visitor: impl FnMut(&'a Self)) {
        for_each_child!(self, visitor, iter);
    }

    /// Calls `visitor` on the direct operands for modification.
    pub fn visit_children_mut(&mut self, mut visitor: impl FnMut(&mut Self)) {
        for_each_child!(self, visitor, iter_mut);
    }

    /// Calls `visitor` on every subexpression, operands first.
    pub fn visit<'a>(&'a self, visitor: &mut impl FnMut(&'a Self)) {
        self.visit_children(|child| child.visit(visitor));
        visitor(self);
    }

    /// Calls `visitor` on every subexpression for modification, operands first.
    pub fn visit_mut(&mut self, visitor: &mut impl FnMut(&mut Self)) {
        self.visit_children_mut(|child| child.visit_mut(visitor));
        visitor(self);
    }

    /// Adds every node of the expression to `working_set`.
    pub fn list_working_set(&self, working_set: &mut WorkingSet) {
        self.visit(&mut |node| working_set.add_value(node));
    }

    /// Returns whether any subexpression satisfies `predicate`.
    pub fn contains(&self, predicate: impl Fn(&Self) -> bool) -> bool {
        let mut is_found = false;
        self.visit(&mut |expression| is_found = is_found || predicate(expression));
        is_found
    }

    /// Returns the columns that the expression reads.
    pub fn list_columns(&self) -> BTreeSet<usize> {
        let mut columns = BTreeSet::new();
        self.visit(&mut |expression| columns.extend(expression.as_column()));
        columns
    }

    /// Replaces each column index with `mapping(index)`.
    pub fn map_columns(&mut self, mut mapping: impl FnMut(usize) -> usize) {
        self.replace_columns(|index| Self::Column(mapping(index)));
    }

    /// Replaces each column reference with `replacement(index)`.
    pub fn replace_columns(&mut self, mut replacement: impl FnMut(usize) -> Self) {
        self.visit_mut(&mut |expression| {
            if let Self::Column(index) = expression {
                *expression = replacement(*index);
            }
        });
    }

    /// Returns whether two evaluations on one row can differ, as for `random()`.
    pub fn is_volatile(&self) -> bool {
        self.contains(|node| matches!(node, Self::Call { function, .. } if function.is_volatile()))
    }

    /// Appends the operands of nested conjunctions, or else the expression, to `conjuncts`.
    pub fn split_conjuncts(self, conjuncts: &mut Vec<Self>) {
        match self {
            Self::And(operands) => {
                operands.into_iter().for_each(|operand| operand.split_conjuncts(conjuncts));
            }
            other => conjuncts.push(other),
        }
    }

    /// Replaces parameters and context values with constants, and folds the result. A value that
    /// is not available becomes an [`Error`](Self::Error).
    pub fn bind(&mut self, parameters: &[Datum<'_>], context: &dyn Context) {
        self.visit_mut(&mut |expression| match expression {
            Self::Parameter(index) => {
                let value = crate::evaluate::get_parameter(parameters, *index);
                *expression = value.map_or_else(Self::Error, Self::new_literal);
            }
            Self::Context(value) => {
                *expression = context.get_value(value).map_or_else(Self::Error, Self::Literal);
            }
            other => other.fold_root(),
        });
    }

    /// Evaluates constant subexpressions and removes dead branches. A constant subexpression that
    /// fails becomes an [`Error`](Self::Error), which is raised only if it is evaluated.
    pub fn fold(&mut self) {
        self.visit_mut(&mut Self::fold_root);
    }

    /// Returns the list of `value operator ANY (ARRAY[list])`, which includes `IN`, or of the same with `ALL`.
    #[inline]
    pub(crate) fn get_quantified_list(&self) -> Option<&[Self]> {
        let Self::Call { function: Function::Any(_) | Function::All(_), arguments } = self else { return None };
        match arguments.last()? {
            Self::Call { function: Function::MakeArray, arguments: elements } => Some(elements),
            _ => None,
        }
    }

    /// Replaces a call that has constant arguments with its result. It keeps a call whose result is too large to be kept,
    /// and an array that is too large to be built, because a list after `IN` is evaluated without one.
    fn fold_call(&mut self) {
        let is_array = matches!(self, Self::Call { function: Function::MakeArray, .. });
        match Row::try_pack([self.evaluate(&[], &Arena::new())]) {
            Ok(row) if try_retain_constant(row.as_bytes().len()) => *self = Self::Literal(row),
            Ok(_) => {}
            Err(error) if is_array && error.state == SqlState::PROGRAM_LIMIT_EXCEEDED => {}
            Err(error) => *self = Self::Error(error),
        }
    }

    /// Folds the root of an expression whose operands are folded.
    pub(crate) fn fold_root(&mut self) {
        let is_constant = |operand: &Self| matches!(operand, Self::Literal(_) | Self::Error(_));
        let is_null = |operand: &Self| operand.as_literal() == Some(Datum::Null);
        match self {
            Self::Call { function, arguments } => {
                if !function.is_volatile() && arguments.iter().all(is_constant) {
                    self.fold_call();
                } else if function.is_strict() && arguments.iter().any(is_null) {
                    *self = Self::new_null();
                }
            }
            Self::If { condition, then, otherwise } => match &**condition {
                Self::Literal(row) if row.get_datum(0).is_true() => *self = then.take(),
                Self::Literal(_) => *self = otherwise.take(),
                _ => {}
            },
            Self::And(operands) => *self = fold_connective(std::mem::take(operands), false),
            Self::Or(operands) => *self = fold_connective(std::mem::take(operands), true),
            Self::Coalesce(operands) => {
                operands.retain(|operand| !is_null(operand));
                if let Some(index) = operands.iter().position(is_constant) {
                    operands.truncate(index + 1);
                }
                if operands.len() <= 1 {
                    *self = operands.pop().unwrap_or_else(Self::new_null);
                }
            }
            _ => {}
        }
    }
}

/// Flattens and folds an OR (`absorbing` is true) or an AND (`absorbing` is false).
fn fold_connective(operands: Vec<ScalarExpr>, absorbing: bool) -> ScalarExpr {
    let mut kept = Vec::with_capacity(operands.len());
    for operand in operands {
        match (operand.as_literal().and_then(|datum| datum.as_bool()), operand) {
            (Some(value), operand) if value == absorbing => return operand,
            (Some(_), _) => {}
            (None, ScalarExpr::Or(nested)) if absorbing => kept.extend(nested),
            (None, ScalarExpr::And(nested)) if !absorbing => kept.extend(nested),
            (None, operand) => kept.push(operand),
        }
    }
    match kept.len() {
        0 => ScalarExpr::new_literal(!absorbing),
        1 => kept.remove(0),
        _ if kept.iter().all(|operand| operand.as_literal().is_some()) => ScalarExpr::new_null(),
        _ if absorbing => ScalarExpr::Or(kept),
        _ => ScalarExpr::And(kept),
    }
}

/// Formats the expression for `EXPLAIN`. Columns are `#index`.
impl fmt::Display for ScalarExpr {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let join = |operands: &[Self], separator: &str| {
            let texts: Vec<String> = operands.iter().map(Self::to_string).collect();
            texts.join(separator)
        };
        match self {
            Self::Column(index) => write!(formatter, "#{index}"),
            Self::Literal(row) => match row.get_datum(0) {
                Datum::Bool(value) => write!(formatter, "{value}"),
                datum @ (Datum::Null | Datum::Int(_) | Datum::Float(_) | Datum::Numeric(_)) => {
                    write!(formatter, "{datum}")
                }
                datum => write!(formatter, "'{datum}'"),
            },
            Self::Error(error) => write!(formatter, "error({:?})", error.message),
            Self::Parameter(index) => write!(formatter, "${}", index + 1),
            Self::Context(ContextValue::MzNow) => formatter.write_str("mz_now()"),
            Self::Context(value) => write!(formatter, "{value:?}"),
            Self::Call { function, arguments } => {
                let name = function.to_string();
                if arguments.len() == 2 && !name.starts_with(char::is_alphabetic) {
                    return write!(formatter, "({})", join(arguments, &format!(" {name} ")));
                }
                write!(formatter, "{name}({})", join(arguments, ", "))
            }
            Self::If { condition, then, otherwise } => {
                write!(formatter, "if({condition}, {then}, {otherwise})")
            }
            Self::TrueOnError(predicate) => write!(formatter, "true_on_error({predicate})"),
            Self::And(operands) => write!(formatter, "({})", join(operands, " AND ")),
            Self::Or(operands) => write!(formatter, "({})", join(operands, " OR ")),
            Self::Coalesce(operands) => write!(formatter, "coalesce({})", join(operands, ", ")),
        }
    }
}
