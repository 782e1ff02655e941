//! The range of an index that `LIKE` or `starts_with` selects. Text sorts by bytes, so strings with one prefix are adjacent.

use std::ops::Bound;

use tidemark_catalog::Item;
use tidemark_expr::{Function, ScalarExpr};
use tidemark_repr::{Arena, Datum, ScalarType, SqlResult};

/// A constant whose first characters every selected string has.
#[derive(Clone, Debug)]
pub(super) struct TextPrefix {
    value: ScalarExpr,
    is_like_pattern: bool,
}

impl TextPrefix {
    /// Splits `predicate` into a column of `item` below `input_arity` and its prefix.
    pub(super) fn from_predicate(predicate: &ScalarExpr, item: &Item, input_arity: usize) -> Option<(usize, Self)> {
        let ScalarExpr::Call { function: Function::Builtin(builtin), arguments } = predicate else { return None };
        let (name @ ("~~" | "starts_with" | "^@"), [ScalarExpr::Column(column), value]) =
            (builtin.get_name(), &arguments[..])
        else {
            return None;
        };
        // A pattern sees the padding of `char(n)`, which is not stored.
        let column_type = item.get_columns()[..input_arity].get(*column)?.scalar_type;
        let is_text = matches!(column_type, ScalarType::Text | ScalarType::Varchar(_) | ScalarType::Name);
        let is_constant = value.list_columns().is_empty() && !value.is_volatile();
        let prefix = Self { value: value.clone(), is_like_pattern: name == "~~" };
        let is_empty = value.as_literal().is_some_and(|literal| prefix.extract_prefix(literal).is_empty());
        (is_text && is_constant && !is_empty).then_some((*column, prefix))
    }

    pub(super) fn is_literal(&self) -> bool {
        self.value.as_literal().is_some()
    }

    fn extract_prefix<'a>(&self, value: Datum<'a>) -> &'a str {
        let text = value.as_text().unwrap_or_default();
        &text[..text.find(['%', '_', '\\']).filter(|_| self.is_like_pattern).unwrap_or(text.len())]
    }

    /// Returns the lower and the upper bound of one execution, or `None` if the prefix is empty.
    pub(super) fn compute_bounds(
        &self,
        parameters: &[Datum<'_>],
        arena: &Arena,
    ) -> SqlResult<Option<[Bound<ScalarExpr>; 2]>> {
        let prefix = self.extract_prefix(self.value.evaluate_with_parameters(&[], parameters, arena)?);
        let successor = prefix.char_indices().rev().find_map(|(offset, character)| {
            let next_character = (character..=char::MAX).nth(1)?;
            Some(format!("{}{next_character}", &prefix[..offset]))
        });
        let upper =
            successor.map_or(Bound::Unbounded, |text| Bound::Excluded(ScalarExpr::new_literal(Datum::Text(&text))));
        Ok((!prefix.is_empty()).then(|| [Bound::Included(ScalarExpr::new_literal(Datum::Text(prefix))), upper]))
    }
}
