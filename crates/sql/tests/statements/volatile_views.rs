//! A correlated subquery repeats a volatile view for each outer row only if that can change its result.

use tidemark_sql::Plan;

use crate::Session;

#[test]
fn a_subquery_repeats_a_view_only_if_it_reads_a_volatile_call() {
    let mut session = Session::new();
    let views = "CREATE VIEW tagged AS SELECT *, random() AS tag FROM notes;
        CREATE VIEW joined AS SELECT shipment, name, tag FROM tagged JOIN carriers ON name = note;
        CREATE VIEW sampled AS SELECT shipment FROM tagged WHERE tag < 0.5";
    session.execute(views).unwrap();
    for (subquery, expected) in [
        ("SELECT count(*) FROM tagged WHERE shipment < c.id", false),
        ("SELECT max(name) FROM (SELECT *, tag + 1 FROM joined) j WHERE shipment < c.id", false),
        ("SELECT note FROM (SELECT * FROM tagged WHERE shipment < c.id ORDER BY note LIMIT 1) t", false),
        ("SELECT max(x) FROM (SELECT *, tag + 1 AS x FROM joined) j WHERE shipment < c.id", true),
        ("SELECT note FROM tagged WHERE shipment < c.id ORDER BY tag LIMIT 1", true),
        ("SELECT count(*) FROM (SELECT DISTINCT * FROM tagged WHERE shipment < c.id) t", true),
        ("SELECT count(*) FROM sampled WHERE shipment < c.id", true),
    ] {
        let Plan::Select(select) = session.bind_statement(&format!("SELECT ({subquery}) FROM carriers c")).plan else {
            panic!("{subquery} has no SELECT plan")
        };
        let mut call_count = 0;
        select.relation.visit(&mut |operator| {
            call_count += operator.list_scalars().into_iter().filter(|scalar| scalar.is_volatile()).count()
        });
        // The second call generates the identifier of each outer row.
        assert_eq!(call_count > 1, expected, "{subquery}");
    }
}
