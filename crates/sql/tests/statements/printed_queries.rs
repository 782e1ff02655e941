//! The text of `SHOW CREATE` and that of a dump bind to the plan of the view, whatever its inputs are called now.

use tidemark_catalog::{CatalogOp, ItemKind};
use tidemark_expr::RelationExpr;
use tidemark_repr::Datum;
use tidemark_sql::optimizer::optimize;
use tidemark_sql::{Plan, build_system_rows, get_system_columns};

use crate::Session;

const QUERIES: [&str; 17] = [
    "SELECT id FROM live.orders WHERE id NOT IN (SELECT orders.id FROM archive.orders)",
    "SELECT id FROM orders WHERE NOT EXISTS (SELECT FROM shipped orders WHERE orders.id = live.orders.id)",
    "SELECT id FROM orders WHERE EXISTS (SELECT FROM archive.orders WHERE archive.orders.id = live.orders.id + orders.id)",
    "WITH orders AS (SELECT 2 AS id) SELECT id FROM live.orders WHERE EXISTS (SELECT FROM orders WHERE orders.id = live.orders.id)",
    "SELECT orders.* FROM orders EXCEPT SELECT orders.* FROM archive.orders",
    "SELECT live.orders.id, archive.orders.note FROM live.orders JOIN archive.orders ON live.orders.id = archive.orders.id",
    "SELECT orders.id, x.n FROM orders, LATERAL (SELECT count(orders.id) AS n FROM archive.orders WHERE id > live.orders.id) x",
    "SELECT (SELECT max(x.id) FROM archive.orders, (SELECT orders.id) x) FROM orders",
    "SELECT orders.note AS orders, count(*) FROM archive.orders WHERE id IN (SELECT id FROM orders) GROUP BY orders.note ORDER BY orders",
    "SELECT id FROM shipped UNION ALL SELECT id FROM orders",
    "SELECT t.km, 'archive'::regnamespace::oid, 'shipped'::pg_catalog.regclass::oid AS relation FROM\"orders\"t (km)",
    WHOLE_ROW_QUERY,
    "SELECT * FROM orders",
    "SELECT to_jsonb(j) FROM (orders JOIN shipped USING (id)) j",
    "SELECT to_jsonb(j), (SELECT jsonb_agg(orders) FROM orders) FROM (orders JOIN shipped USING (id)) j",
    "SELECT c, (SELECT jsonb_agg(orders) FROM orders) FROM (orders CROSS JOIN shipped) j (a, b, c)",
    "SELECT j.note FROM (orders JOIN shipped ON to_jsonb(orders) ? 'km') j",
];
const WHOLE_ROW_QUERY: &str = "SELECT to_jsonb(orders), (SELECT jsonb_agg(orders) FROM archive.orders) FROM orders";

const CHANGES: [&str; 8] = [
    "",
    "ALTER TABLE live.orders RENAME note TO remark",
    "ALTER TABLE archive.orders RENAME id TO number",
    "ALTER TABLE live.orders RENAME TO current_orders",
    "ALTER TABLE live.shipped SET SCHEMA spare; ALTER TABLE spare.shipped RENAME TO orders",
    "ALTER TABLE live.orders ADD km int",
    "ALTER TABLE archive.orders ADD added int",
    "ALTER SCHEMA live SWAP WITH archive",
];

fn bind_view(session: &Session, name: &str) -> RelationExpr {
    let Plan::Select(select) = session.bind_statement(&format!("TABLE public.{name}")).plan else { panic!("{name}") };
    optimize(select.relation, &session.catalog)
}

/// Returns the text `column` of the first row of the system `relation` in which it contains `fragment`.
fn find_text(session: &Session, relation: &str, column: &str, fragment: &str) -> String {
    let index = get_system_columns(relation).unwrap().iter().position(|other| other.name == column).unwrap();
    let rows = build_system_rows(&session.catalog, relation, "postgres").unwrap();
    let texts = rows.iter().filter_map(|row| match row.get_datum(index) {
        Datum::Text(text) => Some(text.to_owned()),
        _ => None,
    });
    Vec::from_iter(texts).into_iter().find(|text| text.contains(fragment)).unwrap()
}

#[test]
fn a_printed_query_has_the_plan_of_its_view() {
    let pairs = (0..CHANGES.len()).flat_map(|first| (first + 1..CHANGES.len()).map(move |second| (first, second)));
    for (query, (first, second)) in QUERIES.iter().flat_map(|query| pairs.clone().map(move |pair| (query, pair))) {
        let mut session = Session::new();
        session.context.search_path = vec!["live".to_owned()];
        let setup =
            "CREATE SCHEMA live; CREATE SCHEMA archive; CREATE SCHEMA spare; CREATE TABLE live.shipped (id int);
            CREATE TABLE live.orders (id int, note text); CREATE TABLE archive.orders (id int, note text)";
        session.execute(&format!("{setup}; CREATE VIEW public.original AS {query}")).unwrap();
        // A rename of a table comes last, so that the other change finds it.
        let order = if CHANGES[first].contains("RENAME TO") && second < 7 { [second, first] } else { [first, second] };
        session.execute(&order.map(|index| CHANGES[index]).join("; ")).unwrap();
        let definition = find_text(&session, "tidemark.objects", "create_sql", "public.original");
        let dumped = find_text(&session, "tidemark.definitions", "qualified_definition", "SELECT");
        session.context.search_path = vec!["public".to_owned()];
        let mut copies = vec![("shown", definition.replacen("public.original", "public.shown", 1))];
        copies.push(("dumped", format!("CREATE VIEW dumped AS {dumped}")));
        // `pg_get_viewdef` leaves the names to the search path, and does not state those of the columns.
        let printed = find_text(&session, "tidemark.definitions", "definition", "SELECT");
        let columns = session.get_item("original").format_columns(0..session.get_item("original").get_columns().len());
        let statement = format!("CREATE VIEW public.printed ({columns}) AS {printed}");
        session.context.search_path = vec!["live".to_owned()];
        session.execute(&statement).unwrap_or_else(|error| panic!("{statement}: {error}"));
        assert_eq!(bind_view(&session, "printed"), bind_view(&session, "original"), "{statement}");
        session.context.search_path = vec!["public".to_owned()];
        for (name, statement) in copies {
            session.execute(&statement).unwrap_or_else(|error| panic!("{statement}: {error}"));
            assert_eq!(bind_view(&session, name), bind_view(&session, "original"), "{statement}");
        }
    }
}

#[test]
fn a_query_that_cannot_be_printed_fails_when_it_is_loaded() {
    for query in [
        "SELECT to_jsonb(j) FROM (notes JOIN carriers ON to_jsonb(notes) ? name) j",
        "SELECT to_jsonb(notes) FROM notes WHERE EXISTS (SELECT * FROM (SELECT 1 AS shipment, 2, 3) s JOIN notes USING (shipment))",
    ] {
        let mut session = Session::new();
        session.execute(&format!("CREATE VIEW original AS {query}; ALTER TABLE notes ADD author text")).unwrap();
        let dumped = find_text(&session, "tidemark.definitions", "qualified_definition", "SELECT");
        session.assert_error(&format!("CREATE VIEW dumped AS {dumped}"), "42P01", "use SHOW CREATE");
    }
}

#[test]
fn defaults_and_checks_are_printed_with_the_present_names_of_their_relations() {
    let mut session = Session::new();
    let statements = "CREATE TABLE scans (origin oid DEFAULT 'notes'::regclass, \
        CHECK (origin IN ('notes'::regclass, 'carriers'::regclass, 'pg_class'::regclass)), \
        CHECK (position((origin = 'shipments'::regclass)::text IN (origin = 'notes'::regclass)::text) = 0)); \
        ALTER TABLE notes RENAME TO spare; ALTER TABLE carriers RENAME TO notes; ALTER TABLE spare RENAME TO carriers";
    session.execute(statements).unwrap();
    let default = "'public.carriers'::regclass";
    assert_eq!(find_text(&session, "pg_catalog.pg_attrdef", "adbin", "regclass"), default);
    assert_eq!(find_text(&session, "information_schema.columns", "column_default", "regclass"), default);
    for expected in [
        "origin IN ('public.carriers'::regclass, 'public.notes'::regclass, 'pg_class'::regclass)",
        "position((origin = 'public.shipments'::regclass)::text IN (origin = 'public.carriers'::regclass)::text)",
    ] {
        find_text(&session, "tidemark.definitions", "definition", expected);
        find_text(&session, "tidemark.objects", "create_sql", expected);
    }
}

#[test]
fn a_dump_adds_an_offset_to_exactly_the_timestamptz_literals() {
    for query in [
        "SELECT timestamptz $Z = '2019-12-31 15:00Z' AND timestamptz '2020-01-02$O' = '2020-01-01 15:00Z'",
        "SELECT false AND sent_at > $Z FROM public.shipments",
        "SELECT $Z::timestamptz(0) AS a, $L::date AS b, $L::timestamp AS c, $L::text::timestamptz AS d, ROW($L)::text AS e",
        "SELECT concat($L, sent_at) FROM public.shipments WHERE sent_at IN ($Z, $Z) AND $Z BETWEEN sent_at::date AND sent_at",
        "SELECT sent_at FROM public.shipments UNION SELECT $Z",
        "SELECT (SELECT sent_at > $Z) AS a, $L AS b FROM public.shipments GROUP BY (SELECT sent_at > $Z)",
        "SELECT id::text = $L AS a, max(sent_at) > $Z AS b FROM public.shipments GROUP BY id::text = $L",
    ] {
        assert_dumped_query(query, query);
    }
}

#[test]
fn a_dump_adds_offsets_to_repeated_expressions_that_have_a_string_with_two_types() {
    for query in [
        "SELECT id::text = $L AS a, sent_at > $Z AS b FROM public.shipments GROUP BY id::text = $L, sent_at > $Z",
        "SELECT (SELECT id::text = $L OR sent_at > $Z) FROM public.shipments GROUP BY (SELECT id::text = $L OR sent_at > $Z)",
        "SELECT DISTINCT id::text = $L OR sent_at > $Z FROM public.shipments ORDER BY id::text = $L OR sent_at > $Z",
    ] {
        assert_dumped_query(query, query);
    }
}

#[test]
fn a_dump_splits_the_comparisons_that_read_one_literal_with_two_types() {
    for (condition, expected) in [
        ("$L BETWEEN id::text AND sent_at", "($L >= (id::text) AND $Z <= (sent_at))"),
        (
            "$L NOT BETWEEN SYMMETRIC id::text AND sent_at",
            "(NOT ($L >= (id::text) AND $Z <= (sent_at) OR $Z >= (sent_at) AND $L <= (id::text)))",
        ),
        ("$L IN (id::text, sent_at)", "($L = (id::text) OR $Z = (sent_at))"),
        // The items without a column have a common type, which is that of the second literal.
        ("$L NOT IN ($L, id::text, to_timestamp(0))", "(NOT ($Z IN ($Z, to_timestamp(0)) OR $L = (id::text)))"),
        ("($L, 1) IN ((id::text, 1), (sent_at, 2))", "(($L, 1) = ((id::text, 1)) OR ($Z, 1) = ((sent_at, 2)))"),
        (
            "$L IN (($L IN (id::text, sent_at))::text, sent_at)",
            "($L = ((($L = (id::text) OR $Z = (sent_at)))::text) OR $Z = (sent_at))",
        ),
    ] {
        let build_query = |condition| format!("SELECT {condition} FROM public.shipments GROUP BY {condition}");
        assert_dumped_query(&build_query(condition), &build_query(expected));
    }
}

#[test]
fn the_work_of_a_dump_is_linear_in_the_count_of_literals() {
    let measure_dump = |item_count: usize| {
        let items = Vec::from_iter((0..item_count).map(|index| format!("sent_at + interval '{index} h'")));
        let comparisons = Vec::from_iter(items.iter().map(|item| format!("$Z = ({item})")));
        let list_years =
            |suffix| Vec::from_iter((0..item_count).map(|index| format!("'{}-01-01{suffix}'", 2100 + index)));
        let build_query = |condition: String, suffix| {
            format!("SELECT {condition} FROM public.shipments WHERE sent_at IN ({})", list_years(suffix).join(", "))
        };
        let query = build_query(format!("$L IN (id::text, {})", items.join(", ")), "");
        let expected = build_query(format!("($L = (id::text) OR {})", comparisons.join(" OR ")), "$O");
        tidemark_repr::work::measure_work(|| assert_dumped_query(&query, &expected)).1
    };
    let (short_work, long_work) = (measure_dump(25), measure_dump(100));
    assert!(long_work < 6 * short_work, "the work is {short_work} for 25 items and {long_work} for 100");
}

/// Creates a view of `query` at UTC+9, and asserts that its dump contains `expected` and binds. `$Z` is a literal that gets its
/// offset, `$L` is the same literal without one, and `$O` is the offset.
fn assert_dumped_query(query: &str, expected: &str) {
    let mut session = Session::new();
    session.context.time_zone = tidemark_repr::TimeZone::from_offset(9 * 3600);
    let expand_literals =
        |text: &str, offset| text.replace("$L", "'2020-01-01'").replace("$Z", "'2020-01-01$O'").replace("$O", offset);
    session.execute(&format!("CREATE VIEW original AS {}", expand_literals(query, ""))).unwrap();
    let dumped = find_text(&session, "tidemark.definitions", "qualified_definition", "SELECT");
    assert!(dumped.contains(&expand_literals(expected, " 00:00:00+09")), "{dumped}");
    session.execute(&format!("CREATE VIEW dumped AS {dumped}")).unwrap();
}

#[test]
fn a_dump_keeps_the_column_types_of_a_view_whose_input_was_widened() {
    let mut session = Session::new();
    let query = "SELECT sum(carrier) AS \"Total\", ARRAY[sum(carrier)] AS totals, max(carrier) FROM shipments";
    session.execute(&format!("CREATE MATERIALIZED VIEW original IN CLUSTER first AS {query}")).unwrap();
    let find_dumped = |session: &Session| find_text(session, "tidemark.definitions", "qualified_definition", "SELECT");
    assert!(find_dumped(&session).starts_with(" SELECT * FROM"));
    session.execute("ALTER TABLE shipments ALTER carrier TYPE bigint").unwrap();
    session.execute(&format!("CREATE MATERIALIZED VIEW dumped IN CLUSTER first AS {}", find_dumped(&session))).unwrap();
    assert_eq!(session.get_item("dumped").get_columns(), session.get_item("original").get_columns());
}

#[test]
fn a_default_of_an_earlier_release_is_printed_in_parentheses() {
    let mut session = Session::new();
    let statement = &tidemark_sql::parse("CREATE TABLE flags (is_set bool DEFAULT (true AND false))").unwrap()[0];
    let mut operations = session.collect_operations(&session.catalog, statement).unwrap();
    for operation in &mut operations {
        if let CatalogOp::CreateItem { kind, .. } = operation
            && let ItemKind::Table(table) = &mut **kind
        {
            table.defaults[0].as_mut().unwrap().sql = "true AND false".to_owned();
        }
    }
    session.catalog.apply_all(&operations, 10_000).unwrap();
    assert_eq!(session.get_item("flags").as_table().unwrap().defaults[0].as_ref().unwrap().sql, "true AND false");
    assert_eq!(find_text(&session, "pg_catalog.pg_attrdef", "adbin", "AND"), "(true AND false)");
}
