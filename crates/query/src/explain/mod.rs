//! The text of `EXPLAIN`.

mod column_names;

use std::fmt::Display;

use tidemark_catalog::Catalog;
use tidemark_expr::{AggregateExpr, ColumnOrder, Finishing, JoinKey, RelationExpr, ScalarExpr, WindowExpr};

use self::column_names::ColumnNamer;
use crate::executor::{Access, Program};

/// Returns one line per operator of `plan`, with the inputs indented below it.
pub fn explain_plan(plan: &RelationExpr, catalog: &Catalog) -> Vec<String> {
    explain_query(plan, &Finishing::default(), catalog)
}

/// Like [`explain_plan`], after a line for the sort and the limit if there are any.
pub(crate) fn explain_query(plan: &RelationExpr, finishing: &Finishing, catalog: &Catalog) -> Vec<String> {
    let mut lines = Vec::new();
    let names = append_lines(plan, 0, catalog, &mut ColumnNamer::new(catalog), &mut lines);
    let clauses = describe_order(&finishing.order, &names) + &describe_limit(&finishing.limit, &finishing.offset);
    (!clauses.is_empty()).then(|| format!("Finish{clauses}")).into_iter().chain(lines).collect()
}

/// Appends the lines of `plan`, and returns the names of its columns.
fn append_lines(
    plan: &RelationExpr,
    depth: usize,
    catalog: &Catalog,
    namer: &mut ColumnNamer,
    lines: &mut Vec<String>,
) -> Vec<String> {
    let (line_index, mut inputs) = (lines.len(), Vec::new());
    lines.push("  ".repeat(depth));
    let mut shadowed = None;
    for (index, input) in plan.list_inputs().into_iter().enumerate() {
        inputs.extend(append_lines(input, depth + 1, catalog, namer, lines));
        if let (0, RelationExpr::Let { id, .. } | RelationExpr::Recursive { id, .. }) = (index, plan) {
            shadowed = namer.bindings.insert(*id, std::mem::take(&mut inputs)).map(|names| (*id, names));
        }
    }
    namer.bindings.extend(shadowed);
    let outputs = namer.name_outputs(plan, &inputs);
    lines[line_index] += &describe_operator(plan, &inputs, &outputs, catalog);
    outputs
}

/// Returns one line per fetch: its round trip, its access path and what the worker evaluates.
pub(crate) fn explain_fetches(program: &Program) -> impl Iterator<Item = String> {
    program.list_fetches().map(|(round, fetch)| {
        let name_columns =
            |columns: &[usize]| join_items(columns.iter().map(|column| &fetch.item.get_columns()[*column].name));
        let access = match &fetch.access {
            Access::Scan => "scan".to_owned(),
            Access::Keys(lookup) if lookup.is_indexed => format!("lookup by ({})", name_columns(&lookup.columns)),
            Access::Keys(lookup) => format!("scan for keys of ({})", name_columns(&lookup.columns)),
            Access::Range(lookup) => format!("range of ({})", name_columns(&lookup.columns)),
        };
        let pushed = describe_clause("with", fetch.list_pushed_operators());
        format!("Round {}: {} {access}{pushed}", round + 1, fetch.item.name)
    })
}

/// Describes the root of `plan`, whose inputs have the columns `names` and which has the columns `outputs`.
fn describe_operator(plan: &RelationExpr, names: &[String], outputs: &[String], catalog: &Catalog) -> String {
    match plan {
        RelationExpr::Values { rows, .. } => format!("Values rows={}", rows.len()),
        RelationExpr::Get { collection, .. } => match catalog.get_item(*collection) {
            Some(item) => format!("Get {}", item.name),
            None => format!("Get {collection}"),
        },
        RelationExpr::System { name, .. } => format!("Get {name}"),
        RelationExpr::Let { id, .. } => format!("Let l{}", id.0),
        RelationExpr::LocalGet { id, .. } => format!("Get l{}", id.0),
        RelationExpr::Map { expressions, .. } => {
            format!("Map {}", join_items(add_aliases(name_scalars(expressions, outputs), outputs)))
        }
        RelationExpr::Filter { predicates, .. } => format!("Filter {}", join_items(name_scalars(predicates, names))),
        RelationExpr::Project { columns, .. } => format!("Project ({})", join_items(name_columns(columns, names))),
        RelationExpr::FlatMap { input, function, arguments, .. } => {
            let (arguments, results) =
                (join_items(name_scalars(arguments, names)), join_items(&outputs[input.get_arity()..]));
            format!("FlatMap {function:?}({arguments}) AS ({results})")
        }
        RelationExpr::Join { equivalences, .. } => {
            format!("Join{}", describe_clause("on", equivalences.iter().map(|class| describe_class(class, names))))
        }
        RelationExpr::BinaryJoin { kind, left, keys, residual, .. } => {
            let keys = keys.iter().map(|key| describe_key(key, names.split_at(left.get_arity())));
            format!(
                "{kind:?}Join{}{}",
                describe_clause("on", keys),
                describe_clause("where", name_scalars(residual, names))
            )
        }
        RelationExpr::Reduce { group_key, aggregates, .. } => {
            let aggregates = aggregates.iter().map(|aggregate| describe_aggregate(aggregate, names));
            let aggregates = describe_clause("aggregates", add_aliases(aggregates, outputs));
            format!("Reduce{}{aggregates}", describe_clause("group", name_scalars(group_key, names)))
        }
        RelationExpr::Distinct { .. } => "Distinct".to_owned(),
        RelationExpr::TopK { group_key, order, limit, offset, .. } => {
            let group = describe_clause("group", name_columns(group_key, names));
            format!("TopK{group}{}{}", describe_order(order, names), describe_limit(limit, offset))
        }
        RelationExpr::Window { partition_key, order, peer_order, functions, .. } => {
            let functions = functions.iter().map(|function| describe_window_function(function, names));
            let functions = join_items(add_aliases(functions, outputs));
            format!(
                "Window {functions}{}{}{}",
                describe_clause("partition", name_columns(partition_key, names)),
                describe_order(order, names),
                describe_clause("peers", peer_order.iter().map(|item| &names[item.column]))
            )
        }
        RelationExpr::Union { .. } => "Union".to_owned(),
        RelationExpr::Barrier { .. } => "Barrier".to_owned(),
        RelationExpr::Negate { .. } => "Negate".to_owned(),
        RelationExpr::Threshold { .. } => "Threshold".to_owned(),
        RelationExpr::Recursive { id, .. } => format!("Recursive l{}", id.0),
    }
}

fn join_items(items: impl IntoIterator<Item = impl Display>) -> String {
    items.into_iter().map(|item| item.to_string()).collect::<Vec<_>>().join(", ")
}

/// Returns ` name (items)`, or nothing if there are no items.
fn describe_clause(name: &str, items: impl IntoIterator<Item = impl Display>) -> String {
    let items = join_items(items);
    if items.is_empty() { items } else { format!(" {name} ({items})") }
}

fn name_columns<'a>(columns: &[usize], names: &'a [String]) -> impl Iterator<Item = &'a String> {
    columns.iter().map(|column| &names[*column])
}

fn name_scalars<'a>(scalars: &'a [ScalarExpr], names: &'a [String]) -> impl ExactSizeIterator<Item = String> {
    scalars.iter().map(|scalar| scalar.with_names(names).to_string())
}

/// Appends its name to each of `items`, which are the last of the columns `outputs`.
fn add_aliases(items: impl ExactSizeIterator<Item = String>, outputs: &[String]) -> impl Iterator<Item = String> {
    outputs[outputs.len() - items.len()..].iter().zip(items).map(|(name, item)| format!("{item} AS {name}"))
}

fn describe_class(members: &[ScalarExpr], names: &[String]) -> String {
    Vec::from_iter(name_scalars(members, names)).join(" = ")
}

fn describe_key(key: &JoinKey, (left_names, right_names): (&[String], &[String])) -> String {
    let operator = if key.nulls_equal { "IS NOT DISTINCT FROM" } else { "=" };
    format!("{} {operator} {}", key.left.with_names(left_names), key.right.with_names(right_names))
}

fn describe_order(order: &[ColumnOrder], names: &[String]) -> String {
    let describe_item = |item: &ColumnOrder| {
        let suffix = match (item.descending, item.nulls_first) {
            (false, false) => "",
            (false, true) => " NULLS FIRST",
            (true, true) => " DESC",
            (true, false) => " DESC NULLS LAST",
        };
        format!("{}{suffix}", names[item.column])
    };
    describe_clause("order", order.iter().map(describe_item))
}

fn describe_limit(limit: &Option<ScalarExpr>, offset: &Option<ScalarExpr>) -> String {
    describe_clause("limit", limit) + &describe_clause("offset", offset)
}

fn describe_aggregate(aggregate: &AggregateExpr, names: &[String]) -> String {
    let kind = format!("{:?}", aggregate.function.kind);
    let name = kind.split(|character: char| !character.is_alphabetic()).next().unwrap_or_default();
    let distinct = if aggregate.is_distinct { "DISTINCT " } else { "" };
    let filter = describe_clause("filter", name_scalars(aggregate.filter.as_slice(), names));
    format!("{name}({distinct}{}){filter}", join_items(name_scalars(&aggregate.arguments, names)))
}

fn describe_window_function(function: &WindowExpr, names: &[String]) -> String {
    let name = match function {
        WindowExpr::RowNumber => "row_number",
        WindowExpr::Position => "position",
        WindowExpr::Rank => "rank",
        WindowExpr::DenseRank => "dense_rank",
        WindowExpr::Shift { is_lead: true, .. } => "lead",
        WindowExpr::Shift { is_lead: false, .. } => "lag",
        WindowExpr::FirstValue(..) => "first_value",
        WindowExpr::LastValue(..) => "last_value",
        WindowExpr::Aggregate(aggregate, _) => return describe_aggregate(aggregate, names),
        WindowExpr::NthValue { .. } => "nth_value",
        WindowExpr::VariableFrame { function, .. } | WindowExpr::RangeFrame { function, .. } => {
            return describe_window_function(function, names);
        }
    };
    format!("{name}({})", join_items(function.list_scalars().into_iter().map(|scalar| scalar.with_names(names))))
}
