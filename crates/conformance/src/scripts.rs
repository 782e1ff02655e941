//! Runs SQL scripts on both servers and compares every statement: rows, result column names and types, parameter
//! types and SQLSTATE. A script holds no expected output; PostgreSQL provides it.
//!
//! A statement ends with a semicolon at the end of a line. Rows are compared in order if the statement has an
//! `ORDER BY` outside all parentheses, or follows the line `-- order: on`. After the line `-- views: on`, each valid
//! query is also maintained as a materialized view, which is compared again after every later write, until
//! `-- views: off`.

use std::path::PathBuf;

use tokio_postgres::Client;

use crate::mutation::Mutator;
use crate::pair::{Answer, Pair, classify_error, fetch_answer, sort_answer};
use crate::sqllogictest::list_files;
use crate::views::MaintainedViews;
use crate::{Endpoints, Report};

/// The parameters of a run.
#[derive(Clone, Debug, clap::Args)]
pub struct Config {
    /// A file, or a directory that is searched recursively for `*.sql`.
    pub path: PathBuf,
    /// Also compares this many mutations of each script's queries, at `-- views: on`. Some of them leave the
    /// choice of rows or of an error open, so each difference needs a review.
    #[arg(long, default_value_t = 0)]
    pub mutation_count: u64,
    /// The seed of the mutations.
    #[arg(long, default_value_t = 1)]
    pub seed: u64,
}

/// Runs every script in a schema of its own.
pub async fn run_suite(endpoints: &Endpoints, config: &Config) -> anyhow::Result<Report> {
    let mut report = Report::default();
    for path in list_files(&config.path, &["sql"])? {
        let pair = Pair::connect(endpoints, "script".to_owned()).await?;
        run_script(&pair, &std::fs::read_to_string(path)?, config, &mut report).await?;
        pair.drop_schema().await?;
    }
    Ok(report)
}

fn remove_comments(chunk: &str) -> String {
    chunk.trim().lines().filter(|line| !line.starts_with("--")).collect::<Vec<_>>().join("\n")
}

/// Returns the statements of a script.
pub fn split_statements(text: &str) -> Vec<String> {
    text.split(";\n").map(remove_comments).collect()
}

async fn run_script(pair: &Pair, text: &str, config: &Config, report: &mut Report) -> anyhow::Result<()> {
    let (mut views, mut creates_views) = (MaintainedViews::default(), false);
    let mut compares_order = false;
    for chunk in text.split(";\n") {
        compares_order |= chunk.contains("-- order: on");
        if chunk.contains("-- views: ") {
            views.drop_views(&pair.tidemark).await?;
            creates_views = chunk.contains("-- views: on");
            if creates_views && config.mutation_count > 0 {
                compare_mutations(pair, text, config, report).await?;
            }
        }
        let sql = &remove_comments(chunk);
        let (is_query, is_write) = (is_query(sql), is_write(sql));
        let is_valid =
            !sql.is_empty() && compare_statement(pair, sql, is_query || is_write, compares_order, report).await?;
        if is_write {
            report.change_count += 1;
            views.compare_views(&pair.tidemark, &pair.postgres, report).await?;
        } else if is_query && is_valid && creates_views {
            views.create_view(pair, sql, report).await?;
        }
    }
    Ok(())
}

fn is_write(sql: &str) -> bool {
    ["INSERT", "UPDATE", "DELETE"].iter().any(|keyword| sql.contains(keyword))
}

fn is_query(sql: &str) -> bool {
    ["SELECT", "WITH", "VALUES", "TABLE", "("].iter().any(|keyword| sql.starts_with(keyword)) && !is_write(sql)
}

/// Compares the mutations that PostgreSQL executes and Tidemark supports. No mutation may cause an internal error.
async fn compare_mutations(pair: &Pair, text: &str, config: &Config, report: &mut Report) -> anyhow::Result<()> {
    pair.execute_on_both("SET statement_timeout = '2s'").await?;
    let statements = split_statements(text);
    let mut mutator = Mutator::new(statements.iter().map(String::as_str).filter(|sql| is_query(sql)), config.seed);
    for sql in (0..config.mutation_count).map(|_| mutator.generate_statement()) {
        let (expected, actual) =
            tokio::try_join!(fetch_answer(&pair.postgres, &sql), fetch_answer(&pair.tidemark, &sql))?;
        let state = actual.as_ref().err().map_or("", |failure| &failure.state);
        // Tidemark's `numeric` has a smaller range, and its grammar omits some obsolete forms.
        if (expected.is_err() || matches!(state, "0A000" | "22003" | "42601")) && !state.starts_with("XX") {
            report.skipped_count += 1;
        } else {
            report.query_count += 1;
            report.compare_answers(&sql, &sort_answer(expected), &sort_answer(actual));
        }
    }
    pair.execute_on_both("RESET statement_timeout").await
}

/// Returns whether both servers executed `sql` with the same result.
async fn compare_statement(
    pair: &Pair,
    sql: &str,
    has_description: bool,
    compares_order: bool,
    report: &mut Report,
) -> anyhow::Result<bool> {
    if has_description {
        let (expected, actual) =
            tokio::try_join!(describe_statement(&pair.postgres, sql), describe_statement(&pair.tidemark, sql))?;
        // The servers may raise the same error at different stages, so errors are compared after execution.
        if (expected.is_ok() && actual.is_ok()) || sql.contains("$1") {
            report.compare_answers(&format!("description of {sql}"), &expected, &actual);
        }
        if sql.contains("$1") {
            return Ok(false);
        }
    }
    let (mut expected, mut actual) =
        tokio::try_join!(fetch_answer(&pair.postgres, sql), fetch_answer(&pair.tidemark, sql))?;
    if !compares_order && !has_outer_order(sql) {
        (expected, actual) = (sort_answer(expected), sort_answer(actual));
    }
    report.query_count += 1;
    report.nonempty_count += u64::from(expected.as_ref().is_ok_and(|lines| lines.len() > 1));
    Ok(report.compare_answers(sql, &expected, &actual) && actual.is_ok())
}

async fn describe_statement(client: &Client, sql: &str) -> anyhow::Result<Answer> {
    Ok(classify_error(client.prepare(sql).await, sql)?.map(|statement| {
        let parameters = statement.params().iter().zip(1..).map(|(parameter, number)| format!("${number} {parameter}"));
        parameters
            .chain(statement.columns().iter().map(|column| format!("{} {}", column.name(), column.type_())))
            .collect()
    }))
}

fn has_outer_order(sql: &str) -> bool {
    sql.match_indices("ORDER BY")
        .any(|(index, _)| sql[..index].matches('(').count() == sql[..index].matches(')').count())
}
