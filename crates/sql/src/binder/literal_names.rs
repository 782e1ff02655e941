//! Prints the `regclass` literals of defaults and checks with the present names of their relations.
//!
//! A table records no inputs, so only its bound expressions know which relation such a literal was.

use std::borrow::Cow;
use std::collections::{BTreeMap, BTreeSet};

use tidemark_catalog::{
    Catalog, Check, InputItem, Item, QualifiedName, StoredExpr, Table, ViewEnvironment, ViewInput, format_name,
};
use tidemark_repr::Column;
use tidemark_repr::work::charge_rows;

use super::Binder;
use super::catalog_reader::CatalogReader;
use super::literal_offsets::add_expression_offsets;
use super::stored::BindSyntax;
use crate::BindContext;
use crate::ast::ObjectName;
use crate::definition::{add_name_casts, find_literal_time_zone, list_integers, list_named_items, quote_string};
use crate::parser::{Reference, list_string_literals, parse_expression, parse_object_name, rewrite_references};
use crate::system::{find_system_relation, get_item_oid};

/// Bounds the assignments of relations to the literals of one expression that are bound.
const MAX_ASSIGNMENT_COUNT: usize = 256;

/// Returns the text of `default`, which belongs to `column`.
pub(crate) fn format_default_text<'a>(catalog: &Catalog, column: &Column, default: &'a StoredExpr) -> Cow<'a, str> {
    format_expression(catalog, default, |binder, syntax| binder.bind_default_value(syntax, column))
}

/// Returns the text of `check`, which belongs to `table`, the definition of `item`.
pub(crate) fn format_check_text<'a>(catalog: &Catalog, item: &Item, table: &Table, check: &'a Check) -> Cow<'a, str> {
    format_expression(catalog, &check.predicate, |binder, syntax| {
        binder.bind_check_predicate(syntax, ObjectName::from(&item.name), table)
    })
}

/// Returns a text that has the meaning of `stored` in every search path and time zone.
fn format_expression<'a>(catalog: &Catalog, stored: &'a StoredExpr, bind_syntax: impl BindSyntax) -> Cow<'a, str> {
    match rename_literals(catalog, stored, &bind_syntax) {
        Cow::Borrowed(_) => add_expression_offsets(catalog, stored, &bind_syntax),
        Cow::Owned(sql) => {
            add_expression_offsets(catalog, &StoredExpr { sql, ..stored.clone() }, &bind_syntax).into_owned().into()
        }
    }
}

/// The names are qualified, because a dump is loaded without a search path.
fn rename_literals<'a>(catalog: &Catalog, stored: &'a StoredExpr, bind_syntax: &impl BindSyntax) -> Cow<'a, str> {
    let mut items = list_named_items(catalog, stored);
    let Some(item) = items.first() else { return Cow::Borrowed(&stored.sql) };
    let text = add_expression_casts(catalog, stored, item, bind_syntax);
    let (names, integers) = (list_item_names(&text), list_integers(&stored.expression));
    if names.is_empty() {
        return Cow::Borrowed(&stored.sql);
    }
    items.sort_by_key(|item| integers.iter().position(|integer| *integer == get_item_oid(item).into()));
    // The assignment 0 has the relations in the order of their constants, which is nearly always that of the text.
    let format_assignment = |mut number: usize| {
        let assignment = BTreeMap::from_iter(names.iter().enumerate().map(|(index, name)| {
            let item = items[(index + number) % items.len()];
            number /= items.len();
            (name, item)
        }));
        let rewrite = |reference: &Reference| match reference {
            Reference::Literal(name) => Some(quote_string(&format_name(&assignment.get(name)?.name))),
            _ => None,
        };
        rewrite_references(&text, false, rewrite).ok()
    };
    let context = BindContext { time_zone: find_literal_time_zone(stored), ..BindContext::default() };
    // Only the constants are compared, because the operators depend on the release and on the types of the columns.
    let has_stored_constants = |sql: &String| {
        charge_rows(sql.len());
        let mut binder = Binder::new(CatalogReader::new(catalog, &context), &context, "");
        let expression = parse_expression(sql).and_then(|syntax| bind_syntax(&mut binder, &syntax));
        expression.is_ok_and(|expression| list_integers(&expression) == integers)
    };
    let assignment_count = items.len().saturating_pow(names.len() as u32).min(MAX_ASSIGNMENT_COUNT);
    let rewritten = match (names.len(), items.len()) {
        (1, 1) => format_assignment(0),
        _ => (0..assignment_count).filter_map(format_assignment).find(has_stored_constants),
    };
    rewritten.map_or(Cow::Borrowed(&stored.sql), Cow::Owned)
}

/// Returns the text of `stored` with a cast after each name. Those names can be gone, so all of them stand for `item`.
fn add_expression_casts(catalog: &Catalog, stored: &StoredExpr, item: &Item, bind_syntax: &impl BindSyntax) -> String {
    let build_input = |ObjectName { schema, name }| ViewInput {
        name: QualifiedName { schema: schema.unwrap_or_default(), item: name },
        columns: Vec::new(),
        is_read: false,
        item: Some(InputItem { id: item.id, columns: Vec::new() }),
    };
    let names = list_string_literals(&stored.sql).into_iter().filter_map(|(_, string)| parse_object_name(&string).ok());
    let environment = ViewEnvironment::new(find_literal_time_zone(stored), names.map(build_input).collect());
    let context = BindContext::default();
    let is_valid = |sql: &str| {
        let mut binder = Binder::new(CatalogReader::new(catalog, &context), &context, "");
        binder.bind_nested(&context, &environment, |binder| bind_syntax(binder, &parse_expression(sql)?)).is_ok()
    };
    add_name_casts(&stored.sql, false, |_| true, is_valid)
}

/// Returns the distinct names in the `regclass` literals of `sql` in their order, without those of system relations.
fn list_item_names(sql: &str) -> Vec<ObjectName> {
    let (mut names, mut known_names) = (Vec::new(), BTreeSet::new());
    let collect_name = |reference: &Reference| {
        if let Reference::Literal(name) = reference
            && find_system_relation(name.schema.as_deref().unwrap_or("pg_catalog"), &name.name).is_none()
            && known_names.insert(name.clone())
        {
            names.push(name.clone());
        }
        None
    };
    if sql.to_ascii_lowercase().contains("regclass") {
        rewrite_references(sql, false, collect_name).ok();
    }
    names
}
