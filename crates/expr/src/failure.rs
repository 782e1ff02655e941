//! Which expressions can raise an error. Planners use it to decide on which rows an expression may be evaluated.

use crate::{Function, ScalarExpr};

/// Functions and operators that return a value for all arguments, in every overload.
const TOTAL_FUNCTIONS: [&str; 17] = [
    "->",
    "->>",
    "?",
    "?&",
    "?|",
    "@>",
    "<@",
    "&&",
    "^@",
    "starts_with",
    "lower",
    "upper",
    "btrim",
    "ltrim",
    "rtrim",
    "char_length",
    "cardinality",
];
const LIKE_OPERATORS: [&str; 4] = ["~~", "~~*", "!~~", "!~~*"];

impl ScalarExpr {
    /// Returns whether evaluation can raise an error.
    pub fn can_fail(&self) -> bool {
        self.contains(Self::can_root_fail)
    }

    /// Returns whether a function of the row's columns can raise an error, as opposed to one of constants.
    pub fn can_fail_for_row(&self) -> bool {
        self.contains(|node| node.can_root_fail() && node.contains(|operand| operand.as_column().is_some()))
    }

    fn can_root_fail(&self) -> bool {
        match self {
            // Only an escape character can make a pattern invalid.
            Self::Call { function: Function::Builtin(builtin), arguments }
                if LIKE_OPERATORS.contains(&builtin.get_name()) =>
            {
                let pattern = arguments.last().and_then(|pattern| pattern.as_literal()?.as_text());
                pattern.is_none_or(|pattern| pattern.contains('\\'))
            }
            Self::Call { function: Function::Builtin(builtin), .. } => !TOTAL_FUNCTIONS.contains(&builtin.get_name()),
            Self::Call { function, .. } => function.can_fail(),
            other => matches!(other, Self::Error(_)),
        }
    }
}
