//! Statements that are too large or too deep fail with an error that names the limit.

use tidemark_sql::limits::*;

use crate::Session;

/// Returns `template` with `{}` replaced by itself `depth` times, and by `innermost` in the end.
fn nest(template: &str, innermost: &str, depth: usize) -> String {
    let (prefix, suffix) = template.split_once("{}").unwrap();
    format!("{}{innermost}{}", prefix.repeat(depth), suffix.repeat(depth))
}

/// Ways to nest, as a statement around the nested part, a template and its innermost value.
const NESTINGS: &[(&str, &str, &str)] = &[
    ("SELECT {}", "({})", "1"),
    ("SELECT {}", "{} + 1", "1"),
    ("SELECT {}", "({} + 1 + 1 + 1 + 1 + 1 + 1 + 1 + 1 + 1)", "1"),
    ("SELECT {}", "- {}", "$1::int"),
    ("SELECT {}", "NOT {}", "true"),
    ("SELECT {}", "{}::text", "1"),
    ("SELECT {}", "abs({})", "1"),
    ("SELECT {}", "CASE WHEN $1 THEN {} END", "1"),
    ("SELECT {}", "(SELECT {})", "1"),
    ("SELECT {}", "EXISTS (SELECT FROM notes WHERE {})", "true"),
    ("{}", "({})", "SELECT 1"),
    ("{}", "{} UNION SELECT 1", "SELECT 1"),
    ("{}", "SELECT * FROM ({}) z", "SELECT 1"),
    ("{}", "WITH w AS ({}) TABLE w", "SELECT 1"),
    ("{}", "EXPLAIN {}", "SELECT 1"),
    ("SELECT FROM {}", "{} CROSS JOIN (SELECT)", "notes"),
    ("SELECT FROM {}", "(SELECT) LEFT JOIN {} ON true", "notes"),
    ("SELECT 1 GROUP BY {}", "GROUPING SETS ({})", "()"),
];

#[test]
fn deep_nesting_is_refused() {
    let mut session = Session::new();
    for (statement, template, innermost) in NESTINGS {
        let text = statement.replace("{}", &nest(template, innermost, 20_000));
        session.assert_error(&text, "54001", &format!("{MAX_NESTING_DEPTH} levels"));
    }
}

/// Test threads have stacks of 2 MiB, and the threads of a node have larger ones.
#[test]
fn the_deepest_accepted_nesting_fits_the_stack() {
    let mut session = Session::new();
    for (statement, template, innermost) in NESTINGS.iter().filter(|nesting| !nesting.1.starts_with("EXPLAIN")) {
        let is_accepted =
            |depth: &usize| session.execute(&statement.replace("{}", &nest(template, innermost, *depth))).is_ok();
        let deepest = (1..).take_while(is_accepted).last();
        assert!(deepest >= Some(15), "{template} nests {deepest:?} times");
    }
}

#[test]
fn long_flat_lists_are_accepted() {
    let mut session = Session::new();
    for (statement, item) in [
        ("SELECT 1 FROM carriers WHERE id IN (0{})", ", 1"),
        ("SELECT 1 FROM carriers WHERE id = 0{}", " OR id = 1"),
        ("SELECT CASE id{} END FROM carriers", " WHEN 1 THEN 2"),
        ("INSERT INTO carriers VALUES (0, ''){}", ", (1, 'a')"),
    ] {
        session.execute(&statement.replace("{}", &item.repeat(5000))).unwrap();
    }
}

#[test]
fn exponential_expansion_is_refused() {
    let mut session = Session::new();
    for template in [
        "({} BETWEEN false AND true)",
        "CASE {} WHEN true THEN true WHEN false THEN false END",
        "(({}, 1) < (true, 2))",
    ] {
        session.assert_error(&format!("SELECT {}", nest(template, "$1::bool", 40)), "54001", "expanded plan nodes");
    }
    let correlated = nest("SELECT shipment FROM notes WHERE note = name AND shipment NOT IN ({})", "SELECT 1", 30);
    session.assert_error(&format!("SELECT ({correlated}) FROM carriers"), "54001", "limit");
    session.assert_error("SELECT 1 FROM notes GROUP BY CUBE (1, 1, 1, 1, 1, 1, 1, 1, 1)", "54001", "grouping sets");
}

#[test]
fn stacked_views_are_bounded_in_size_and_height() {
    let stack_views = |query: &str, count: usize| {
        let views = (0..count)
            .map(|index| format!("CREATE VIEW v{} AS {};", index + 1, query.replace("{}", &format!("v{index}"))));
        format!("CREATE VIEW v0 AS TABLE carriers; {}", views.collect::<String>())
    };
    let (doubling, nesting) = ("TABLE {} UNION ALL TABLE {}", "SELECT DISTINCT * FROM {}");
    Session::new().assert_error(&stack_views(doubling, MAX_PLAN_DEPTH), "54000", "bytes of definition");
    Session::new().assert_error(&stack_views(nesting, MAX_PLAN_DEPTH), "54001", "levels of nesting");

    let query = format!("{} TABLE v12{}", stack_views(doubling, 12), " UNION ALL TABLE v12".repeat(50));
    Session::new().assert_error(&query, "54001", "expanded plan nodes");
}

#[test]
fn large_statements_are_refused() {
    let mut session = Session::new();
    session.assert_error(&" ".repeat(MAX_STATEMENT_BYTES + 1), "54000", &format!("{MAX_STATEMENT_BYTES} bytes"));
    session.assert_error(&"+".repeat(MAX_TOKEN_COUNT + 1), "54000", "tokens");
    let aggregates: String = (0..2000).map(|index| format!(" OR max({index}) > 0")).collect();
    session.assert_error(&format!("SELECT 1 HAVING false{aggregates}"), "54000", "1600 columns");
    let conjuncts = " AND id <> 1".repeat(MAX_CONJUNCT_COUNT);
    session.assert_error(&format!("SELECT FROM carriers WHERE id > 0{conjuncts}"), "54001", "conditions");
    session.assert_error("SELECT $65536", "54000", "65535 parameters");
    session.assert_error(&format!("SELECT 1{}", ", 1".repeat(1600)), "54000", "1600 columns");
    session.assert_error(
        &format!("SELECT FROM notes{}", ", (SELECT)".repeat(MAX_RELATION_COUNT)),
        "54001",
        "relations",
    );
}

#[test]
fn large_definitions_are_refused() {
    let mut session = Session::new();
    let constant = format!("repeat('x', {MAX_DEFINITION_BYTES})");
    for statement in [
        format!("CREATE VIEW v AS SELECT {constant}"),
        format!("CREATE MATERIALIZED VIEW v AS SELECT {constant}"),
        format!("CREATE TABLE t (a text DEFAULT {constant})"),
        format!("CREATE TABLE t (a text CHECK (a <> {constant}))"),
        format!("ALTER TABLE notes ADD COLUMN a text DEFAULT {constant}"),
    ] {
        session.assert_error(&statement, "54000", "bytes of definition");
    }
    session.execute("CREATE VIEW v AS SELECT repeat('x', 1000000)").unwrap();
}
