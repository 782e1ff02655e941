//! Measures the frontend's CPU cost of the dashboard queries, without the network and the workers.
//!
//! Run it with `cargo run --release -p tidemark-query --example dashboard_cost`.

use std::hint::black_box;
use std::time::Instant;

use futures::FutureExt;
use tidemark_catalog::{Catalog, CatalogOp};
use tidemark_expr::ContextValue;
use tidemark_protocol::peek::Peek;
use tidemark_query::{PreparedQuery, ReadSource, RebuildPeeks, StatementContext, Transaction, WaitReport};
use tidemark_repr::{Datum, Row, RowBatch, SqlResult};
use tidemark_sql::plan::SelectPlan;
use tidemark_sql::{BindContext, Plan};

const VIEW_COUNT: usize = 30;
const REPEAT_COUNT: usize = 201;

/// Answers every peek with the same row.
struct ConstantSource(RowBatch);

impl ReadSource for ConstantSource {
    async fn peek_all(
        &self,
        _: &StatementContext<'_>,
        peeks: Vec<Peek>,
        _: RebuildPeeks<'_>,
    ) -> SqlResult<Vec<RowBatch>> {
        Ok(black_box(peeks).iter().map(|_| self.0.clone()).collect())
    }
}

fn bind_statement(catalog: &Catalog, sql: &str) -> SqlResult<Plan> {
    Ok(tidemark_sql::bind(catalog, &BindContext::default(), &tidemark_sql::parse(sql)?[0], &[])?.plan)
}

fn build_catalog() -> SqlResult<Catalog> {
    let mut catalog = Catalog::default();
    catalog
        .apply(&CatalogOp::CreateCluster { name: "main".to_owned(), replication_factor: 1, if_not_exists: false }, 0)?;
    let views = (0..VIEW_COUNT).map(|index| {
        format!(
            "CREATE MATERIALIZED VIEW v{index} AS SELECT k, count(*) AS n, max(a) AS a, max(s) AS s FROM t GROUP BY k"
        )
    });
    for sql in std::iter::once("CREATE TABLE t (k bigint, a bigint, s text)".to_owned()).chain(views) {
        if let Plan::Ddl(plan) = bind_statement(&catalog, &sql)? {
            catalog.apply_all(&plan.operations, 0)?;
        }
    }
    Ok(catalog)
}

/// Returns a join of all views, in which `build_key` gives the expression that each view's key equals.
fn build_join(kind: &str, build_key: impl Fn(usize) -> &'static str) -> String {
    let columns: Vec<String> = (0..VIEW_COUNT).map(|index| format!("v{index}.n, v{index}.s")).collect();
    let joins: String =
        (1..VIEW_COUNT).map(|index| format!(" {kind} v{index} ON v{index}.k = {}", build_key(index))).collect();
    format!("SELECT {} FROM v0{joins} WHERE v0.k = $1", columns.join(", "))
}

/// Returns the median time of one call of `work`, in microseconds.
fn measure_microseconds(call_count: u32, mut work: impl FnMut()) -> f64 {
    let measure_batch = |_| {
        let started_at = Instant::now();
        (0..call_count).for_each(|_| work());
        started_at.elapsed().as_secs_f64() * 1e6 / f64::from(call_count)
    };
    let mut times: Vec<f64> = (0..REPEAT_COUNT).map(measure_batch).collect();
    times.sort_by(f64::total_cmp);
    times[REPEAT_COUNT / 2]
}

fn main() -> SqlResult<()> {
    let catalog = build_catalog()?;
    let row = Row::pack([Datum::Int(7), Datum::Int(12_345), Datum::Int(7), Datum::Text("out for delivery")]);
    let source = ConstantSource([(row, 1)].into_iter().collect());
    let context = StatementContext {
        catalog: &catalog,
        timestamp: 1,
        parameters: &[Datum::Int(7)],
        values: &|_: &ContextValue| Ok(Row::EMPTY),
        system_rows: &[],
        memory_limit_bytes: usize::MAX,
        wait_report: &WaitReport::default(),
    };
    println!("{:<36}{:>14}{:>14}", "query", "plan (µs)", "execute (µs)");
    for (name, sql) in [
        ("one lookup, all columns", "SELECT * FROM v0 WHERE k = $1".to_owned()),
        ("one lookup, two columns", "SELECT n, s FROM v0 WHERE k = $1".to_owned()),
        ("inner join of 30 views", build_join("JOIN", |_| "v0.k")),
        ("left join of 30 views", build_join("LEFT JOIN", |_| "v0.k")),
        (
            "left join of 30 views, two rounds",
            build_join("LEFT JOIN", |index| if index % 2 == 0 { "v0.k" } else { "v0.a" }),
        ),
    ] {
        let Plan::Select(SelectPlan { relation, finishing, .. }) = bind_statement(&catalog, &sql)? else { continue };
        let prepare =
            || PreparedQuery::new(relation.clone(), finishing.clone(), &catalog, tidemark_catalog::DEFAULT_ROLE);
        let (query, transaction) = (prepare()?, Transaction::new(true));
        let plan_microseconds = measure_microseconds(5, || drop(black_box(prepare())));
        let execute = || {
            let rows = transaction.execute_query(&query, &context, &source).now_or_never();
            assert!(matches!(black_box(rows), Some(Ok(rows)) if rows.len() == 1));
        };
        let execute_microseconds = measure_microseconds(500, execute);
        println!("{name:<36}{plan_microseconds:>14.1}{execute_microseconds:>14.2}");
    }
    Ok(())
}
