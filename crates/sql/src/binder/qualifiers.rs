//! Tells the printer of a stored query which entry of `FROM` a qualifier means.
//!
//! The syntax tree has no positions. So the reference is replaced with a marker, and the text is bound up to that.

use tidemark_catalog::{Catalog, ViewEnvironment};
use tidemark_expr::quote_identifier;

use super::Binder;
use super::catalog_reader::CatalogReader;
use crate::BindContext;
use crate::ast::{Expr, ObjectName};
use crate::parser::{Reference, parse_query, rewrite_references};

/// The name of the column that replaces a qualified column or `*`.
const COLUMN_MARKER: &str = "\u{1}column";
/// The name of the column that replaces a bare name, which can be a whole-row reference.
const ROW_MARKER: &str = "\u{1}row";

/// If the reference number `reference_index` of `text` reads an input without an alias, returns the name of that input.
pub(crate) fn find_qualified_input(
    catalog: &Catalog,
    text: &str,
    environment: &ViewEnvironment,
    reference_index: usize,
) -> Option<ObjectName> {
    let mut indexes = 0..;
    let insert_marker = |reference: &Reference| {
        let (qualifier, marker) = match reference {
            _ if indexes.next() != Some(reference_index) => return None,
            Reference::Column(Some(relation), _) => (&relation.name, COLUMN_MARKER),
            Reference::Column(None, Some(name)) => (name, ROW_MARKER),
            _ => return None,
        };
        Some(format!("{}.\"{marker}\"", quote_identifier(qualifier)))
    };
    let query = parse_query(&rewrite_references(text, true, insert_marker).ok()?).ok()?;
    let context = BindContext { time_zone: environment.time_zone, ..BindContext::default() };
    let mut binder = Binder::new(CatalogReader::new(catalog, &context), &context, "");
    let name = binder.bind_nested(&context, environment, |binder| {
        binder.stored.is_existing_view = true;
        // The binding fails at the marker, because no relation has that column.
        binder.bind_typed_query(&query).ok();
        Ok(binder.stored.marked_relation.take())
    });
    name.ok()?.filter(|name| name.schema.is_some())
}

impl Binder<'_> {
    /// Records the entry `relation` if its column `name` is the marker of a qualifier.
    pub(super) fn record_column_marker(&mut self, relation: &ObjectName, name: &str) {
        if name == COLUMN_MARKER {
            self.record_marked_relation(relation);
        }
    }

    /// Records the entry of a marker among `arguments`, if that replaces a bare name which means a whole row there.
    pub(super) fn record_row_marker(&mut self, arguments: &[Expr]) {
        if let [Expr::Column { relation: Some(relation), name }] = arguments
            && name == ROW_MARKER
            && matches!(self.find_column_in_frames(&relation.name), Ok(None))
        {
            self.record_marked_relation(relation);
        }
    }

    fn record_marked_relation(&mut self, relation: &ObjectName) {
        self.stored.marked_relation = self.resolve_relation(relation).ok().map(|entry| entry.name.clone());
    }
}
