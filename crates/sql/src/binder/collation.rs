//! Values of the type `name` have the collation "C", in which only ASCII characters are letters.
//!
//! A string that is computed from a `name` inherits it, also through aggregates, subqueries and plain views. The binder
//! finds a superset of those strings, so each must be ASCII, where both collations agree.

use std::collections::HashSet;

use tidemark_expr::ScalarExpr;
use tidemark_repr::{ScalarType, SqlResult};

use super::{Binder, Typed};
use crate::logical::ColumnId;
use crate::parser::collation::{is_locale_dependent, is_plain_pattern};

const LOWERCASE_LETTERS: &str = "abcdefghijklmnopqrstuvwxyz";
const UPPERCASE_LETTERS: &str = "ABCDEFGHIJKLMNOPQRSTUVWXYZ";

fn build_translate_arguments(value: Typed, from: &str, to: &str) -> Vec<Typed> {
    let build_text = |text| Typed::new(ScalarExpr::new_literal(text), ScalarType::Text);
    vec![value, build_text(from), build_text(to)]
}

/// The strings and string arrays of a statement that may have the collation of a `name`.
#[derive(Default)]
pub(super) struct DerivedNames {
    values: HashSet<ScalarExpr>,
    /// Whether the expression that is being bound has such an operand so far.
    pub has_operand: bool,
}

impl DerivedNames {
    pub fn contains_column(&self, id: ColumnId) -> bool {
        self.values.contains(&ScalarExpr::Column(id))
    }

    pub fn insert_column(&mut self, id: ColumnId) {
        self.values.insert(ScalarExpr::Column(id));
    }

    /// Records that `source` supplies values of the column `id`.
    pub fn copy_collation(&mut self, source: &Typed, id: ColumnId) {
        if self.contains_value(source) {
            self.insert_column(id);
        }
    }

    /// Records that each of `sources` supplies values of the column at its index in `ids`.
    pub fn copy_collations(&mut self, sources: &[ColumnId], ids: &[ColumnId]) {
        for (source, id) in sources.iter().zip(ids) {
            if self.contains_column(*source) {
                self.insert_column(*id);
            }
        }
    }

    pub fn contains_value(&self, value: &Typed) -> bool {
        get_base_type(value) == ScalarType::Name || self.values.contains(&value.expression)
    }
}

fn get_base_type(value: &Typed) -> ScalarType {
    value.scalar_type.get_element_type().unwrap_or(value.scalar_type)
}

impl Binder<'_> {
    /// Records the collation of `value`, which has just been bound. `has_sibling` is [`DerivedNames::has_operand`] of
    /// the enclosing expression.
    pub(super) fn record_collation(&mut self, value: &Typed, has_sibling: bool) {
        // A cast to `text` leaves the expression of a column unchanged.
        if value.scalar_type == ScalarType::Name {
            self.name_columns.extend(value.expression.as_column());
        }
        let names = &mut self.derived_names;
        let is_derived = get_base_type(value).is_string() && (names.has_operand || names.contains_value(value));
        if is_derived {
            names.values.insert(value.expression.clone());
        }
        names.has_operand = has_sibling || is_derived;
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
            ("~" | "!~" | "substring", [_, pattern]) if is_plain(pattern) => (name, arguments),
            ("substring", [_, pattern, ..]) if !pattern.scalar_type.is_integer() => {
                (name, self.guard_names("regexp_substr", arguments)?)
            }
            _ => (name, self.guard_names(name, arguments)?),
        })
    }

    fn guard_names(&mut self, function: &str, arguments: Vec<Typed>) -> SqlResult<Vec<Typed>> {
        arguments.into_iter().map(|value| self.guard_name(function, value)).collect()
    }

    /// Makes `value`, an argument of `function`, fail with 0A000 wherever the collation "C" could change the result.
    pub(super) fn guard_name(&mut self, function: &str, value: Typed) -> SqlResult<Typed> {
        if !is_locale_dependent(function) || !value.scalar_type.is_string() {
            return Ok(value);
        }
        let is_derived = self.derived_names.contains_value(&value);
        if self.is_name(&value) || is_derived { self.apply_function("require_ascii", vec![value]) } else { Ok(value) }
    }
}
