//! PostgreSQL's reserved words.

use super::{TokenKind, parse_stored};

macro_rules! define_word_class {
    ($(#[$attribute:meta])* $list:ident, $test:ident: $($word:literal)*) => {
        $(#[$attribute])*
        pub(crate) const $list: &[&str] = &[$($word),*];

        pub(crate) fn $test(word: &str) -> bool {
            matches!(word, $($word)|*)
        }
    };
}

define_word_class! {
    /// Words that are never unquoted identifiers, except after `AS` or a period.
    RESERVED_WORDS, is_reserved:
    "all" "analyse" "analyze" "and" "any" "array" "as" "asc" "asymmetric" "both" "case" "cast" "check" "collate"
    "column" "constraint" "create" "current_catalog" "current_date" "current_role" "current_time"
    "current_timestamp" "current_user" "default" "deferrable" "desc" "distinct" "do" "else" "end" "except" "false"
    "fetch" "for" "foreign" "from" "grant" "group" "having" "in" "initially" "intersect" "into" "lateral" "leading"
    "limit" "localtime" "localtimestamp" "not" "null" "offset" "on" "only" "or" "order" "placing" "primary"
    "references" "returning" "select" "session_user" "some" "symmetric" "table" "then" "to" "trailing" "true"
    "union" "unique" "user" "using" "variadic" "when" "where" "window" "with"
}

define_word_class! {
    /// Words that can name a function but not a column or a relation.
    FUNCTION_ONLY_WORDS, is_function_only:
    "authorization" "binary" "collation" "concurrently" "cross" "current_schema" "freeze" "full" "ilike" "inner"
    "is" "isnull" "join" "left" "like" "natural" "notnull" "outer" "overlaps" "right" "similar" "tablesample"
    "verbose"
}

/// The keywords of the operators that PostgreSQL's `b_expr`, the expression after `DEFAULT`, lacks.
const OPERATOR_WORDS: [&str; 16] = [
    "all", "and", "any", "at", "between", "collate", "ilike", "in", "is", "isnull", "like", "not", "notnull", "or",
    "similar", "some",
];

/// Returns whether the stored expression `text` has an operator that is a keyword, outside parentheses, brackets and `CASE`.
pub(crate) fn has_keyword_operator(text: &str) -> bool {
    let result = parse_stored(text, |parser| {
        let (mut depth, mut has_operator) = (0, false);
        while parser.peek_kind() != TokenKind::End {
            match parser.advance() {
                "(" | "[" | "case" => depth += 1,
                ")" | "]" | "end" => depth -= 1,
                word => has_operator |= depth <= 0 && OPERATOR_WORDS.contains(&word),
            }
        }
        Ok(has_operator)
    });
    result.unwrap_or(true)
}
