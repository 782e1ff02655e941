//! Adds `::real` to the literals of a stored text that took that type from a column which becomes `double precision`.
//!
//! Only binding decides the type of a literal. It is a `real` if the cast does not change the plan before the change.

use std::ops::Range;

use tidemark_catalog::Catalog;
use tidemark_expr::{RelationExpr, ScalarExpr};
use tidemark_repr::work::charge_rows;
use tidemark_repr::{Column, ScalarType};

use crate::optimizer::optimize;
use crate::parser::list_uncast_literals;

/// The byte offset of the end of a literal, and the cast to insert there.
type Cast = (usize, &'static str);

/// Returns whether one of the columns `old` goes from `real` to `double precision` in `new`.
pub(super) fn has_widened_real(old: &[Column], new: &[Column]) -> bool {
    old.iter().zip(new).any(|(old, new)| (old.scalar_type, new.scalar_type) == (ScalarType::Float4, ScalarType::Float8))
}

/// Returns `text` with casts, if `bind_after` would give a literal another value than `bind_before` does. Both return `None`
/// for an invalid text.
pub(super) fn add_real_casts(
    text: &str,
    bind_before: impl Fn(&str) -> Option<RelationExpr>,
    bind_after: impl Fn(&str) -> Option<RelationExpr>,
) -> Option<String> {
    let candidates = Vec::from_iter(list_uncast_literals(text).into_iter().filter_map(select_cast));
    if candidates.is_empty() {
        return None;
    }
    let expected = bind_before(text).map(fold_constants)?;
    let (mut casts, mut pending) = (Vec::new(), vec![&candidates[..]]);
    // Halving takes few bindings for a long list of literals of one type.
    while let Some(group) = pending.pop() {
        charge_rows(text.len());
        let candidate = insert_casts(text, &[&casts[..], group].concat());
        if bind_before(&candidate).map(fold_constants).as_ref() == Some(&expected) {
            casts.extend(group);
        } else if group.len() > 1 {
            let (first, second) = group.split_at(group.len() / 2);
            pending.extend([second, first]);
        }
    }
    let rewritten = insert_casts(text, &casts);
    (bind_after(&rewritten).map(fold_constants) != bind_after(text).map(fold_constants)).then_some(rewritten)
}

/// Returns the cast for a number or an array that has another value as a `real` than as a `double precision`.
fn select_cast((range, value): (Range<usize>, String)) -> Option<Cast> {
    let is_inexact = |number: &str| {
        let number = number.trim_matches([' ', '"']);
        matches!((number.parse::<f32>(), number.parse::<f64>()), (Ok(narrow), Ok(wide)) if f64::from(narrow).total_cmp(&wide).is_ne())
    };
    match value.trim().strip_prefix('{') {
        Some(elements) => elements.split([',', '}']).any(is_inexact).then_some((range.end, "::real[] ")),
        None => is_inexact(&value).then_some((range.end, "::real ")),
    }
}

/// `casts` are in the order of the text.
fn insert_casts(text: &str, casts: &[Cast]) -> String {
    let (mut rewritten, mut start) = (String::new(), 0);
    for &(end, cast) in casts {
        let precedes_word = text[end..].starts_with(|character: char| character.is_alphanumeric());
        rewritten.extend([&text[start..end], if precedes_word { cast } else { cast.trim_end() }]);
        start = end;
    }
    rewritten + &text[start..]
}

/// Returns a form of `plan` that does not show where its constants are converted, which `UNION` does above their select list.
fn fold_constants(mut plan: RelationExpr) -> RelationExpr {
    inline_constants(&mut plan);
    optimize(plan, &Catalog::default())
}

fn inline_constants(plan: &mut RelationExpr) {
    plan.list_inputs_mut().into_iter().for_each(inline_constants);
    let RelationExpr::Map { input, expressions } = plan else { return };
    for expression in std::mem::take(expressions) {
        if let RelationExpr::Values { rows, arity } = &mut **input
            && expressions.is_empty()
            && rows.iter().flatten().all(|value| value.as_literal().is_some())
        {
            rows.iter_mut().for_each(|row| row.push(substitute_literals(&expression, |index| row.get(index))));
            *arity += 1;
            continue;
        }
        let find_value = |index: usize| match index.checked_sub(input.get_arity()) {
            Some(earlier_index) => expressions.get(earlier_index),
            None => find_definition(input, index),
        };
        let expression = substitute_literals(&expression, find_value);
        expressions.push(expression);
    }
    if expressions.is_empty() {
        *plan = input.take();
    }
}

/// Returns the expression that computes the column `index` of `plan`, if one does for all rows.
fn find_definition(plan: &RelationExpr, index: usize) -> Option<&ScalarExpr> {
    match plan {
        RelationExpr::Map { input, expressions } => match index.checked_sub(input.get_arity()) {
            Some(own_index) => expressions.get(own_index),
            None => find_definition(input, index),
        },
        RelationExpr::Project { input, columns } => find_definition(input, columns[index]),
        RelationExpr::Filter { input, .. } => find_definition(input, index),
        RelationExpr::Values { rows, .. } if rows.len() == 1 => rows[0].get(index),
        _ => None,
    }
}

/// Returns `expression` folded, with the columns replaced for which `find_value` has a literal.
fn substitute_literals<'a>(
    expression: &ScalarExpr,
    find_value: impl Fn(usize) -> Option<&'a ScalarExpr>,
) -> ScalarExpr {
    let mut result = expression.clone();
    result.replace_columns(|index| {
        find_value(index).filter(|value| value.as_literal().is_some()).cloned().unwrap_or(ScalarExpr::Column(index))
    });
    result.fold();
    result
}
