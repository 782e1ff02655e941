//! The text of `SHOW CREATE` and that of a dump bind to the plan of the view, whatever its inputs are called now.

use tidemark_expr::RelationExpr;
use tidemark_repr::Datum;
use tidemark_sql::optimizer::optimize;
use tidemark_sql::{Plan, build_system_rows, get_system_columns};

use crate::Session;

const QUERIES: [&str; 12] = [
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
        for (name, statement) in copies {
            session.execute(&statement).unwrap_or_else(|error| panic!("{statement}: {error}"));
            assert_eq!(bind_view(&session, name), bind_view(&session, "original"), "{statement}");
        }
    }
}
