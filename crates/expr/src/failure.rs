//! Which expressions can raise an error. Planners use it to decide on which rows an expression may be evaluated.

use tidemark_repr::{Datum, ScalarType};

use crate::{Function, ScalarExpr};

/// Functions and operators that return a value for all arguments, in every overload.
const TOTAL_FUNCTIONS: [&str; 15] = [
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
/// Operators that return a value for every `jsonb`. Their `json` overloads parse the text, which can have invalid escapes.
const TOTAL_JSONB_OPERATORS: [&str; 2] = ["->", "->>"];
const LIKE_OPERATORS: [&str; 4] = ["~~", "~~*", "!~~", "!~~*"];
/// Functions and operators that fail only if the result is out of range, or for an invalid pattern or unit, which is
/// almost always a constant.
const OVERFLOWING_FUNCTIONS: [&str; 28] = [
    "+",
    "-",
    "*",
    "||",
    "[]",
    "~",
    "~*",
    "!~",
    "!~*",
    "abs",
    "round",
    "floor",
    "ceil",
    "length",
    "substr",
    "substring",
    "split_part",
    "left",
    "right",
    "replace",
    "concat",
    "md5",
    "date_trunc",
    "date_bin",
    "date_part",
    "extract",
    "to_char",
    "timezone",
];

impl ScalarExpr {
    /// Returns whether evaluation can raise an error.
    pub fn can_fail(&self) -> bool {
        self.contains(Self::can_root_fail)
    }

    /// Returns whether a function of the row's columns can raise an error, as opposed to one of constants.
    pub fn can_fail_for_row(&self) -> bool {
        self.contains(|node| node.can_root_fail() && node.reads_column())
    }

    /// Returns whether a function of the row's columns is undefined for ordinary values, as a division or a cast
    /// from text is. Queries guard such calls, so they justify a costlier plan; a possible overflow does not.
    pub fn can_reject_row(&self) -> bool {
        self.contains(|node| node.can_root_fail() && node.is_root_partial() && node.reads_column())
    }

    /// Returns a predicate that accepts the rows of this one, and those for which this one fails.
    pub fn ignore_errors(self) -> Self {
        if self.can_fail() { Self::TrueOnError(Box::new(self)) } else { self }
    }

    fn reads_column(&self) -> bool {
        self.contains(|node| node.as_column().is_some())
    }

    fn is_root_partial(&self) -> bool {
        match self {
            Self::Call { function: Function::Builtin(builtin), arguments } => match builtin.get_name() {
                "/" | "%" => matches!(arguments.last().and_then(Self::as_literal), None | Some(Datum::Int(0))),
                name => !OVERFLOWING_FUNCTIONS.contains(&name) && !LIKE_OPERATORS.contains(&name),
            },
            Self::Call { function: Function::Cast(cast), .. } => {
                (cast.from.is_string() || matches!(cast.from, ScalarType::Jsonb)) && !cast.to.is_string()
            }
            _ => false,
        }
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
            Self::Call { function: Function::Builtin(builtin), .. } => {
                let is_total_for_jsonb = TOTAL_JSONB_OPERATORS.contains(&builtin.get_name())
                    && builtin.get_declaration().contains("(jsonb,");
                !is_total_for_jsonb && !TOTAL_FUNCTIONS.contains(&builtin.get_name())
            }
            Self::Call { function, .. } => function.can_fail(),
            other => matches!(other, Self::Error(_)),
        }
    }
}
