//! Adds `::real` to the literals of a stored text that took that type from a column which becomes `double precision`.
//!
//! Only binding decides the type of a literal. It is a `real` if the cast does not change the plan before the change.
//! The plans are compared once more afterwards, and the change is refused if a constant would still lose its rounding.

use std::collections::BTreeMap;
use std::ops::Range;

use tidemark_catalog::Catalog;
use tidemark_expr::{Function, RelationExpr, ScalarExpr};
use tidemark_repr::work::charge_rows;
use tidemark_repr::{Column, Datum, ScalarType, SqlError, SqlResult};

use super::inexact_constants::{count_constant_conversions, is_inexact};
use crate::optimizer::optimize;
use crate::parser::list_uncast_literals;

/// The byte offset of the end of a literal, and the cast to insert there.
type Cast = (usize, &'static str);

/// Returns whether one of the columns `old` goes from `real` to `double precision` in `new`.
pub(super) fn has_widened_real(old: &[Column], new: &[Column]) -> bool {
    old.iter().zip(new).any(|(old, new)| (old.scalar_type, new.scalar_type) == (ScalarType::Float4, ScalarType::Float8))
}

/// Returns `text` with casts, if `bind_after` would give a literal another value than `bind_before` does. Both return `None`
/// for an invalid text. Fails with 0A000, which names the `owner` of the text, if no cast keeps the value of a constant.
pub(super) fn add_real_casts(
    text: &str,
    owner: std::fmt::Arguments<'_>,
    bind_before: impl Fn(&str) -> Option<RelationExpr>,
    bind_after: impl Fn(&str) -> Option<RelationExpr>,
) -> SqlResult<Option<String>> {
    let Some(before) = bind_before(text).map(fold_constants) else { return Ok(None) };
    let rewritten = insert_equivalent_casts(text, &before, bind_before);
    let after = bind_after(&rewritten).map(fold_constants);
    if after.as_ref().is_some_and(|after| loses_rounding(&before, after)) {
        return Err(SqlError::unsupported(format_args!("changing the value of a constant in {owner}"))
            .with_detail("The constant has taken the type real from a column that becomes double precision.")
            .with_hint("First cast the constant to real to keep its value, or to double precision."));
    }
    Ok((rewritten != text && after != bind_after(text).map(fold_constants)).then_some(rewritten))
}

/// Returns `text` with each cast that leaves its folded plan equal to `expected`.
fn insert_equivalent_casts(
    text: &str,
    expected: &RelationExpr,
    bind_before: impl Fn(&str) -> Option<RelationExpr>,
) -> String {
    let candidates = Vec::from_iter(list_uncast_literals(text).into_iter().filter_map(select_cast));
    let (mut casts, mut pending) = (Vec::new(), vec![&candidates[..]]);
    // Halving takes few bindings for a long list of literals of one type.
    while let Some(group) = pending.pop().filter(|group| !group.is_empty()) {
        charge_rows(text.len());
        let candidate = insert_casts(text, &[&casts[..], group].concat());
        if bind_before(&candidate).map(fold_constants).as_ref() == Some(expected) {
            casts.extend(group);
        } else if group.len() > 1 {
            let (first, second) = group.split_at(group.len() / 2);
            pending.extend([second, first]);
        }
    }
    insert_casts(text, &casts)
}

/// Returns whether the folded plan `before` rounds a constant to `real` that `after` converts to `double precision`.
fn loses_rounding(before: &RelationExpr, after: &RelationExpr) -> bool {
    let (old, new) = (count_floats(before), count_floats(after));
    let get_growth = |bits: u64| new.get(&bits).unwrap_or(&0) - old.get(&bits).unwrap_or(&0);
    let round_to_real = |bits: u64| f64::from(f64::from_bits(bits) as f32).to_bits();
    new.keys().any(|bits| get_growth(*bits) > 0 && get_growth(round_to_real(*bits)) < 0)
        || (count_constant_conversions(after, ScalarType::Float4)
            < count_constant_conversions(before, ScalarType::Float4)
            && count_constant_conversions(after, ScalarType::Float8)
                > count_constant_conversions(before, ScalarType::Float8))
}

/// Returns how often each float, by its bits, occurs in the literals of `plan`.
fn count_floats(plan: &RelationExpr) -> BTreeMap<u64, i64> {
    let (mut datums, mut counts) = (Vec::new(), BTreeMap::new());
    plan.visit(&mut |operator| {
        operator
            .list_scalars()
            .into_iter()
            .for_each(|scalar| scalar.visit(&mut |node| datums.extend(node.as_literal())))
    });
    while let Some(datum) = datums.pop() {
        match datum {
            Datum::Float(value) => *counts.entry(value.to_bits()).or_default() += 1,
            other => datums.extend(other.as_array().into_iter().flatten()),
        }
    }
    counts
}

/// Returns the cast for a number or an array that has another value as a `real` than as a `double precision`.
fn select_cast((range, value): (Range<usize>, String)) -> Option<Cast> {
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
    visit_scalars_mut(&mut plan, push_cast_into_branches);
    let mut plan = optimize(plan, &Catalog::default());
    // A polymorphic function records whether its argument had a type before the conversion.
    visit_scalars_mut(&mut plan, |node| {
        if let ScalarExpr::Call { function: Function::Builtin(builtin), .. } = node {
            builtin.clear_argument_types();
        }
    });
    plan
}

fn visit_scalars_mut(plan: &mut RelationExpr, mut visitor: impl FnMut(&mut ScalarExpr)) {
    plan.visit_mut(&mut |operator| {
        operator.list_scalars_mut().into_iter().for_each(|scalar| scalar.visit_mut(&mut visitor))
    });
}

/// Replaces a conversion of a `CASE` or a `COALESCE` to a float with the conversions of its results.
fn push_cast_into_branches(node: &mut ScalarExpr) {
    let ScalarExpr::Call { function: function @ Function::Cast(_), arguments } = node else { return };
    if !matches!(function, Function::Cast(cast) if matches!(cast.to, ScalarType::Float4 | ScalarType::Float8)) {
        return;
    }
    let branches = match &mut arguments[0] {
        ScalarExpr::If { then, otherwise, .. } => vec![&mut **then, &mut **otherwise],
        ScalarExpr::Coalesce(operands) => Vec::from_iter(operands),
        _ => return,
    };
    for branch in branches {
        *branch = ScalarExpr::new_call(function.clone(), vec![branch.take()]);
        push_cast_into_branches(branch);
    }
    *node = arguments[0].take();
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
