//! The text of `EXPLAIN`. Columns are positional, and `#0` is the first.

use std::fmt::Display;

use tidemark_catalog::Catalog;
use tidemark_expr::{AggregateExpr, ColumnOrder, Finishing, JoinKey, RelationExpr, ScalarExpr, WindowExpr};

use crate::executor::{Access, Program};

/// Returns one line per operator of `plan`, with the inputs indented below it.
pub fn explain_plan(plan: &RelationExpr, catalog: &Catalog) -> Vec<String> {
    let mut lines = Vec::new();
    let mut pending = vec![(0, plan)];
    while let Some((depth, operator)) = pending.pop() {
        lines.push(format!("{}{}", "  ".repeat(depth), describe_operator(operator, catalog)));
        pending.extend(operator.list_inputs().into_iter().rev().map(|input| (depth + 1, input)));
    }
    lines
}

/// Returns the line for the sort and the limit of a query, if it has any.
pub(crate) fn explain_finishing(finishing: &Finishing) -> Option<String> {
    let clauses = describe_order(&finishing.order) + &describe_limit(&finishing.limit, &finishing.offset);
    (!clauses.is_empty()).then(|| format!("Finish{clauses}"))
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

fn describe_operator(plan: &RelationExpr, catalog: &Catalog) -> String {
    match plan {
        RelationExpr::Values { rows, .. } => format!("Values rows={}", rows.len()),
        RelationExpr::Get { collection, .. } => match catalog.get_item(*collection) {
            Some(item) => format!("Get {}", item.name),
            None => format!("Get {collection}"),
        },
        RelationExpr::System { name, .. } => format!("Get {name}"),
        RelationExpr::Let { id, .. } => format!("Let l{}", id.0),
        RelationExpr::LocalGet { id, .. } => format!("Get l{}", id.0),
        RelationExpr::Map { expressions, .. } => format!("Map {}", join_items(expressions)),
        RelationExpr::Filter { predicates, .. } => format!("Filter {}", join_items(predicates)),
        RelationExpr::Project { columns, .. } => format!("Project ({})", join_items(name_columns(columns))),
        RelationExpr::FlatMap { function, arguments, .. } => format!("FlatMap {function:?}({})", join_items(arguments)),
        RelationExpr::Join { equivalences, .. } => {
            format!("Join{}", describe_clause("on", equivalences.iter().map(join_items)))
        }
        RelationExpr::BinaryJoin { kind, keys, residual, .. } => {
            format!(
                "{kind:?}Join{}{}",
                describe_clause("on", keys.iter().map(describe_key)),
                describe_clause("where", residual)
            )
        }
        RelationExpr::Reduce { group_key, aggregates, .. } => {
            let aggregates = describe_clause("aggregates", aggregates.iter().map(describe_aggregate));
            format!("Reduce{}{aggregates}", describe_clause("group", group_key))
        }
        RelationExpr::Distinct { .. } => "Distinct".to_owned(),
        RelationExpr::TopK { group_key, order, limit, offset, .. } => {
            let group = describe_clause("group", name_columns(group_key));
            format!("TopK{group}{}{}", describe_order(order), describe_limit(limit, offset))
        }
        RelationExpr::Window { partition_key, order, peer_order, functions, .. } => {
            let functions = join_items(functions.iter().map(describe_window_function));
            format!(
                "Window {functions}{}{}{}",
                describe_clause("partition", name_columns(partition_key)),
                describe_order(order),
                describe_clause("peers", name_columns(&peer_order.iter().map(|item| item.column).collect::<Vec<_>>()))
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

fn name_columns(columns: &[usize]) -> impl Iterator<Item = ScalarExpr> {
    columns.iter().copied().map(ScalarExpr::Column)
}

fn describe_key(key: &JoinKey) -> String {
    format!("{} {} right {}", key.left, if key.nulls_equal { "IS NOT DISTINCT FROM" } else { "=" }, key.right)
}

fn describe_order(order: &[ColumnOrder]) -> String {
    let describe_item = |item: &ColumnOrder| {
        let suffix = match (item.descending, item.nulls_first) {
            (false, false) => "",
            (false, true) => " NULLS FIRST",
            (true, true) => " DESC",
            (true, false) => " DESC NULLS LAST",
        };
        format!("#{}{suffix}", item.column)
    };
    describe_clause("order", order.iter().map(describe_item))
}

fn describe_limit(limit: &Option<ScalarExpr>, offset: &Option<ScalarExpr>) -> String {
    describe_clause("limit", limit) + &describe_clause("offset", offset)
}

fn describe_aggregate(aggregate: &AggregateExpr) -> String {
    let kind = format!("{:?}", aggregate.function.kind);
    let name = kind.split(|character: char| !character.is_alphabetic()).next().unwrap_or_default();
    let distinct = if aggregate.is_distinct { "DISTINCT " } else { "" };
    format!("{name}({distinct}{}){}", join_items(&aggregate.arguments), describe_clause("filter", &aggregate.filter))
}

fn describe_window_function(function: &WindowExpr) -> String {
    let name = match function {
        WindowExpr::RowNumber => "row_number",
        WindowExpr::Position => "position",
        WindowExpr::Rank => "rank",
        WindowExpr::DenseRank => "dense_rank",
        WindowExpr::Shift { is_lead: true, .. } => "lead",
        WindowExpr::Shift { is_lead: false, .. } => "lag",
        WindowExpr::FirstValue(..) => "first_value",
        WindowExpr::LastValue(..) => "last_value",
        WindowExpr::Aggregate(aggregate, _) => return describe_aggregate(aggregate),
        WindowExpr::VariableFrame { function, .. } => return describe_window_function(function),
    };
    format!("{name}({})", join_items(function.list_scalars()))
}
