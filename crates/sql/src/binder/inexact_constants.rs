//! Follows the `numeric` constants that `real` rounds through a plan, to the conversions that folding does not reach.

use std::collections::BTreeMap;

use tidemark_expr::{Function, LocalId, RelationExpr, ScalarExpr};
use tidemark_repr::{Datum, ScalarType};

use super::integral::get_base_type;

/// Returns whether `number` has another value as a `real` than as a `double precision`.
pub(super) fn is_inexact(number: &str) -> bool {
    let number = number.trim_matches([' ', '"']);
    matches!((number.parse::<f32>(), number.parse::<f64>()), (Ok(narrow), Ok(wide)) if f64::from(narrow).total_cmp(&wide).is_ne())
}

/// Counts the conversions to `target` in `plan` whose operand can be an inexact constant, as in a union of literals.
pub(super) fn count_constant_conversions(plan: &RelationExpr, target: ScalarType) -> usize {
    let mut analysis = Analysis { target, locals: BTreeMap::new(), conversion_count: 0 };
    analysis.analyze_relation(plan);
    analysis.conversion_count
}

struct Analysis {
    target: ScalarType,
    /// The result of [`Self::analyze_relation`] for the bindings so far.
    locals: BTreeMap<LocalId, Vec<bool>>,
    conversion_count: usize,
}

impl Analysis {
    /// Returns for each column of `plan` whether it can be an inexact constant.
    fn analyze_relation(&mut self, plan: &RelationExpr) -> Vec<bool> {
        let mut inputs = Vec::new();
        for input in plan.list_inputs() {
            inputs.push(self.analyze_relation(input));
            if let (RelationExpr::Let { id, .. } | RelationExpr::Recursive { id, .. }, [first]) = (plan, &inputs[..]) {
                self.locals.insert(*id, first.clone());
            }
        }
        let mut columns = inputs.concat();
        let has_constant =
            |scalars: &[&ScalarExpr], columns: &[bool]| scalars.iter().any(|scalar| may_be_constant(scalar, columns));
        // The operator's own scalars read `columns`, also if it has another `result`.
        let mut result = None;
        match plan {
            RelationExpr::LocalGet { id, .. } => columns.extend(self.locals.get(id).into_iter().flatten()),
            RelationExpr::Let { .. } => result = inputs.pop(),
            RelationExpr::Values { rows, arity } => {
                columns.extend((0..*arity).map(|index| rows.iter().any(|row| may_be_constant(&row[index], &[]))));
            }
            RelationExpr::Map { expressions, .. } => {
                expressions.iter().for_each(|expression| columns.push(may_be_constant(expression, &columns)));
            }
            RelationExpr::FlatMap { function, .. } => {
                columns.extend(std::iter::repeat_n(has_constant(&plan.list_scalars(), &columns), function.get_arity()));
            }
            RelationExpr::Window { functions, .. } => {
                columns.extend(functions.iter().map(|function| has_constant(&function.list_scalars(), &inputs[0])));
            }
            RelationExpr::Project { columns: indexes, .. } => {
                result = Some(indexes.iter().map(|index| columns[*index]).collect());
            }
            RelationExpr::Reduce { group_key, aggregates, .. } => {
                let operands = group_key.iter().map(Some).chain(aggregates.iter().map(|call| call.arguments.first()));
                result = Some(operands.map(|operand| has_constant(operand.as_slice(), &columns)).collect());
            }
            RelationExpr::Union { .. } | RelationExpr::Recursive { .. } => {
                let is_in_input = |index| inputs.iter().any(|input| input.get(index) == Some(&true));
                result = Some((0..plan.get_arity()).map(is_in_input).collect());
            }
            _ => {}
        }
        plan.list_scalars()
            .into_iter()
            .for_each(|scalar| scalar.visit(&mut |node| self.count_conversion(node, &columns)));
        let mut result = result.unwrap_or(columns);
        result.resize(plan.get_arity(), false);
        result
    }

    fn count_conversion(&mut self, node: &ScalarExpr, columns: &[bool]) {
        if let ScalarExpr::Call { function: Function::Cast(cast), arguments } = node
            && matches!(get_base_type(cast.from), ScalarType::Numeric(_))
            && get_base_type(cast.to) == self.target
        {
            self.conversion_count += usize::from(may_be_constant(&arguments[0], columns));
        }
    }
}

/// Returns whether `expression` can be an inexact constant, or be computed from such constants and literals alone.
fn may_be_constant(expression: &ScalarExpr, columns: &[bool]) -> bool {
    let is_constant = |operand: &ScalarExpr| may_be_constant(operand, columns);
    match expression {
        ScalarExpr::Column(index) => columns.get(*index) == Some(&true),
        ScalarExpr::Literal(row) => {
            let mut values = row.get_datum(0).as_array().into_iter().flatten().chain([row.get_datum(0)]);
            values.any(|value| matches!(value, Datum::Numeric(number) if is_inexact(&number.to_string())))
        }
        ScalarExpr::If { then, otherwise, .. } => is_constant(then) || is_constant(otherwise),
        ScalarExpr::Coalesce(operands)
        | ScalarExpr::Call {
            function: Function::Greatest | Function::Least | Function::MakeArray,
            arguments: operands,
        } => operands.iter().any(is_constant),
        ScalarExpr::Call { function: Function::Builtin(builtin), arguments } if builtin.get_name() == "[]" => {
            is_constant(&arguments[0])
        }
        ScalarExpr::Call { arguments, .. } => {
            let mut computed = arguments.iter().filter(|argument| argument.as_literal().is_none()).peekable();
            computed.peek().is_some() && computed.all(is_constant)
        }
        _ => false,
    }
}
