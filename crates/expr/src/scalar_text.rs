//! The text of an expression in `EXPLAIN`.

use std::fmt;

use tidemark_repr::Datum;

use crate::{ContextValue, ScalarExpr};

struct NamedExpression<'a> {
    expression: &'a ScalarExpr,
    names: &'a [String],
}

impl ScalarExpr {
    /// Formats the expression with the `names` of its columns. A column without one is `#index`.
    pub fn with_names<'a>(&'a self, names: &'a [String]) -> impl fmt::Display + 'a {
        NamedExpression { expression: self, names }
    }
}

impl fmt::Display for ScalarExpr {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.with_names(&[]).fmt(formatter)
    }
}

impl fmt::Display for NamedExpression<'_> {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let join = |operands: &[ScalarExpr], separator: &str| {
            let texts: Vec<String> =
                operands.iter().map(|operand| operand.with_names(self.names).to_string()).collect();
            texts.join(separator)
        };
        match self.expression {
            ScalarExpr::Column(index) if let Some(name) = self.names.get(*index) => formatter.write_str(name),
            ScalarExpr::Column(index) => write!(formatter, "#{index}"),
            ScalarExpr::Literal(row) => match row.get_datum(0) {
                Datum::Bool(value) => write!(formatter, "{value}"),
                datum @ (Datum::Null | Datum::Int(_) | Datum::Float(_) | Datum::Numeric(_)) => {
                    write!(formatter, "{datum}")
                }
                datum => write!(formatter, "'{datum}'"),
            },
            ScalarExpr::Error(error) => write!(formatter, "error({:?})", error.message),
            ScalarExpr::Parameter(index) => write!(formatter, "${}", index + 1),
            ScalarExpr::Context(ContextValue::MzNow) => formatter.write_str("mz_now()"),
            ScalarExpr::Context(value) => write!(formatter, "{value:?}"),
            ScalarExpr::Call { function, arguments } => {
                let name = function.to_string();
                if arguments.len() == 2 && !name.starts_with(char::is_alphabetic) {
                    return write!(formatter, "({})", join(arguments, &format!(" {name} ")));
                }
                write!(formatter, "{name}({})", join(arguments, ", "))
            }
            ScalarExpr::If { condition, then, otherwise } => {
                let [condition, then, otherwise] =
                    [condition, then, otherwise].map(|operand| operand.with_names(self.names));
                write!(formatter, "if({condition}, {then}, {otherwise})")
            }
            ScalarExpr::TrueOnError(predicate) => {
                write!(formatter, "true_on_error({})", predicate.with_names(self.names))
            }
            ScalarExpr::And(operands) => write!(formatter, "({})", join(operands, " AND ")),
            ScalarExpr::Or(operands) => write!(formatter, "({})", join(operands, " OR ")),
            ScalarExpr::Coalesce(operands) => write!(formatter, "coalesce({})", join(operands, ", ")),
        }
    }
}
