//! Runs the sqllogictest files of a directory, each query one-shot and as a materialized view.
//!
//! A record passes if Tidemark gives the answer in the file. Otherwise PostgreSQL, which executes the same
//! statements with plain views in the place of materialized views, decides: the record is an *exception* if
//! Tidemark agrees with PostgreSQL or refuses the statement, and a *difference* if it gives another answer.

mod format;

use std::path::{Path, PathBuf};

use anyhow::Context;
use format::{Expectation, Record, Rows, parse_records};
use tokio_postgres::{Client, SimpleQueryMessage};

use crate::pair::{Failure, Pair, classify_error, execute_statement, fetch_answer, sort_answer};
use crate::views::MaintainedViews;
use crate::{Endpoints, Report};

/// RisingWave's spellings, and what PostgreSQL has in their place.
const DIALECT_REPLACEMENTS: [(&str, &str); 2] = [(" append only", ""), (" double,", " double precision,")];
/// The views of at most this many consecutive queries exist at once.
const VIEW_BATCH_SIZE: usize = 50;

/// The parameters of a run.
#[derive(Clone, Debug, clap::Args)]
pub struct Config {
    /// A file, or a directory that is searched recursively for `*.slt` and `*.test`.
    pub path: PathBuf,
    /// Runs the queries only one-shot, without materialized views.
    #[arg(long)]
    pub skip_views: bool,
}

/// Runs every file in a schema of its own, and prints each exception with its reason.
pub async fn run_suite(endpoints: &Endpoints, config: &Config) -> anyhow::Result<Report> {
    let mut report = Report::default();
    for path in list_files(&config.path, &["slt", "test"])? {
        let records = parse_records(&std::fs::read_to_string(&path)?).with_context(|| path.display().to_string())?;
        let pair = Pair::connect(endpoints, "sqllogictest".to_owned()).await?;
        let mut run = FileRun { pair, views: MaintainedViews::default(), report: Report::default(), config };
        for record in records.iter().filter(|record| !is_engine_command(&record.sql)) {
            run.run_record(&format!("{}:{}", path.display(), record.line_number), record).await?;
        }
        run.check_views().await?;
        run.pair.drop_schema().await?;
        println!("{}: {} queries, {} views", path.display(), run.report.query_count, run.report.view_count);
        report.merge(run.report);
    }
    Ok(report)
}

/// Returns the files at or below `path` that have one of `extensions`, in order.
pub(crate) fn list_files(path: &Path, extensions: &[&str]) -> anyhow::Result<Vec<PathBuf>> {
    let (mut files, mut pending) = (Vec::new(), vec![path.to_owned()]);
    while let Some(next) = pending.pop() {
        if next.is_dir() {
            pending.extend(next.read_dir()?.flatten().map(|entry| entry.path()));
        } else if next.extension().is_some_and(|found| extensions.iter().any(|extension| found == *extension)) {
            files.push(next);
        }
    }
    anyhow::ensure!(!files.is_empty(), "{} holds no file with an extension of {extensions:?}", path.display());
    files.sort();
    Ok(files)
}

/// Returns whether `sql` is RisingWave's `FLUSH` or sets one of its settings. Strict reads need neither.
fn is_engine_command(sql: &str) -> bool {
    let sql = sql.to_lowercase();
    sql == "flush" || sql.starts_with("set rw_")
}

/// Returns `sql` with a plain view in the place of a materialized view, which PostgreSQL does not maintain.
fn replace_materialized_view(sql: &str) -> String {
    let replacements = [
        ("create materialized view if not exists", "create or replace view"),
        ("create materialized view", "create view"),
        ("drop materialized view", "drop view"),
    ];
    let found = replacements.iter().find(|(prefix, _)| sql.to_ascii_lowercase().starts_with(prefix));
    found.map_or_else(|| sql.to_owned(), |(prefix, replacement)| format!("{replacement}{}", &sql[prefix.len()..]))
}

async fn fetch_rows(client: &Client, sql: &str) -> anyhow::Result<Result<Rows, Failure>> {
    let to_values = |message| match message {
        SimpleQueryMessage::Row(row) => Some((0..row.len()).map(|index| row.get(index).map(str::to_owned)).collect()),
        _ => None,
    };
    Ok(classify_error(client.simple_query(sql).await, sql)?
        .map(|messages| messages.into_iter().filter_map(to_values).collect()))
}

struct FileRun<'a> {
    pair: Pair,
    views: MaintainedViews,
    report: Report,
    config: &'a Config,
}

impl FileRun<'_> {
    async fn run_record(&mut self, location: &str, record: &Record) -> anyhow::Result<()> {
        let sql = DIALECT_REPLACEMENTS.iter().fold(record.sql.clone(), |sql, (from, to)| sql.replace(from, to));
        let is_query = matches!(record.expectation, Expectation::Rows(_));
        if !is_query || self.views.count_views() == VIEW_BATCH_SIZE {
            self.check_views().await?;
        }
        let actual = fetch_rows(&self.pair.tidemark, &sql).await?;
        let is_expected = match (&record.expectation, &actual) {
            (Expectation::Rows(expected), Ok(rows)) => expected.matches(rows),
            (Expectation::Success, Ok(_)) | (Expectation::Failure, Err(_)) => true,
            _ => false,
        };
        if !is_expected || (!is_query && actual.is_ok()) {
            // PostgreSQL rolls back what Tidemark refused, so that both hold the same data.
            execute_statement(&self.pair.postgres, "BEGIN").await?;
            let reference = fetch_rows(&self.pair.postgres, &replace_materialized_view(&sql)).await?;
            execute_statement(&self.pair.postgres, if actual.is_ok() { "COMMIT" } else { "ROLLBACK" }).await?;
            if !is_expected {
                self.judge_mismatch(location, record, reference, actual.clone());
            }
        }
        if let (true, Ok(rows)) = (is_query, &actual) {
            self.report.query_count += 1;
            self.report.nonempty_count += u64::from(!rows.is_empty());
            if !self.config.skip_views {
                self.views.create_view(&self.pair, &sql, &mut self.report).await?;
            }
        }
        Ok(())
    }

    fn judge_mismatch(
        &mut self,
        location: &str,
        record: &Record,
        mut reference: Result<Rows, Failure>,
        mut actual: Result<Rows, Failure>,
    ) {
        let has_order = matches!(&record.expectation, Expectation::Rows(expected) if expected.is_ordered())
            && record.sql.to_lowercase().contains("order by");
        if !has_order {
            reference.iter_mut().chain(&mut actual).for_each(|rows| rows.sort());
        }
        match (reference, actual) {
            (Ok(reference), Ok(actual)) if reference == actual => {
                println!("{location}: PostgreSQL gives Tidemark's answer, not the file's")
            }
            (Err(_), Err(error)) => {
                println!("{location}: PostgreSQL refuses it too: {} {}", error.state, error.message)
            }
            (Ok(_), Err(error)) if !error.state.starts_with("XX") => {
                println!("{location}: refused: {} {}", error.state, error.message)
            }
            (reference, actual) => {
                self.report
                    .differences
                    .push(format!("{location}: {}\n  PostgreSQL {reference:?}\n  got {actual:?}", record.sql));
            }
        }
    }

    /// Compares the views with their queries after hydration, with all tables empty, and with the rows restored.
    /// Then drops them.
    async fn check_views(&mut self) -> anyhow::Result<()> {
        if self.views.count_views() == 0 {
            return Ok(());
        }
        let client = &self.pair.tidemark;
        let (mut deletions, mut insertions) = (Vec::new(), Vec::new());
        let tables =
            fetch_rows(client, "SELECT quote_ident(tablename) FROM pg_tables WHERE schemaname = current_schema")
                .await?;
        for table in tables.map_err(|error| anyhow::anyhow!(error.message))?.into_iter().flatten().flatten() {
            deletions.push(format!("DELETE FROM {table}"));
            for row in fetch_rows(client, &format!("TABLE {table}")).await?.unwrap_or_default() {
                let quote = |value: Option<String>| {
                    value.map_or("NULL".to_owned(), |text| format!("'{}'", text.replace('\'', "''")))
                };
                insertions.push(format!(
                    "INSERT INTO {table} VALUES ({})",
                    row.into_iter().map(quote).collect::<Vec<_>>().join(", ")
                ));
            }
        }
        for statements in [Vec::new(), deletions, insertions] {
            let outcome = sort_answer(fetch_answer(client, &statements.join(";")).await?);
            outcome.map_err(|error| anyhow::anyhow!("could not change the tables: {}", error.message))?;
            self.report.change_count += statements.len() as u64;
            self.views.compare_views(client, client, &mut self.report).await?;
        }
        self.views.drop_views(client).await
    }
}
