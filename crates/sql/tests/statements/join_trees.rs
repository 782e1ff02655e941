//! The join trees that the optimizer chooses without statistics.

use tidemark_expr::RelationExpr;
use tidemark_sql::Plan;
use tidemark_sql::optimizer::{optimize, optimize_dataflow};

use crate::Session;

const TABLES: &str = "
    CREATE TABLE nations (id int PRIMARY KEY, region text);
    CREATE TABLE buyers (id int PRIMARY KEY, nation int, status int);
    CREATE TABLE sellers (id int PRIMARY KEY, nation int, status int);
    CREATE TABLE sales (id int PRIMARY KEY, buyer int, seller int, at int, approvers int[])";

/// Formats the joins of `plan`. A table with a filter ends in `*`, and a join without a key in `?`.
fn format_tree(plan: &RelationExpr, session: &Session) -> String {
    let inputs = Vec::from_iter(plan.list_inputs().into_iter().map(|input| format_tree(input, session)));
    match plan {
        RelationExpr::Get { collection, .. } => session.catalog.get_item(*collection).unwrap().name.item.clone(),
        RelationExpr::LocalGet { .. } => "_".to_owned(),
        RelationExpr::Filter { .. } if inputs[0].ends_with(char::is_alphabetic) => format!("{}*", inputs[0]),
        RelationExpr::BinaryJoin { kind, keys, .. } => {
            format!("({} {kind:?}{} {})", inputs[0], if keys.is_empty() { "?" } else { "" }, inputs[1])
        }
        _ => inputs.join(", "),
    }
}

/// Returns the trees of `sql` as a query and as a view.
fn format_trees(sql: &str) -> [String; 2] {
    let mut session = Session::new();
    session.execute(TABLES).unwrap();
    let Plan::Select(plan) = session.bind_statement(sql).plan else { panic!("{sql} is no query") };
    [optimize, optimize_dataflow]
        .map(|optimize| format_tree(&optimize(plan.relation.clone(), &session.catalog), &session))
}

#[test]
fn filtered_dimensions_are_not_joined_with_each_other() {
    let trees = format_trees(
        "SELECT FROM buyers b, sellers s, sales WHERE b.id = buyer AND s.id = seller
         AND b.status = 1 AND b.nation = 1 AND s.status = 1 AND s.nation = 1",
    );
    assert_eq!(trees, ["((buyers* Inner sales) Inner sellers*)"; 2]);
}

#[test]
fn table_with_both_keys_precedes_a_many_to_many_join() {
    let trees = format_trees(
        "SELECT FROM nations n, buyers b, sellers s, sales
         WHERE b.id = buyer AND s.id = seller AND b.nation = s.nation AND s.nation = n.id AND region = 'Asia'",
    );
    assert_eq!(trees, ["(((nations* Inner buyers) Inner sales) Inner sellers)"; 2]);
}

#[test]
fn subqueries_and_left_joins_take_part_in_the_order() {
    let [_, view] =
        format_trees("SELECT FROM sales JOIN buyers b ON b.id = buyer WHERE nation IN (SELECT id FROM nations)");
    assert_eq!(view, "(sales Inner (buyers Semi nations))");
    let [query, view] = format_trees(
        "SELECT * FROM sales LEFT JOIN sellers s ON s.id = seller JOIN buyers b ON b.id = buyer WHERE b.status = 1",
    );
    assert_eq!([query, view], ["((buyers* Inner sales) Left sellers)", "((sales Inner buyers*) Left sellers)"]);
}

#[test]
fn subquery_that_can_fail_or_is_volatile_stays_above_the_join() {
    let sql = "SELECT FROM sales JOIN buyers b ON b.id = buyer WHERE ? IN (SELECT id FROM nations)";
    assert_eq!(format_trees(&sql.replace('?', "1 / nation"))[1], "((sales Inner buyers) Semi nations)");
    assert_eq!(format_trees(&sql.replace('?', "nation + random()"))[0], "((sales Inner buyers) Semi nations)");
}

#[test]
fn outer_joins_are_reduced_or_removed() {
    for (sql, expected) in [
        ("SELECT at FROM sales LEFT JOIN buyers b ON b.id = buyer LEFT JOIN nations n ON n.id = nation", "sales"),
        ("SELECT at FROM sales LEFT JOIN buyers b ON b.nation = buyer", "(sales Left buyers)"),
        (
            "SELECT FROM nations n FULL JOIN buyers b ON n.id = nation JOIN sales ON b.id = buyer AND at > n.id",
            "((nations Inner buyers) Inner sales)",
        ),
    ] {
        assert_eq!(format_trees(sql), [expected; 2], "{sql}");
    }
}

#[test]
fn disjunction_filters_each_input_that_all_its_branches_restrict_without_errors() {
    let sql = "SELECT FROM sales JOIN buyers b ON b.id = buyer WHERE (at > 1 AND ? > 1) OR (at < 0 AND status > 2)";
    assert_eq!(format_trees(&sql.replace('?', "nation")), ["(sales* Inner buyers*)"; 2]);
    assert_eq!(format_trees(&sql.replace('?', "1 / nation")), ["(sales* Inner buyers)"; 2]);
}
