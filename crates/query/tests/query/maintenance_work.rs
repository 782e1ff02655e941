//! The work of views whose obvious plan is quadratic, counted at two sizes of their tables.

use tidemark_dataflow::Dataflow;
use tidemark_expr::{MfpEvaluator, RelationExpr};
use tidemark_repr::work::{Work, measure_work};
use tidemark_repr::{Datum, Row, UpdateBatch};
use tidemark_sql::optimizer::plan_view;

use crate::database::Database;

/// Inserts the rows with `ids` into every table, and returns the work of that step.
fn insert_rows(dataflow: &mut Dataflow, timestamp: u64, ids: std::ops::Range<i64>) -> Work {
    let build_row = |id| {
        let list = Row::pack([id, id + 1, id].map(Datum::Int));
        (Row::pack([id, id % 2, id, 3 * id].map(Datum::Int).into_iter().chain([Datum::Array(&list)])), 1)
    };
    let batch = UpdateBatch::new(timestamp, ids.map(build_row).collect());
    let apply_batch = || {
        for (index, source) in dataflow.get_sources().to_vec().into_iter().enumerate() {
            dataflow.push(index, &MfpEvaluator::new(source.mfp).evaluate_batch(&batch)).unwrap();
        }
        assert_eq!(dataflow.step(timestamp).unwrap().errors, []);
    };
    measure_work(apply_batch).1
}

/// Returns the work for a snapshot of `row_count` rows, and for the third row after it.
fn measure_plan(plan: &RelationExpr, row_count: i64) -> [Work; 2] {
    let mut dataflow = Dataflow::new(plan).unwrap();
    let snapshot_work = insert_rows(&mut dataflow, 1, 0..row_count);
    insert_rows(&mut dataflow, 2, row_count..row_count + 2);
    [snapshot_work, insert_rows(&mut dataflow, 3, row_count + 2..row_count + 3)]
}

/// Asserts that the work of each of `queries` is about linear for a snapshot, and about constant for a change.
async fn check_scaling(queries: &[&str]) {
    let columns = "(id int PRIMARY KEY, kind int, at int, other int, list int[])";
    let mut failures = Vec::new();
    for query in queries {
        let script =
            format!("CREATE TABLE l {columns}; CREATE TABLE r {columns}; CREATE MATERIALIZED VIEW v AS {query}");
        let catalog = Database::new(&script).await.catalog;
        let plan = plan_view(catalog.find_item("public", "v").unwrap().as_materialized_view().unwrap(), &catalog);
        let [small, large] = [204, 1632].map(|row_count| measure_plan(&plan, row_count));
        if large[0] > 16 * small[0] || large[1] > 2 * small[1] {
            failures.push(format!("{query}: {small:?} and {large:?}"));
        }
    }
    assert!(failures.is_empty(), "{}", failures.join("\n"));
}

#[tokio::test]
async fn conditions_without_a_plain_equality_get_keys() {
    check_scaling(&[
        "SELECT l.id, r.at FROM l JOIN r ON l.at IS NOT DISTINCT FROM r.at",
        "SELECT l.id, r.at FROM l FULL JOIN r ON l.at = r.at OR (l.at IS NULL AND r.at IS NULL)",
        "SELECT l.id, r.at FROM l JOIN r ON l.at = r.at OR l.other = r.at OR r.other IS NULL",
        "SELECT l.id, r.at FROM l LEFT JOIN r ON l.kind = r.kind AND l.at IN (r.at, r.other)",
        "SELECT id FROM l WHERE EXISTS (SELECT FROM r WHERE l.at = r.other OR l.other = r.at)",
        "SELECT l.id, r.at FROM l JOIN r ON r.id = ANY (l.list)",
        "SELECT l.id, r.at FROM l LEFT JOIN r ON r.id = ANY (l.list)",
        "SELECT id FROM l WHERE NOT EXISTS (SELECT FROM r WHERE l.other = ANY (r.list))",
    ])
    .await;
}

#[tokio::test]
async fn quantified_subqueries_compare_few_pairs() {
    check_scaling(&[
        "SELECT id FROM l WHERE (at, kind) NOT IN (SELECT other, kind FROM r)",
        "SELECT id, (at, kind) IN (SELECT other, kind FROM r) AS is_found FROM l",
        "SELECT id FROM l WHERE at >= ALL (SELECT at FROM r)",
        "SELECT id, other < ANY (SELECT at FROM r) AS is_less FROM l",
        "SELECT id FROM l WHERE kind <> ANY (SELECT kind FROM r)",
        "SELECT id FROM l WHERE NOT EXISTS (SELECT FROM r WHERE r.kind = l.kind AND r.at > l.at)",
    ])
    .await;
}

#[tokio::test]
async fn changed_scalar_subquery_visits_only_the_rows_that_cross_it() {
    check_scaling(&[
        "SELECT id FROM l WHERE at > (SELECT avg(at) FROM r)",
        "SELECT id FROM l WHERE at * 2 <= (SELECT max(at + 1) * 0.5 FROM r)",
        "SELECT id FROM l WHERE at < (SELECT at FROM r ORDER BY id DESC LIMIT 1) - 10",
        "SELECT id FROM l WHERE at < (SELECT 0.2 * avg(at) FROM r WHERE r.kind = l.kind)",
    ])
    .await;
}

#[tokio::test]
async fn band_and_as_of_joins_visit_only_near_rows() {
    check_scaling(&[
        "SELECT l.id, r.at FROM l JOIN r ON l.kind = r.kind AND r.at BETWEEN l.at - 10 AND l.at",
        "SELECT l.id, r.at FROM l LEFT JOIN r ON r.at < l.at + 3 AND l.at < r.at + 3",
        "SELECT id FROM l WHERE NOT EXISTS (SELECT FROM r WHERE r.kind = l.kind AND r.at > l.at AND r.at < l.at + 5)",
        "SELECT id, s.other FROM l LEFT JOIN LATERAL
         (SELECT other FROM r WHERE r.kind = l.kind AND r.at <= l.at ORDER BY r.at DESC LIMIT 1) s ON true",
        "SELECT id, (SELECT other * 2 FROM r WHERE r.at < l.at ORDER BY r.at DESC LIMIT 1 OFFSET 1) AS previous FROM l",
        "SELECT id, (SELECT max(at) FROM r WHERE r.kind = l.kind AND r.at < l.at) FROM l",
        "SELECT DISTINCT ON (l.id) l.id, r.other FROM r JOIN l ON r.kind = l.kind AND r.at >= l.at ORDER BY l.id, r.at",
    ])
    .await;
}

#[tokio::test]
async fn ranks_and_running_totals_skip_unchanged_rows() {
    check_scaling(&[
        "SELECT * FROM (SELECT id, rank() OVER (ORDER BY at DESC) FROM l) s WHERE rank <= 10",
        "SELECT id FROM (SELECT id, dense_rank() OVER (PARTITION BY kind ORDER BY at / 4 DESC) n FROM l) s WHERE n = 2",
        "SELECT id, count(*) OVER w, sum(other) OVER w, max(other) OVER w, lag(other) OVER w FROM l WINDOW w AS (ORDER BY at)",
        "SELECT id, sum(other::float8) OVER (PARTITION BY kind ORDER BY at ROWS UNBOUNDED PRECEDING) FROM l",
    ])
    .await;
}
