//! Finds the strings of a stored text that name a relation or a schema without a cast after them.
//!
//! The printers rewrite only names that such a cast follows. Only binding decides the type of a string: it is a name if an
//! unknown name in its place fails, and that of a system object does not.

use std::ops::Range;

use tidemark_catalog::{Catalog, Item, StoredExpr, ViewEnvironment};
use tidemark_expr::ScalarExpr;
use tidemark_repr::work::charge_rows;

use super::find_input;
use crate::ast::ObjectName;
use crate::binder::analyze_stored_query;
use crate::parser::{Reference, list_string_literals, parse_object_name, rewrite_references};
use crate::system::{FIRST_ITEM_OID, get_item_oid};

const UNKNOWN_NAME: &str = "tidemark_unknown_name";
/// Each cast, with a name that only its type accepts.
const CASTS: [(&str, &str); 2] = [("::regclass ", "pg_catalog.pg_class"), ("::regnamespace ", "pg_catalog")];
/// Bounds the strings of one text that are tried, because each takes up to three bindings.
const MAX_CANDIDATE_COUNT: usize = 256;

/// Returns the query `text` with a cast after each string that names an input or a schema of `environment`.
pub(super) fn add_query_casts(catalog: &Catalog, text: &str, environment: &ViewEnvironment) -> String {
    // A dump prints each view once per view, and binding is slow. The type must come from a keyword, a function or a column.
    let lowercase = text.to_ascii_lowercase();
    let mut columns = environment
        .inputs
        .iter()
        .filter_map(|input| catalog.find_input_item(input))
        .flat_map(|item| item.get_columns());
    if !["regclass", "regnamespace", "pg_", "has_", "_description"].iter().any(|word| lowercase.contains(word))
        && !columns.any(|column| column.scalar_type.is_object_name())
    {
        return text.to_owned();
    }
    let is_candidate = |name: &ObjectName| {
        find_input(&environment.inputs, name).is_some_and(|input| catalog.find_input_item(input).is_some())
            || environment.schema_oids.contains_key(&name.name)
    };
    add_name_casts(text, true, is_candidate, |sql| analyze_stored_query(catalog, sql, environment).is_some())
}

/// Returns `text` with a cast after each string that is a name, and for which `is_candidate` holds. `is_valid` binds a text.
pub(crate) fn add_name_casts(
    text: &str,
    is_query: bool,
    is_candidate: impl Fn(&ObjectName) -> bool,
    is_valid: impl Fn(&str) -> bool,
) -> String {
    let replace_string =
        |range: &Range<usize>, name| format!("{} '{name}' {}", &text[..range.start], &text[range.end..]);
    // A further cast of `regclass 'name'` does not decide the type of its string.
    let has_open_type = |range: &Range<usize>| {
        let mut words = text[..range.start].trim_end().rsplit(|character: char| !character.is_alphanumeric());
        !text[range.end..].trim_start().starts_with("::")
            || words.next().is_some_and(|word| ["regclass", "regnamespace"].contains(&&*word.to_ascii_lowercase()))
    };
    let mut literals = list_string_literals(text);
    literals.retain(|(range, _)| has_open_type(range));
    literals.retain(|(_, string)| parse_object_name(string).is_ok_and(|name| is_candidate(&name)));
    let mut rewritten = text.to_owned();
    for (range, _) in literals.into_iter().take(MAX_CANDIDATE_COUNT).rev() {
        charge_rows(text.len());
        let marked = replace_string(&range, UNKNOWN_NAME);
        if has_cast_of_unknown_name(&marked, is_query) || is_valid(&marked) {
            continue;
        }
        if let Some((cast, _)) = CASTS.into_iter().find(|(_, name)| is_valid(&replace_string(&range, name))) {
            let precedes_word =
                text[range.end..].starts_with(|character: char| character.is_alphanumeric() || character == '_');
            rewritten.insert_str(range.end, if precedes_word { cast } else { cast.trim_end() });
        }
    }
    if rewritten == text || is_valid(&rewritten) { rewritten } else { text.to_owned() }
}

/// Returns whether [`UNKNOWN_NAME`] has a cast in `text`, as in `CAST(name AS regclass)`.
fn has_cast_of_unknown_name(text: &str, is_query: bool) -> bool {
    let mut has_cast = false;
    let find_name = |reference: &Reference| {
        has_cast |= matches!(reference, Reference::Literal(ObjectName { name, .. }) | Reference::Schema(name) if name == UNKNOWN_NAME);
        None
    };
    rewrite_references(text, is_query, find_name).is_ok() && has_cast
}

/// Lists the relations that a string of the default or check `stored` can name, because their identifiers are among its constants.
pub(crate) fn list_named_items<'a>(catalog: &'a Catalog, stored: &StoredExpr) -> Vec<&'a Item> {
    let mut oids = list_integers(&stored.expression);
    oids.retain(|integer| *integer >= FIRST_ITEM_OID.into());
    if oids.is_empty() || list_string_literals(&stored.sql).is_empty() {
        return Vec::new();
    }
    catalog.list_items().map(AsRef::as_ref).filter(|item| oids.contains(&get_item_oid(item).into())).collect()
}

/// Lists the integer constants of `expression` in their order, also those inside arrays.
pub(crate) fn list_integers(expression: &ScalarExpr) -> Vec<i64> {
    let mut integers = Vec::new();
    expression.visit(&mut |node| {
        let Some(datum) = node.as_literal() else { return };
        integers.extend(datum.as_array().into_iter().flatten().chain([datum]).filter_map(|datum| datum.as_int()));
    });
    integers
}
