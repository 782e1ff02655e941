//! Times this crate's parser against `sqlparser`, and the binder, on the statements of the main job.
//!
//! `cargo run --release -p tidemark-sql --example compare_parsers`

use std::hint::black_box;
use std::time::Instant;

use sqlparser::dialect::PostgreSqlDialect;
use tidemark_catalog::Catalog;
use tidemark_sql::{BindContext, Plan, bind, parse};

const VIEW_COUNT: usize = 30;

/// Returns the median time of `action` in microseconds.
fn measure_median_us<T>(action: impl Fn() -> T) -> f64 {
    let measure = |_| {
        let started_at = Instant::now();
        black_box(action());
        started_at.elapsed()
    };
    let mut durations: Vec<_> = (0..2001).map(measure).collect();
    durations.sort();
    durations[durations.len() / 2].as_secs_f64() * 1e6
}

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let (mut catalog, context) = (Catalog::default(), BindContext::default());
    for index in 0..VIEW_COUNT {
        let text =
            format!("CREATE TABLE view_{index} (id bigint PRIMARY KEY, total numeric, row_count bigint, status text)");
        if let Plan::Ddl(ddl) = bind(&catalog, &context, &parse(&text)?[0], &[])?.plan {
            catalog.apply_all(&ddl.operations, 1)?;
        }
    }
    let columns: String = (1..VIEW_COUNT).map(|index| format!(", v{index}.total, v{index}.row_count")).collect();
    let joins: String =
        (1..VIEW_COUNT).map(|index| format!(" LEFT JOIN view_{index} v{index} ON v{index}.id = v0.id")).collect();
    let rows: String = (1..1000).map(|index| format!(", ({index}, {index}.25, 7, 'in transit')")).collect();
    println!("{:<22}{:>14}{:>10}{:>10}", "median, microseconds", "sqlparser", "parse", "bind");
    for (name, text) in [
        ("lookup by key", "SELECT total, row_count FROM view_0 WHERE id = 12345".to_owned()),
        ("join of 30 views", format!("SELECT v0.id{columns} FROM view_0 v0{joins} WHERE v0.id = 12345")),
        ("INSERT of 1,000 rows", format!("INSERT INTO view_0 VALUES (0, 0, 0, ''){rows}")),
    ] {
        let statement = parse(&text)?.remove(0);
        bind(&catalog, &context, &statement, &[])?;
        let reference_us = measure_median_us(|| sqlparser::parser::Parser::parse_sql(&PostgreSqlDialect {}, &text));
        let parse_us = measure_median_us(|| parse(&text));
        let bind_us = measure_median_us(|| bind(&catalog, &context, &statement, &[]));
        println!("{name:<22}{reference_us:>14.1}{parse_us:>10.1}{bind_us:>10.1}");
    }
    Ok(())
}
