//! The 22 TPC-H queries as materialized views under a stream of inserts and deletes.
//!
//! Each table is cut into slices. The run starts with the first slice of every table missing. Each step
//! inserts the missing slice and deletes the next one, of orders with their line items and of the
//! dimensions alike. After each step, every view and its one-shot query must equal PostgreSQL's answer.
//! At the end, the views are read again `AS OF` the time of each step.

use std::fmt::Display;
use std::pin::pin;

use anyhow::Context;
use futures::SinkExt;
use tokio_postgres::Client;
use tpchgen::distribution::Distributions;
use tpchgen::generators::{
    CustomerGenerator, LineItemGenerator, NationGenerator, OrderGenerator, PartGenerator, PartSuppGenerator,
    RegionGenerator, SupplierGenerator,
};
use tpchgen::text::TextPool;

use crate::pair::{Answer, Pair, execute_statement, fetch_answer, sort_answer};
use crate::{Endpoints, Report};

/// The parameters of the suite.
#[derive(Clone, Debug, clap::Args)]
pub struct Config {
    /// The TPC-H scale factor. 1 is 6 million line items.
    #[arg(long, default_value_t = 0.01)]
    pub scale_factor: f64,
    /// The number of rounds of inserts and deletes.
    #[arg(long, default_value_t = 4)]
    pub step_count: u64,
}

/// A prime, so that the sparse order keys spread over all slices.
const SLICE_COUNT: u64 = 11;
/// The size of the text that comments are cut from. The standard 300 MiB take seconds to generate.
const TEXT_POOL_BYTES: i32 = 4 << 20;

/// The name, columns and primary key of each table. The first column decides the slice.
const TABLES: [(&str, &str, &str); 8] = [
    ("region", "r_regionkey int, r_name text, r_comment text", "r_regionkey"),
    ("nation", "n_nationkey int, n_name text, n_regionkey int, n_comment text", "n_nationkey"),
    (
        "supplier",
        "s_suppkey int, s_name text, s_address text, s_nationkey int, s_phone text, s_acctbal numeric(15,2), s_comment text",
        "s_suppkey",
    ),
    (
        "part",
        "p_partkey int, p_name text, p_mfgr text, p_brand text, p_type text, p_size int, p_container text, \
         p_retailprice numeric(15,2), p_comment text",
        "p_partkey",
    ),
    (
        "partsupp",
        "ps_partkey int, ps_suppkey int, ps_availqty int, ps_supplycost numeric(15,2), ps_comment text",
        "ps_partkey, ps_suppkey",
    ),
    (
        "customer",
        "c_custkey int, c_name text, c_address text, c_nationkey int, c_phone text, c_acctbal numeric(15,2), \
         c_mktsegment text, c_comment text",
        "c_custkey",
    ),
    (
        "orders",
        "o_orderkey bigint, o_custkey int, o_orderstatus text, o_totalprice numeric(15,2), o_orderdate date, \
         o_orderpriority text, o_clerk text, o_shippriority int, o_comment text",
        "o_orderkey",
    ),
    (
        "lineitem",
        "l_orderkey bigint, l_partkey int, l_suppkey int, l_linenumber int, l_quantity numeric(15,2), \
         l_extendedprice numeric(15,2), l_discount numeric(15,2), l_tax numeric(15,2), l_returnflag text, \
         l_linestatus text, l_shipdate date, l_commitdate date, l_receiptdate date, l_shipinstruct text, \
         l_shipmode text, l_comment text",
        "l_orderkey, l_linenumber",
    ),
];

/// The substitution parameters of each query, separated by `|`. They are the specification's validation
/// values, except where those select nothing at a small scale factor (17, 18 and 20).
const PARAMETERS: [&str; 22] = [
    "90",
    "15|BRASS|EUROPE",
    "BUILDING|1995-03-15",
    "1993-07-01",
    "ASIA|1994-01-01",
    "1994-01-01|0.06|24",
    "FRANCE|GERMANY",
    "BRAZIL|AMERICA|ECONOMY ANODIZED STEEL",
    "green",
    "1993-10-01",
    "GERMANY|0.0001",
    "MAIL|SHIP|1994-01-01",
    "special|requests",
    "1995-09-01",
    "1996-01-01",
    "Brand#45|MEDIUM POLISHED|49|14|23|45|19|3|36|9",
    "Brand#23|MED BAG",
    "250",
    "Brand#12|Brand#23|Brand#34|1|10|20",
    "f|1994-01-01|CANADA",
    "SAUDI ARABIA",
    "13|31|23|29|30|18|17",
];

/// Returns the statements of query `number` with its parameters. Only query 15 has more than one.
fn build_statements(number: usize) -> anyhow::Result<Vec<String>> {
    let template =
        tpchgen::q_and_a::queries::query(number as i32).with_context(|| format!("there is no query {number}"))?;
    let mut text = template.replace("day (3)", "day").replace("revenue:s", "revenue");
    let values: Vec<&str> = PARAMETERS[number - 1].split('|').collect();
    for (index, value) in values.iter().enumerate().rev() {
        text = text.replace(&format!(":{}", index + 1), value);
    }
    let statements =
        text.split(';').map(str::trim).filter(|statement| !statement.is_empty() && !statement.starts_with("drop"));
    Ok(statements.map(str::to_owned).collect())
}

/// Returns the rows of each of [`TABLES`] as lines of `COPY` text.
fn generate_tables(scale_factor: f64) -> [Vec<String>; 8] {
    fn format_lines(rows: impl Iterator<Item = impl Display>) -> Vec<String> {
        rows.map(|row| format!("{}\n", row.to_string().trim_end_matches('|'))).collect()
    }
    let distributions = Distributions::static_default();
    let text_pool = TextPool::new(TEXT_POOL_BYTES, distributions);
    macro_rules! generate {
        ($generator:ident $(, $argument:expr)*) => {
            format_lines($generator::new_with_distributions_and_text_pool($($argument,)* distributions, &text_pool).iter())
        };
    }
    [
        generate!(RegionGenerator),
        generate!(NationGenerator),
        generate!(SupplierGenerator, scale_factor, 1, 1),
        generate!(PartGenerator, scale_factor, 1, 1),
        format_lines(PartSuppGenerator::new_with_text_pool(scale_factor, 1, 1, &text_pool).iter()),
        generate!(CustomerGenerator, scale_factor, 1, 1),
        generate!(OrderGenerator, scale_factor, 1, 1),
        generate!(LineItemGenerator, scale_factor, 1, 1),
    ]
}

fn compute_slice(line: &str) -> u64 {
    line.split('|').next().and_then(|key| key.parse::<u64>().ok()).unwrap_or(0) % SLICE_COUNT
}

async fn copy_lines(client: &Client, table: &str, text: String) -> anyhow::Result<()> {
    let mut sink = pin!(client.copy_in(&format!("COPY {table} FROM STDIN WITH (DELIMITER '|')")).await?);
    for chunk in text.as_bytes().chunks(1 << 16) {
        sink.send(bytes::Bytes::copy_from_slice(chunk)).await?;
    }
    sink.finish().await.with_context(|| format!("could not load {table}"))?;
    Ok(())
}

async fn insert_slice(pair: &Pair, table: &str, lines: &[String], slice: u64) -> anyhow::Result<()> {
    let text: String = lines.iter().filter(|line| compute_slice(line) == slice).map(String::as_str).collect();
    tokio::try_join!(copy_lines(&pair.postgres, table, text.clone()), copy_lines(&pair.tidemark, table, text))?;
    Ok(())
}

async fn load_tables(pair: &Pair, rows: &[Vec<String>]) -> anyhow::Result<()> {
    for ((table, columns, key), lines) in TABLES.iter().zip(rows) {
        let definition = format!("CREATE TABLE {table} ({columns}, PRIMARY KEY ({key}))");
        let partitioning = match *table {
            "orders" => "PARTITION BY HASH (o_orderkey) PARTITIONS 4",
            "lineitem" => "PARTITION BY HASH (l_orderkey) PARTITIONS 4",
            _ => "",
        };
        execute_statement(&pair.postgres, &definition).await?;
        execute_statement(&pair.tidemark, &format!("{definition} {partitioning}")).await?;
        for slice in 0..SLICE_COUNT {
            if slice != 0 || is_static(table) {
                insert_slice(pair, table, lines, slice).await?;
            }
        }
    }
    execute_statement(&pair.postgres, "CREATE INDEX ON lineitem (l_partkey, l_suppkey); ANALYZE").await
}

/// Deleting a region or a nation would leave most queries without rows.
fn is_static(table: &str) -> bool {
    matches!(table, "region" | "nation")
}

/// Inserts the slice that `step` is missing and deletes the next one, in one transaction.
async fn apply_step(pair: &Pair, rows: &[Vec<String>], step: u64, report: &mut Report) -> anyhow::Result<()> {
    pair.execute_on_both("BEGIN").await?;
    for ((table, _, key), lines) in TABLES.iter().zip(rows).filter(|((table, ..), _)| !is_static(table)) {
        insert_slice(pair, table, lines, step % SLICE_COUNT).await?;
        let column = key.split(',').next().unwrap_or(key);
        pair.execute_on_both(&format!(
            "DELETE FROM {table} WHERE {column} % {SLICE_COUNT} = {}",
            (step + 1) % SLICE_COUNT
        ))
        .await?;
        report.change_count += 2;
    }
    pair.execute_on_both("COMMIT").await
}

/// Compares every view and query now, and returns the timestamp with the expected answers.
async fn compare_queries(
    pair: &Pair,
    queries: &[String],
    report: &mut Report,
) -> anyhow::Result<(String, Vec<Answer>)> {
    let mut answers = Vec::new();
    for (query, number) in queries.iter().zip(1..) {
        let (expected, actual) =
            tokio::try_join!(fetch_answer(&pair.postgres, query), fetch_answer(&pair.tidemark, query))?;
        let expected = sort_answer(expected);
        report.compare_answers(&format!("query {number}"), &expected, &sort_answer(actual));
        let actual = sort_answer(fetch_answer(&pair.tidemark, &format!("SELECT * FROM q{number}")).await?);
        report.compare_answers(&format!("view q{number}"), &expected, &actual);
        report.query_count += 1;
        report.view_read_count += 1;
        let is_data = |row: &String| !row.starts_with('(') && row != "NULL";
        report.nonempty_count += u64::from(expected.as_ref().is_ok_and(|rows| rows.iter().any(is_data)));
        answers.push(expected);
    }
    let rows = fetch_answer(&pair.tidemark, "SELECT mz_now() FROM region LIMIT 1").await?.ok();
    Ok((rows.and_then(|rows| rows.into_iter().next()).context("mz_now() returned no row")?, answers))
}

/// Runs the suite in the schema `tpch`.
pub async fn run_suite(endpoints: &Endpoints, config: &Config) -> anyhow::Result<Report> {
    let pair = Pair::connect(endpoints, "tpch".to_owned()).await?;
    let rows = generate_tables(config.scale_factor);
    load_tables(&pair, &rows).await?;
    let (mut report, mut queries) = (Report::default(), Vec::new());
    for number in 1..=PARAMETERS.len() {
        let mut statements = build_statements(number)?;
        let query = statements.pop().with_context(|| format!("query {number} is empty"))?;
        for statement in statements {
            pair.execute_on_both(&statement).await?;
        }
        let definition = format!("CREATE MATERIALIZED VIEW q{number} WITH (RETAIN HISTORY FOR '1h') AS {query}");
        execute_statement(&pair.tidemark, &definition).await?;
        report.view_count += 1;
        queries.push(query);
    }
    let mut history = vec![compare_queries(&pair, &queries, &mut report).await?];
    for step in 0..config.step_count {
        apply_step(&pair, &rows, step, &mut report).await?;
        history.push(compare_queries(&pair, &queries, &mut report).await?);
    }
    for (timestamp, answers) in history {
        for (expected, number) in answers.iter().zip(1..) {
            let query = format!("SELECT * FROM q{number} AS OF {timestamp}");
            report.compare_answers(&query, expected, &sort_answer(fetch_answer(&pair.tidemark, &query).await?));
            report.view_read_count += 1;
        }
    }
    pair.drop_schema().await?;
    Ok(report)
}
