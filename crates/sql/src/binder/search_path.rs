//! The search paths with which an earlier release can have created a materialized view that calls `current_schema()`.
//!
//! It stored no path, only the constants that it folded the calls to.

use std::borrow::Cow;
use std::collections::BTreeSet;

use tidemark_catalog::{Catalog, CatalogOp, GrantTarget, Item, MaterializedView, Privilege, SYSTEM_SCHEMAS};
use tidemark_expr::{Function, RelationExpr, ScalarExpr};
use tidemark_repr::Datum;

use crate::definition::PlanFeatures;
use crate::parser::ReferencedNames;

/// Lists the candidates for the path of `item`, whose definition is `view`. The first is its own schema.
pub(super) fn list_candidate_paths(catalog: &Catalog, item: &Item, view: &MaterializedView) -> Vec<Vec<String>> {
    let (mut paths, strings) = (BTreeSet::new(), ReferencedNames::scan(&view.query_sql).strings);
    // A constant that the text lacks can name a schema that has been dropped since.
    for literal in PlanFeatures::new(&view.plan).list_literals() {
        match literal.get_datum(0) {
            Datum::Text(name) if !strings.contains(name) => {
                // It can also be a whole path as text.
                let names = name.trim_matches(['{', '}']).split(',').map(str::to_owned).collect();
                paths.extend([vec![name.to_owned()], names]);
            }
            Datum::Array(elements) => paths.extend(convert_to_path(elements.iter().map(Some))),
            _ => {}
        }
    }
    paths.extend(list_array_paths(&view.plan));
    let schemas = catalog.list_schemas().map(|(name, _)| name).chain(SYSTEM_SCHEMAS);
    let schemas = std::iter::once(item.name.schema.as_str()).chain(schemas);
    let paths = schemas.map(|name| vec![name.to_owned()]).chain(paths).chain([Vec::new()]);
    // If the stored plan determines only the start of a path that matters as a whole, a longer one gives another plan.
    paths.flat_map(|path| [path.clone(), [path, vec!["tidemark".to_owned()]].concat()]).collect()
}

/// Lists the arrays of strings that `plan` builds, as the result of `current_schemas` is.
fn list_array_paths(plan: &RelationExpr) -> BTreeSet<Vec<String>> {
    let mut paths = BTreeSet::new();
    plan.visit(&mut |operator| {
        for scalar in operator.list_scalars() {
            scalar.visit(&mut |operand| {
                if let ScalarExpr::Call { function: Function::MakeArray, arguments } = operand {
                    paths.extend(convert_to_path(arguments.iter().map(ScalarExpr::as_literal)));
                }
            });
        }
    });
    paths
}

fn convert_to_path<'a>(elements: impl Iterator<Item = Option<Datum<'a>>>) -> Option<Vec<String>> {
    elements.map(|element| Some(element?.as_text()?.to_owned())).collect()
}

/// Returns `catalog`, or a copy in which every schema of `path` exists and counts in the search path of `user`.
pub(super) fn enable_path<'a>(catalog: &'a Catalog, user: &str, path: &[String]) -> Cow<'a, Catalog> {
    let mut enabled = Cow::Borrowed(catalog);
    for name in path.iter().filter(|name| !catalog.may_search_schema(user, name)) {
        let operations = [
            CatalogOp::CreateSchema { name: name.clone(), owner: user.to_owned(), if_not_exists: true },
            CatalogOp::SetPrivileges {
                target: GrantTarget::Schema(name.clone()),
                grantee: user.to_owned(),
                privileges: [Privilege::Usage].into(),
                is_granted: true,
            },
        ];
        enabled.to_mut().apply_all(&operations, 0).expect("the role exists, and no restore is incomplete");
    }
    enabled
}
