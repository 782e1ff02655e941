//! A materialized view whose plan some build could not load is bound again by a build that can.

use tidemark_catalog::{Catalog, decode_with_definitions, has_load_error};
use tidemark_sql::list_upgrade_operations;

use crate::Session;

/// Returns `catalog` as decoded after `old_text` in its encoding has become `new_text`, which has the same length.
pub fn replace_text(catalog: &Catalog, old_text: &str, new_text: &str) -> Catalog {
    let mut bytes = rmp_serde::to_vec_named(catalog).unwrap();
    for offset in 0..bytes.len() {
        if bytes[offset..].starts_with(old_text.as_bytes()) {
            bytes[offset..][..new_text.len()].copy_from_slice(new_text.as_bytes());
        }
    }
    decode_with_definitions(&bytes).unwrap().0
}

pub fn upgrade_catalog(mut catalog: Catalog) -> Catalog {
    catalog.apply_all(&list_upgrade_operations(&catalog, true), 5000).unwrap();
    assert_eq!(list_upgrade_operations(&catalog, true), []);
    catalog
}

fn has_failing_view(catalog: &Catalog, name: &str) -> bool {
    has_load_error(&catalog.find_item("public", name).unwrap().as_materialized_view().unwrap().plan)
}

#[test]
fn a_plan_returns_with_the_function_or_operator_that_was_missing() {
    let mut session = Session::new();
    let definitions = "
        CREATE VIEW loud AS SELECT id, upper(name) FROM carriers;
        CREATE MATERIALIZED VIEW direct AS SELECT *, upper(note) FROM notes;
        CREATE MATERIALIZED VIEW nested AS TABLE loud EXCEPT SELECT 1, 'A';
        CREATE MATERIALIZED VIEW located AS SELECT upper(name || name('public'  )) FROM carriers";
    session.execute(definitions).unwrap();
    // Only earlier builds accept this function in a materialized view.
    session.catalog = replace_text(&session.catalog, "name('public'  )", "current_schema()");
    let without_function = upgrade_catalog(replace_text(&session.catalog, "upper(", "other("));
    assert!(["direct", "nested", "located"].iter().all(|name| has_failing_view(&without_function, name)));
    let with_function = upgrade_catalog(replace_text(&without_function, "other(", "upper("));
    let with_operator = upgrade_catalog(replace_text(&session.catalog, "Threshold", "OtherNode"));
    for (catalog, name) in [(&with_function, "direct"), (&with_function, "nested"), (&with_operator, "nested")] {
        assert_eq!(catalog.find_item("public", name).unwrap().kind, session.get_item(name).kind, "{name}");
    }
    // Its query does not say which schema was current.
    assert!(has_failing_view(&with_function, "located"));
}
