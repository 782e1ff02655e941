//! A subquery that moves above a join does not make that join carry a JSON document.

use tidemark_expr::{Function, RelationExpr, ScalarExpr};
use tidemark_sql::Plan;
use tidemark_sql::optimizer::optimize;

use crate::Session;

fn is_field_access(node: &ScalarExpr) -> bool {
    matches!(node, ScalarExpr::Call { function: Function::Builtin(builtin), .. } if builtin.get_name().starts_with("->"))
}

#[test]
fn the_fields_of_a_document_are_read_below_the_join() {
    let mut session = Session::new();
    session.execute("CREATE TABLE lanes (id int PRIMARY KEY, terms jsonb)").unwrap();
    for field in ["terms ->> 'carrier'", "terms -> 'carriers' -> 0"] {
        let lanes = format!("(SELECT id, (SELECT name FROM carriers WHERE id = ({field})::int) FROM lanes) l");
        for source in [format!("{lanes} JOIN shipments"), format!("shipments JOIN {lanes}")] {
            let query = format!("SELECT name FROM {source} ON carrier = l.id");
            let Plan::Select(select) = session.bind_statement(&query).plan else {
                panic!("{query} has no SELECT plan")
            };
            let mut access_count = 0;
            optimize(select.relation, &session.catalog).visit(&mut |operator: &RelationExpr| {
                if operator.list_scalars().into_iter().any(|scalar| scalar.contains(is_field_access)) {
                    assert_eq!(operator.list_collections(), [session.get_item("lanes").id].into(), "{query}");
                    access_count += 1;
                }
            });
            assert!(access_count > 0, "{query}");
        }
    }
}
