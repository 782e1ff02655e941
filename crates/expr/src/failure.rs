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
/// The total functions that build a result as large as their argument.
const COPYING_FUNCTIONS: [&str; 3] = ["lower", "upper", "->>"];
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
    ///
    /// It disregards the limit on the total of one row's computed values. See [`Self::is_leakproof`].
    pub fn can_fail(&self) -> bool {
        self.contains_evaluated(&Self::can_root_fail)
    }

    /// Returns whether the expression can neither fail nor bring a row to the limit on its computed values, however
    /// it was chosen. Only then is it safe on rows that its author may not read.
    pub fn is_leakproof(&self) -> bool {
        !self.contains_evaluated(&|node| node.can_root_fail() || node.can_root_build_large_value())
    }

    /// Like [`Self::contains`], but skips the array around the list of `IN`, which is never built.
    fn contains_evaluated(&self, predicate: &impl Fn(&Self) -> bool) -> bool {
        let mut is_found = predicate(self);
        let mut visit_operand = |operand: &Self| is_found = is_found || operand.contains_evaluated(predicate);
        match (self, self.get_quantified_list()) {
            (Self::Call { arguments, .. }, Some(elements)) => {
                arguments[..1].iter().chain(elements).for_each(visit_operand)
            }
            _ => self.visit_children(&mut visit_operand),
        }
        is_found
    }

    /// Returns whether the root, if it cannot fail, builds a value whose size has no small bound.
    fn can_root_build_large_value(&self) -> bool {
        match self {
            Self::Call { function: Function::Builtin(builtin), .. } => COPYING_FUNCTIONS.contains(&builtin.get_name()),
            Self::Call { function: Function::Cast(cast), .. } => {
                cast.to.is_string() && matches!(cast.from, ScalarType::Numeric(_) | ScalarType::Char(_))
            }
            _ => false,
        }
    }

    /// Returns whether a function of the row's columns can raise an error, as opposed to one of constants.
    pub fn can_fail_for_row(&self) -> bool {
        self.contains_evaluated(&|node| node.can_root_fail() && node.reads_column())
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
