//! A materialized view of an earlier release keeps its creator's search path and zone wherever its plan determines them.

use tidemark_catalog::{CatalogOp, MaterializedView, has_load_error, is_failing_plan};
use tidemark_expr::RelationExpr;
use tidemark_repr::TimeZone;
use tidemark_sql::Plan;

use crate::Session;
use crate::load_errors::{replace_text, upgrade_catalog};

/// Stores the materialized view `v` as a release did that accepted `expressions`, and returns its plan.
fn store_view(session: &mut Session, expressions: &str, has_environment: bool) -> RelationExpr {
    let setup = "CREATE SCHEMA east; CREATE SCHEMA west;
        CREATE MATERIALIZED VIEW v AS SELECT name AS a, name AS b FROM carriers";
    session.execute(setup).unwrap();
    replace_definition(session, expressions, has_environment)
}

/// Like [`store_view`], if `v` and the schemas exist.
fn replace_definition(session: &mut Session, expressions: &str, has_environment: bool) -> RelationExpr {
    session.context.search_path = ["west", "east", "public"].map(str::to_owned).into();
    let query_sql = format!("SELECT {expressions} FROM carriers");
    let Plan::Select(select) = session.bind_statement(&query_sql).plan else { panic!("{query_sql} is no query") };
    let (id, stored) = (session.get_item("v").id, session.get_item("v").as_materialized_view().unwrap().clone());
    let environment = stored.environment.clone().filter(|_| has_environment);
    let view = Box::new(MaterializedView { query_sql, plan: select.relation.clone(), environment, ..stored });
    session.catalog.apply(&CatalogOp::RebindView { id, view }, 2000).unwrap();
    select.relation
}

#[test]
fn an_upgrade_keeps_the_search_path_of_a_materialized_view() {
    for (expressions, later_ddl) in [
        ("name, upper(current_schema())", ""),
        ("name || 'public', current_schema()::text", ""),
        ("name || 'east', CASE WHEN current_schema() = 'west' THEN name END", ""),
        ("name, (name = ANY (current_schemas(false)))::text", "DROP SCHEMA east"),
        ("name, current_schema()::text", "DROP SCHEMA west"),
    ] {
        let mut session = Session::new();
        let expected = store_view(&mut session, expressions, false);
        session.execute(later_ddl).unwrap();
        session.catalog = upgrade_catalog(session.catalog);
        assert_eq!(session.get_item("v").as_materialized_view().unwrap().plan, expected, "{expressions}");
    }
}

#[test]
fn a_view_fails_if_its_plan_does_not_determine_the_search_path() {
    for has_environment in [false, true] {
        let mut session = Session::new();
        store_view(&mut session, "name, md5(current_schema())", has_environment);
        session.execute("DROP SCHEMA west").unwrap();
        session.catalog = upgrade_catalog(session.catalog);
        let plan = &session.get_item("v").as_materialized_view().unwrap().plan;
        assert!(is_failing_plan(plan) && format!("{plan:?}").contains("search path"), "{plan:?}");
    }
}

/// The undetermined cases are the expected failure of K6.
#[test]
fn a_lost_call_returns_only_if_the_remaining_plan_determines_the_search_path() {
    for (expressions, is_determined) in [
        ("upper(name), current_schema()::text", true),
        ("upper(name || current_schema()), current_schema()::text", true),
        ("upper(name || current_schema()), name || 'west'", false),
        ("upper(name || current_schemas(false)::text), current_schema()::text", false),
    ] {
        let mut session = Session::new();
        let expected = store_view(&mut session, expressions, true);
        let without_function = replace_text(&session.catalog, "upper(", "other(");
        session.catalog = upgrade_catalog(replace_text(&without_function, "other(", "upper("));
        let plan = &session.get_item("v").as_materialized_view().unwrap().plan;
        assert_eq!((*plan == expected, has_load_error(plan)), (is_determined, !is_determined), "{expressions}");
    }
}

#[test]
fn an_upgrade_keeps_a_folded_date_that_the_query_also_has_as_a_literal() {
    let mut session = Session::new();
    session.context.time_zone = TimeZone::parse("America/Lima").unwrap();
    let expected = store_view(&mut session, "'2025-03-01 02:00Z'::timestamptz::date::text, '2025-02-28'::text", false);
    session.catalog = upgrade_catalog(session.catalog);
    assert_eq!(session.get_item("v").as_materialized_view().unwrap().plan, expected);
}

#[test]
fn the_statement_of_a_stored_view_can_be_repeated_with_its_search_path() {
    for expressions in [
        "name AS a, current_schema() || name AS b",
        "name AS a, CASE WHEN current_schema() = 'west' THEN name END AS b",
        "(SELECT max(note::int)::text FROM notes) AS a, name || current_schemas(false)::text AS b",
    ] {
        let mut session = Session::new();
        session.execute("CREATE SCHEMA east; CREATE SCHEMA west").unwrap();
        let statement = format!("MATERIALIZED VIEW public.v AS SELECT {expressions} FROM carriers");
        let accepted = statement.replace("current_schema()", "name").replace("current_schemas(false)", "name");
        session.execute(&format!("CREATE {accepted}")).unwrap();
        replace_definition(&mut session, expressions, true);
        session.catalog = upgrade_catalog(session.catalog);
        let (expected, replace) = (session.get_item("v").clone(), format!("CREATE OR REPLACE {statement}"));
        session.execute(&replace).unwrap();
        session.execute(&format!("CREATE {}", statement.replace("VIEW", "VIEW IF NOT EXISTS"))).unwrap();
        assert_eq!(*session.get_item("v"), expected);
        session.assert_error(&format!("{replace} WHERE id > 0"), "0A000", "search_path");
        session.context.search_path = ["east", "west", "public"].map(str::to_owned).into();
        session.assert_error(&replace, "0A000", "search_path");
    }
}
