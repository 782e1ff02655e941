//! Proves that a column of a plan has only integers, also if its type is `numeric`. An array is integral if its elements are.

use std::collections::BTreeMap;

use tidemark_catalog::Catalog;
use tidemark_expr::{
    AggregateExpr, AggregateKind, Function, LocalId, OrderStatistic, RelationExpr, ScalarExpr, WindowExpr,
};
use tidemark_repr::{Datum, ScalarType};

/// The functions whose result is an integer if all their arguments are.
const INTEGRAL_FUNCTIONS: [&str; 16] =
    ["+", "-", "*", "%", "@", "abs", "mod", "div", "gcd", "lcm", "sign", "round", "trunc", "ceil", "ceiling", "floor"];

/// The functions that select elements of their first argument, if that is an array.
const SELECTING_FUNCTIONS: [&str; 2] = ["[]", "array_slice"];

/// Returns the type of the elements of `scalar_type`, or `scalar_type` itself if it is no array.
pub(super) fn get_base_type(scalar_type: ScalarType) -> ScalarType {
    scalar_type.get_element_type().unwrap_or(scalar_type)
}

/// Returns true only if every value in the column `index` of `plan` is an integer or NULL.
pub(super) fn is_integral_column(catalog: &Catalog, plan: &RelationExpr, index: usize) -> bool {
    analyze_relation(catalog, plan, &mut BTreeMap::new()).get(index) == Some(&true)
}

/// Returns for each column of `plan` whether it is integral. `locals` has that result for the bindings so far.
fn analyze_relation(catalog: &Catalog, plan: &RelationExpr, locals: &mut BTreeMap<LocalId, Vec<bool>>) -> Vec<bool> {
    if let RelationExpr::Let { id, value, body } = plan {
        let columns = analyze_relation(catalog, value, locals);
        locals.insert(*id, columns);
        return analyze_relation(catalog, body, locals);
    }
    let inputs = Vec::from_iter(plan.list_inputs().into_iter().map(|input| analyze_relation(catalog, input, locals)));
    let mut columns = inputs.concat();
    match plan {
        RelationExpr::Get { collection, .. } => {
            let stored = catalog.get_item(*collection).into_iter().flat_map(|item| item.get_columns());
            columns.extend(stored.map(|column| get_base_type(column.scalar_type).is_integer()));
        }
        RelationExpr::LocalGet { id, .. } => columns.extend(locals.get(id).into_iter().flatten()),
        RelationExpr::Values { rows, arity } => {
            columns.extend((0..*arity).map(|index| rows.iter().all(|row| is_integral(&row[index], &[]))));
        }
        RelationExpr::Map { expressions, .. } => {
            expressions.iter().for_each(|expression| columns.push(is_integral(expression, &columns)));
        }
        RelationExpr::Project { columns: indexes, .. } => return indexes.iter().map(|index| columns[*index]).collect(),
        RelationExpr::FlatMap { function, arguments, with_ordinality, .. } => {
            let is_series = arguments.iter().all(|argument| is_integral(argument, &columns));
            columns.extend(std::iter::repeat_n(is_series, function.get_arity()).chain(with_ordinality.then_some(true)));
        }
        RelationExpr::Reduce { group_key, aggregates, .. } => {
            let keys = group_key.iter().map(|key| is_integral(key, &columns));
            return keys.chain(aggregates.iter().map(|aggregate| is_integral_aggregate(aggregate, &columns))).collect();
        }
        RelationExpr::Window { functions, .. } => {
            columns.extend(functions.iter().map(|function| is_integral_window(function, &inputs[0])));
        }
        RelationExpr::Union { .. } => {
            return (0..plan.get_arity()).map(|index| inputs.iter().all(|input| input[index])).collect();
        }
        RelationExpr::System { .. } | RelationExpr::Recursive { .. } => columns.clear(),
        RelationExpr::Let { .. }
        | RelationExpr::Filter { .. }
        | RelationExpr::Join { .. }
        | RelationExpr::BinaryJoin { .. }
        | RelationExpr::Distinct { .. }
        | RelationExpr::TopK { .. }
        | RelationExpr::Negate { .. }
        | RelationExpr::Threshold { .. }
        | RelationExpr::Barrier { .. } => {}
    }
    columns.resize(plan.get_arity(), false);
    columns
}

fn is_integral(expression: &ScalarExpr, columns: &[bool]) -> bool {
    let are_integral = |operands: &[ScalarExpr]| operands.iter().all(|operand| is_integral(operand, columns));
    match expression {
        ScalarExpr::Column(index) => columns.get(*index) == Some(&true),
        ScalarExpr::Error(_) => true,
        ScalarExpr::Literal(row) => match row.get_datum(0) {
            Datum::Numeric(value) => {
                value.to_string().trim_start_matches('-').bytes().all(|byte| byte.is_ascii_digit())
            }
            datum => matches!(datum, Datum::Null | Datum::Int(_)),
        },
        ScalarExpr::If { then, otherwise, .. } => is_integral(then, columns) && is_integral(otherwise, columns),
        ScalarExpr::Coalesce(operands) => are_integral(operands),
        ScalarExpr::Call { function, arguments } => match function {
            Function::Cast(cast) => {
                let [from, to] = [cast.from, cast.to].map(get_base_type);
                to.is_integer()
                    || matches!(to, ScalarType::Numeric(_)) && (from.is_integer() || are_integral(arguments))
            }
            Function::Builtin(builtin) => {
                ["-> int2", "-> int4", "-> int8"].iter().any(|result| builtin.get_declaration().ends_with(result))
                    || INTEGRAL_FUNCTIONS.contains(&builtin.get_name()) && are_integral(arguments)
                    || SELECTING_FUNCTIONS.contains(&builtin.get_name()) && are_integral(&arguments[..1])
            }
            Function::NullIf | Function::Greatest | Function::Least | Function::MakeArray => are_integral(arguments),
            _ => false,
        },
        _ => false,
    }
}

fn is_integral_aggregate(aggregate: &AggregateExpr, columns: &[bool]) -> bool {
    match aggregate.function.kind {
        AggregateKind::Count | AggregateKind::BitAnd | AggregateKind::BitOr => true,
        AggregateKind::Sum(_)
        | AggregateKind::Min
        | AggregateKind::Max
        | AggregateKind::ArrayAgg
        | AggregateKind::OrderedSet { statistic: OrderStatistic::DiscretePercentile | OrderStatistic::Mode, .. } => {
            is_integral(&aggregate.arguments[0], columns)
        }
        _ => false,
    }
}

fn is_integral_window(function: &WindowExpr, columns: &[bool]) -> bool {
    match function {
        WindowExpr::RowNumber | WindowExpr::Rank | WindowExpr::DenseRank | WindowExpr::Position => true,
        WindowExpr::Shift { value, default, .. } => is_integral(value, columns) && is_integral(default, columns),
        WindowExpr::FirstValue(value, _) | WindowExpr::LastValue(value, _) => is_integral(value, columns),
        WindowExpr::Aggregate(aggregate, _) => is_integral_aggregate(aggregate, columns),
        WindowExpr::VariableFrame { function, .. } => is_integral_window(function, columns),
    }
}
