//! Planning a stored materialized view again gives the plan that `CREATE` gave it.

use tidemark_sql::list_upgrade_operations;

use crate::Session;
use crate::load_errors::{replace_text, upgrade_catalog};

#[test]
fn barriers_gates_and_columns_are_as_at_creation() {
    let mut session = Session::new();
    let setup = "CREATE USER author; GRANT CREATE ON SCHEMA public TO author;
        CREATE VIEW visible AS SELECT * FROM notes WHERE note <> 'secret';
        GRANT SELECT ON notes, visible, carriers TO author";
    session.execute(setup).unwrap();
    let superuser = std::mem::replace(&mut session.context.user, session.catalog.identify_role("author").unwrap());
    let definitions = "CREATE MATERIALIZED VIEW barrier AS SELECT note FROM visible WHERE note::int > 0;
        CREATE MATERIALIZED VIEW gated AS SELECT (SELECT max(note::int) FROM notes) FROM carriers;
        CREATE MATERIALIZED VIEW star AS SELECT * FROM notes";
    session.execute(definitions).unwrap();
    session.context.user = superuser;
    session.execute("ALTER TABLE notes ADD salary int DEFAULT 5; REVOKE SELECT ON carriers FROM author").unwrap();
    assert_eq!(list_upgrade_operations(&session.catalog, true), []);
}

#[test]
fn only_another_results_version_replaces_a_plan() {
    let mut session = Session::new();
    session.execute("CREATE MATERIALIZED VIEW v AS SELECT upper(note) AS note FROM notes").unwrap();
    let stored = replace_text(&session.catalog, "upper(note)", "lower(note)");
    assert_eq!(list_upgrade_operations(&stored, false), []);
    session.execute("CREATE MATERIALIZED VIEW expected AS SELECT lower(note) AS note FROM notes").unwrap();
    assert_eq!(upgrade_catalog(stored).find_item("public", "v").unwrap().kind, session.get_item("expected").kind);
}
