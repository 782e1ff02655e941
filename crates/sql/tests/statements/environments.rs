//! Definitions that were stored without an environment bind as those that have one.

use tidemark_catalog::{CatalogOp, ItemKind, is_failing_plan};
use tidemark_repr::TimeZone;
use tidemark_sql::{Plan, list_upgrade_operations};

use crate::Session;

/// Runs `definition` in `time_zone`, changes its inputs and the session, and returns the plan of `statement`.
fn bind_later(definition: &str, time_zone: &str, has_environment: bool, statement: &str) -> String {
    let mut session = Session::new();
    let setup = "CREATE SCHEMA a; CREATE SCHEMA b; CREATE TABLE b.t (at timestamptz); CREATE TABLE a.t (id int, at timestamptz)";
    session.execute(setup).unwrap();
    session.context.search_path = ["a", "b", "tidemark"].map(str::to_owned).into();
    session.context.time_zone = TimeZone::parse(time_zone).unwrap();
    let Plan::Ddl(mut ddl) = session.bind_statement(definition).plan else { panic!("{definition} is not DDL") };
    let CatalogOp::CreateItem { kind, .. } = &mut ddl.operations[0] else { panic!("{definition} creates no item") };
    match &mut **kind {
        _ if has_environment => {}
        ItemKind::View(view) => view.environment = None,
        ItemKind::Table(table) => table.defaults.iter_mut().flatten().for_each(|default| default.time_zone = None),
        _ => panic!("{definition} creates neither a view nor a table"),
    }
    session.catalog.apply_all(&ddl.operations, 1).unwrap();
    session.execute("ALTER TABLE a.t ADD added int; ALTER TABLE b.t ADD id int").unwrap();
    session.context.search_path = vec!["b".to_owned()];
    session.context.time_zone = TimeZone::parse("Asia/Tokyo").unwrap();
    match session.bind_statement(statement).plan {
        Plan::Select(select) => format!("{:?}", select.relation),
        Plan::Insert(insert) => format!("{:?}", insert.source),
        _ => panic!("{statement} is neither a query nor an INSERT"),
    }
}

#[test]
fn the_environment_is_recovered_from_the_stored_plan() {
    let queries = [
        "SELECT *, id AS unambiguous FROM t, b.t AS other (other_at)",
        "SELECT x.at FROM t x, a.t y, b.t z",
        "SELECT at FROM b.t EXCEPT ALL SELECT at FROM t UNION ALL SELECT a.t.at FROM a.t",
        "SELECT name FROM clusters",
        "SELECT to_jsonb(t) FROM t WHERE at >= '2024-10-01'",
        "SELECT id FROM t WHERE at >= '2024-10-01 00:00' AND at <> '2024-10-01 00:00Z' AND at < DATE '2024-10-02'",
        "SELECT id FROM t WHERE at BETWEEN '2024-01-01' AND '2024-07-01'",
        "SELECT id FROM t WHERE at = ANY ('{2024-01-01,2024-07-01}')",
        "SELECT id FROM t WHERE mz_now() > TIMESTAMPTZ '2024-10-01'",
    ];
    let views = queries.map(|query| (format!("CREATE VIEW public.v AS {query}"), "TABLE public.v"));
    let table = "CREATE TABLE public.w (a timestamptz DEFAULT '2030-01-01', b timestamptz DEFAULT DATE '2030-01-01')";
    for (definition, statement) in views.into_iter().chain([(table.to_owned(), "INSERT INTO public.w DEFAULT VALUES")])
    {
        for time_zone in ["UTC", "America/New_York", "5.75"] {
            let [recovered, expected] =
                [false, true].map(|has_environment| bind_later(&definition, time_zone, has_environment, statement));
            assert_eq!(recovered, expected, "{definition} in {time_zone}");
        }
    }
}

#[test]
fn a_view_keeps_its_columns_when_those_of_a_system_relation_are_added_or_reordered() {
    let mut session = Session::new();
    // This is the environment of a view from a build whose `pg_tables` had only these columns, in this order.
    let definition =
        "CREATE VIEW v WITH (INPUT pg_catalog.pg_tables (hasindexes, tablename)) AS SELECT * FROM pg_tables;
        CREATE VIEW expected AS SELECT hasindexes, tablename FROM pg_tables";
    session.execute(definition).unwrap();
    let [actual, expected] = ["TABLE v", "TABLE expected"].map(|sql| format!("{:?}", session.bind_statement(sql).plan));
    assert_eq!(actual, expected);
}

#[test]
fn an_upgrade_gives_a_materialized_view_the_plan_of_its_query() {
    let mut session = Session::new();
    let setup =
        "CREATE USER author; GRANT CREATE ON SCHEMA public TO author; CREATE TABLE hidden (memo text, at timestamptz);
        CREATE VIEW visible AS SELECT * FROM hidden WHERE memo <> 'secret'; GRANT SELECT ON visible TO author;
        CREATE CLUSTER IF NOT EXISTS upgraded";
    session.execute(setup).unwrap();
    session.context.user = session.catalog.identify_role("author").unwrap();
    session.context.time_zone = TimeZone::parse("Asia/Tokyo").unwrap();
    let definition = "CREATE MATERIALIZED VIEW v AS SELECT at::date FROM visible WHERE memo::int > 0";
    let Plan::Ddl(mut ddl) = session.bind_statement(definition).plan else { panic!("{definition} is not DDL") };
    let CatalogOp::CreateItem { kind, .. } = &mut ddl.operations[0] else { panic!("{definition} creates no item") };
    let expected = (**kind).clone();
    // The plan of a superuser has no barrier, like every plan of format 1.
    session.context.user = session.catalog.identify_role("postgres").unwrap();
    let query = session.bind_statement(definition.split_once(" AS ").unwrap().1).plan;
    let (ItemKind::MaterializedView(view), Plan::Select(select)) = (&mut **kind, query) else { panic!("{kind:?}") };
    assert_ne!(view.plan, select.relation);
    (view.plan, view.environment) = (select.relation, None);
    session.catalog.apply_all(&ddl.operations, 1).unwrap();

    session.catalog.apply_all(&list_upgrade_operations(&session.catalog, true), 2).unwrap();
    assert_eq!(session.catalog.find_item("public", "v").unwrap().kind, expected);
    assert_eq!(list_upgrade_operations(&session.catalog, true), []);
}

#[test]
fn the_zone_of_a_folded_constant_is_recovered() {
    let constant = "extract(epoch FROM TIMESTAMPTZ '2024-10-01')";
    let definitions = [
        (format!("CREATE VIEW public.v AS SELECT {constant}"), "TABLE public.v"),
        (format!("CREATE TABLE public.w (a numeric DEFAULT {constant})"), "INSERT INTO public.w DEFAULT VALUES"),
    ];
    for (definition, statement) in definitions {
        let [recovered, expected] = [false, true]
            .map(|has_environment| bind_later(&definition, "America/New_York", has_environment, statement));
        assert_eq!(recovered, expected, "{definition}");
    }
}

#[test]
fn a_view_fails_where_the_zones_that_fit_its_constants_give_different_rows() {
    let mut session = Session::new();
    let definition = "CREATE VIEW v AS SELECT '2025-03-01 02:00'::timestamptz::date";
    let Plan::Ddl(mut ddl) = session.bind_statement(definition).plan else { panic!("{definition} is not DDL") };
    let CatalogOp::CreateItem { kind, .. } = &mut ddl.operations[0] else { panic!("{definition} creates no item") };
    let ItemKind::View(view) = &mut **kind else { panic!("{definition} creates no view") };
    view.environment = None;
    session.catalog.apply_all(&ddl.operations, 1).unwrap();
    session.assert_error("TABLE v", "0A000", "time zone");
    session.execute(&definition.replace("CREATE", "CREATE OR REPLACE")).unwrap();
    assert!(matches!(session.bind_statement("TABLE v").plan, Plan::Select(_)));
}

#[test]
fn a_default_or_check_fails_where_the_zones_that_fit_its_constants_give_different_values() {
    let date = "'2025-03-01 02:00'::timestamptz::date";
    let table = format!("CREATE TABLE public.w (id int, day date DEFAULT {date})");
    for (statement, is_refused) in
        [("INSERT INTO public.w VALUES (1)", true), ("INSERT INTO public.w VALUES (1, NULL)", false)]
    {
        let plan = bind_later(&table, "America/Lima", false, statement);
        assert_eq!(plan.contains("time zone of its creation"), is_refused, "{statement}: {plan}");
    }

    let mut session = Session::new();
    let definition = format!("CREATE TABLE w (day date CHECK (day > {date}))");
    let Plan::Ddl(mut ddl) = session.bind_statement(&definition).plan else { panic!("{definition} is not DDL") };
    let CatalogOp::CreateItem { kind, .. } = &mut ddl.operations[0] else { panic!("{definition} creates no item") };
    let ItemKind::Table(table) = &mut **kind else { panic!("{definition} creates no table") };
    table.checks[0].predicate.time_zone = None;
    session.catalog.apply_all(&ddl.operations, 1).unwrap();
    let plan = format!("{:?}", session.bind_statement("INSERT INTO w VALUES ('2025-03-01')").plan);
    assert!(plan.contains("time zone of its creation"), "{plan}");
}

#[test]
fn an_upgrade_keeps_the_oid_of_a_schema_constant_or_refuses_the_view() {
    let recreation = "DROP SCHEMA gone; CREATE SCHEMA gone";
    for (columns, ddl, is_kept) in [
        ("'gone'::regnamespace::oid", "DROP SCHEMA gone", true),
        ("'gone'::regnamespace::oid", recreation, true),
        ("'gone'::regnamespace::oid a, 'kept'::regnamespace::oid b, 7 c", recreation, true),
        ("'gone'::regnamespace::oid a, 'kept'::regnamespace::oid b", "DROP SCHEMA gone; DROP SCHEMA kept", true),
        ("'gone'::regnamespace::oid a, 'kept'::regnamespace::oid b", "ALTER SCHEMA gone SWAP WITH kept", true),
        ("'gone'::regnamespace::oid > 0", "DROP SCHEMA gone", true),
        ("'kept'::regnamespace::oid::int8 * 3", recreation, true),
        ("'gone'::regnamespace::oid::int8 * 3", recreation, false),
        ("'gone'::regnamespace::oid::text", "DROP SCHEMA gone", false),
    ] {
        let mut session = Session::new();
        let setup =
            "CREATE SCHEMA gone; CREATE SCHEMA kept; CREATE TABLE keys (k int); CREATE CLUSTER IF NOT EXISTS upgraded";
        session
            .execute(&format!("{setup}; CREATE MATERIALIZED VIEW v AS SELECT k, {columns} FROM keys; {ddl}"))
            .unwrap();
        session.change_view("v", crate::repairs::remove_schema_oids);
        let get_plan = |session: &Session| {
            session.catalog.find_item("public", "v").unwrap().as_materialized_view().unwrap().plan.clone()
        };
        let stored = get_plan(&session);
        session.catalog.apply_all(&list_upgrade_operations(&session.catalog, true), 2).unwrap();
        let upgraded = get_plan(&session);
        assert!(
            if is_kept { upgraded == stored } else { is_failing_plan(&upgraded) },
            "{columns}; {ddl}: {upgraded:?}"
        );
    }
}
