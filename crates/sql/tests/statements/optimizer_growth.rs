//! The optimizer and the stage planner keep a plan that the binder accepts within bounds.

use tidemark_catalog::{HotKeys, PhysicalPlan};
use tidemark_expr::{RelationExpr, ScalarExpr};
use tidemark_sql::Plan;
use tidemark_sql::limits::MAX_PLAN_DEPTH;
use tidemark_sql::optimizer::{optimize, plan_stages};

use crate::Session;

/// Runs `test` with the stack of a node's threads.
fn run_with_node_stack(test: fn()) {
    std::thread::Builder::new().stack_size(32 << 20).spawn(test).unwrap().join().unwrap();
}

fn optimize_query(query: &str) -> RelationExpr {
    let session = Session::new();
    let Plan::Select(plan) = session.bind_statement(query).plan else { panic!("not a query") };
    optimize(plan.relation, &session.catalog)
}

fn plan_view(query: &str) -> Option<PhysicalPlan> {
    let mut session = Session::new();
    session.execute(&format!("CREATE MATERIALIZED VIEW planned AS {query}")).unwrap();
    plan_stages(&session.catalog, session.get_item("planned"), &HotKeys::new())
}

fn count_bytes(plan: &RelationExpr) -> usize {
    postcard::to_stdvec(plan).unwrap().len()
}

/// Returns the most operators and expression nodes on one path of `plan`.
fn measure_depth(plan: &RelationExpr) -> usize {
    fn measure_scalar_depth(scalar: &ScalarExpr) -> usize {
        let mut depth = 0;
        scalar.visit_children(|child| depth = depth.max(measure_scalar_depth(child)));
        depth + 1
    }
    let scalars = plan.list_scalars().into_iter().map(measure_scalar_depth);
    1 + scalars.chain(plan.list_inputs().into_iter().map(measure_depth)).max().unwrap_or(0)
}

/// Returns the `WITH` queries `q0` to `q{count}`. Each but the first is `template`, with its predecessor for `{}`.
fn chain_queries(template: &str, count: usize) -> String {
    let queries =
        (0..count).map(|index| format!(", q{} AS ({})", index + 1, template.replace("{}", &format!("q{index}"))));
    format!("WITH q0 AS (SELECT shipment AS n FROM notes){}", String::from_iter(queries))
}

fn unite_queries(query: &str, count: usize) -> String {
    vec![query; count].join(" UNION ALL ")
}

#[test]
fn group_keys_make_a_condition_neither_large_nor_deep() {
    run_with_node_stack(|| {
        let tripling = chain_queries("SELECT n # (n | n) AS n FROM {} GROUP BY 1", 11);
        assert!(count_bytes(&optimize_query(&format!("{tripling} SELECT n FROM q11 WHERE n <> 5"))) < 1 << 20);
        let nesting = chain_queries(&format!("SELECT n{} AS n FROM {{}} GROUP BY 1", " # 3".repeat(100)), 20);
        let depth = measure_depth(&optimize_query(&format!("{nesting} SELECT n FROM q20 WHERE n <> 5")));
        assert!(depth < 2 * MAX_PLAN_DEPTH, "{depth}");
    });
}

#[test]
fn a_long_list_of_keys_still_passes_a_group_key() {
    let keys = Vec::from_iter((0..50_000).map(|key| key.to_string())).join(",");
    let query = format!("SELECT * FROM (SELECT id # 1 AS n, count(*) FROM shipments GROUP BY 1) g WHERE n IN ({keys})");
    assert!(matches!(optimize_query(&query), RelationExpr::Reduce { .. }));
}

#[test]
fn a_long_literal_is_not_multiplied() {
    let literal = "repeat('y', 2000000)";
    let joins = String::from_iter((0..100).map(|index| format!(" JOIN notes n{index} USING (note)")));
    let references = vec!["note"; 60].join(" || ");
    let constant_readers = unite_queries("SELECT * FROM constant", 100);
    let queries = [
        (format!("SELECT * FROM ({}) u WHERE note <> {literal}", unite_queries("SELECT note FROM notes", 100)), 4),
        (format!("SELECT 1 FROM notes{joins} WHERE note = {literal}"), 140),
        (format!("SELECT * FROM (SELECT note || {literal} AS note FROM notes) n WHERE {references} <> ''"), 4),
        (format!("WITH constant AS (SELECT {literal}) {constant_readers}"), 4),
    ];
    for (index, (query, max_megabytes)) in queries.into_iter().enumerate() {
        let byte_count = count_bytes(&optimize_query(&query));
        assert!(byte_count < max_megabytes * 1_000_000, "query {index} has {byte_count} bytes");
    }
}

#[test]
fn a_chain_of_bindings_is_not_inlined_to_any_depth() {
    run_with_node_stack(|| {
        let windows = Vec::from_iter((0..30).map(|index| format!("count(*) OVER (PARTITION BY n # {index})")));
        let chain = chain_queries(&format!("SELECT {} AS n FROM {{}}", windows.join(" # ")), 30);
        let depth = measure_depth(&optimize_query(&format!("{chain} TABLE q30")));
        assert!(depth < 2 * MAX_PLAN_DEPTH, "{depth}");
    });
}

#[test]
fn a_view_is_not_split_if_that_copies_too_much() {
    run_with_node_stack(|| {
        let read_binding = |reader_count| {
            let readers = unite_queries("TABLE long", reader_count);
            plan_view(&format!("WITH long AS (SELECT * FROM notes WHERE note <> repeat('y', 1000000)) {readers}"))
        };
        assert!(read_binding(2).is_some() && read_binding(60).is_none());
        let partition_by_keys = |part_count: usize| {
            let doubling = (0..8).fold(unite_queries("SELECT shipment AS n FROM notes", 40), |input, _| {
                format!("SELECT n # n AS n FROM ({input}) u")
            });
            let key = Vec::from_iter((0..part_count).map(|index| format!("n # {index}"))).join(", ");
            plan_view(&format!("SELECT rank() OVER (PARTITION BY {key} ORDER BY n) FROM ({doubling}) u"))
        };
        assert!(partition_by_keys(1).is_some() && partition_by_keys(40).is_none());
    });
}
