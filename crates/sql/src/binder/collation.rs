//! Values of the type `name` have the collation "C", in which only ASCII characters are letters.
//!
//! A string that an expression computes from a `name` column inherits it. The binder does not know whether the column
//! is a source of the string or only decides a condition, so such a string must be ASCII, where both collations agree.

use tidemark_expr::ScalarExpr;
use tidemark_repr::{ScalarType, SqlResult};

use super::{Binder, Typed};
use crate::parser::collation::{is_locale_dependent, is_plain_pattern};

const LOWERCASE_LETTERS: &str = "abcdefghijklmnopqrstuvwxyz";
const UPPERCASE_LETTERS: &str = "ABCDEFGHIJKLMNOPQRSTUVWXYZ";

fn build_translate_arguments(value: Typed, from: &str, to: &str) -> Vec<Typed> {
    let build_text = |text| Typed::new(ScalarExpr::new_literal(text), ScalarType::Text);
    vec![value, build_text(from), build_text(to)]
}

impl Binder<'_> {
    /// Remembers whether `column` is a `name`, because a cast to `text` leaves its expression unchanged.
    pub(super) fn record_collation(&mut self, column: &Typed) {
        if column.scalar_type == ScalarType::Name {
            self.name_columns.extend(column.expression.as_column());
        }
    }

    fn is_name(&self, value: &Typed) -> bool {
        value.scalar_type == ScalarType::Name
            || value.expression.as_column().is_some_and(|id| self.name_columns.contains(&id))
    }

    /// Returns the call that evaluates the function or operator `name` in the collation of its `arguments`.
    pub(super) fn apply_name_collation<'n>(
        &mut self,
        name: &'n str,
        arguments: Vec<Typed>,
    ) -> SqlResult<(&'n str, Vec<Typed>)> {
        let has_name = arguments.iter().any(|argument| self.is_name(argument));
        let is_plain = |pattern: &Typed| {
            pattern.expression.as_literal().and_then(|datum| datum.as_text()).is_some_and(is_plain_pattern)
        };
        Ok(match (name, &arguments[..]) {
            ("lower", [value]) if has_name => {
                ("translate", build_translate_arguments(value.clone(), UPPERCASE_LETTERS, LOWERCASE_LETTERS))
            }
            ("upper", [value]) if has_name => {
                ("translate", build_translate_arguments(value.clone(), LOWERCASE_LETTERS, UPPERCASE_LETTERS))
            }
            ("~~*" | "!~~*", _) if has_name => {
                let lowered = arguments.into_iter().map(|value| {
                    self.apply_function(
                        "translate",
                        build_translate_arguments(value, UPPERCASE_LETTERS, LOWERCASE_LETTERS),
                    )
                });
                (name.trim_end_matches('*'), lowered.collect::<SqlResult<_>>()?)
            }
            ("~" | "!~", [_, pattern]) if is_plain(pattern) => (name, arguments),
            _ => (name, arguments.into_iter().map(|value| self.guard_name(name, value)).collect::<SqlResult<_>>()?),
        })
    }

    /// Makes `value`, an argument of `function`, fail with 0A000 wherever the collation "C" could change the result.
    pub(super) fn guard_name(&mut self, function: &str, value: Typed) -> SqlResult<Typed> {
        if !is_locale_dependent(function) || !value.scalar_type.is_string() {
            return Ok(value);
        }
        let reads_name = value.expression.list_columns().iter().any(|id| self.name_columns.contains(id));
        if self.is_name(&value) || reads_name { self.apply_function("require_ascii", vec![value]) } else { Ok(value) }
    }
}
