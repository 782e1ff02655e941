//! A predicate that prevented an error in a materialized view of an earlier release still does.

use tidemark_expr::RelationExpr;
use tidemark_sql::optimizer::{optimize_dataflow, optimize_subset};

use crate::Session;
use crate::load_errors::replace_text;

/// Returns whether the view `v` filters the input of its aggregate, in its dataflow and when it is recomputed.
fn list_guard_flags(session: &Session) -> [bool; 2] {
    let (plan, catalog) = (&session.get_item("v").as_materialized_view().unwrap().plan, &session.catalog);
    [optimize_dataflow(plan.clone(), catalog), optimize_subset(plan.clone(), Vec::new(), catalog)].map(|plan| {
        let mut has_filter = false;
        plan.visit(&mut |operator| {
            if let RelationExpr::Reduce { input, .. } = operator {
                input.visit(&mut |operator| has_filter |= matches!(operator, RelationExpr::Filter { .. }));
            }
        });
        has_filter
    })
}

#[test]
fn a_slow_predicate_passes_only_a_barrier_that_an_earlier_release_stored() {
    let totals = "WITH totals AS MATERIALIZED (SELECT note, sum(60 / shipment) FROM notes GROUP BY note)";
    for predicate in [format!("note NOT LIKE '{}%'", "void ".repeat(60)), "lower(note) <> 'void'".to_owned()] {
        let mut session = Session::new();
        session
            .execute(&format!("CREATE MATERIALIZED VIEW v AS {totals} SELECT * FROM totals WHERE {predicate}"))
            .unwrap();
        assert_eq!(list_guard_flags(&session), [false; 2], "{predicate}");
        session.catalog = replace_text(&session.catalog, "is_leakproof", "absent_field");
        assert_eq!(list_guard_flags(&session), [true; 2], "{predicate}");
    }
}

#[test]
fn a_comparison_with_a_computed_key_guards_the_aggregates() {
    let build_totals = |key| format!("(SELECT {key} AS k, sum(60 / shipment) FROM notes GROUP BY 1)");
    for query in [
        format!("SELECT * FROM carriers JOIN {} t ON k = id WHERE id = 5", build_totals("shipment + 1")),
        format!("SELECT * FROM carriers LEFT JOIN {} t ON k = id WHERE id > 1", build_totals("shipment + 1")),
        "SELECT * FROM carriers LEFT JOIN (SELECT upper(note) AS k, sum(60 / shipment)
            FROM (SELECT DISTINCT * FROM notes) n GROUP BY 1) t ON k = name WHERE name = 'A'"
            .to_owned(),
        format!("SELECT * FROM ({} EXCEPT SELECT '', 0) t WHERE k <> 'void'", build_totals("lower(note)")),
    ] {
        let mut session = Session::new();
        session.execute(&format!("CREATE MATERIALIZED VIEW v AS {query}")).unwrap();
        assert_eq!(list_guard_flags(&session), [true; 2], "{query}");
    }
}
