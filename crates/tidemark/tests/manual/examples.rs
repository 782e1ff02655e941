//! Runs the `sql` blocks of a page in order, on an empty deployment, as psql would.
//!
//! The rows that a block returns must equal the `text` block after it, which has the output of `psql --quiet`. A block
//! without one must return no result. The comparison ignores padding and the values of the column `mz_timestamp`.
//!
//! A statement ends at a line that ends with `;` or `\gset`, and the input of a `COPY` at the line `\.`. A block that
//! starts with [`SECOND_SESSION_COMMENT`] runs on another connection.

use std::collections::BTreeMap;

use bytes::Bytes;
use futures::SinkExt;
use pulldown_cmark::{CodeBlockKind, Event, Parser, Tag, TextMergeStream};
use tokio_postgres::{Client, SimpleQueryMessage};

use super::{get_repository_path, read_page};
use crate::common::{TIMEOUT, TestCluster};

const SECOND_SESSION_COMMENT: &str = "-- In the second session";

struct Example {
    script: String,
    expected_output: String,
}

fn parse_examples(markdown: &str) -> Vec<Example> {
    let events: Vec<_> = TextMergeStream::new(Parser::new(markdown)).collect();
    let mut examples = Vec::new();
    for pair in events.windows(2) {
        if let [Event::Start(Tag::CodeBlock(CodeBlockKind::Fenced(language))), Event::Text(text)] = pair {
            match language.as_ref() {
                "sql" => examples.push(Example { script: text.to_string(), expected_output: String::new() }),
                "text" => examples.last_mut().expect("a text block follows a sql block").expected_output += text,
                _ => {}
            }
        }
    }
    examples
}

/// Returns the header, rows and footer of each result in `output`, without padding and with `mz_timestamp` masked.
fn normalize_output(output: &str) -> Vec<String> {
    let mut lines = Vec::new();
    for result in output.split("\n\n") {
        let has_timestamps = result.trim_start().starts_with("mz_timestamp");
        for line in result.lines().filter(|line| !line.starts_with("---")) {
            let mut cells: Vec<_> = line.split('|').map(str::trim).collect();
            if has_timestamps && cells[0].parse::<u64>().is_ok() {
                cells[0] = "<timestamp>";
            }
            lines.push(cells.join("|"));
        }
    }
    lines
}

/// Formats the result of one statement as psql does, apart from the alignment.
fn format_result(messages: &[SimpleQueryMessage]) -> String {
    let rows: Vec<Vec<&str>> = (messages.iter())
        .filter_map(|message| match message {
            SimpleQueryMessage::RowDescription(columns) => Some(columns.iter().map(|column| column.name()).collect()),
            SimpleQueryMessage::Row(row) => Some((0..row.len()).map(|index| row.get(index).unwrap_or("")).collect()),
            _ => None,
        })
        .collect();
    let Some(row_count) = rows.len().checked_sub(1) else { return String::new() };
    let table: String = rows.iter().map(|cells| cells.join("|") + "\n").collect();
    format!("{table}({row_count} {})\n\n", if row_count == 1 { "row" } else { "rows" })
}

struct Session {
    client: Client,
    /// The values that `\gset` has stored, by their reference such as `:start_time`.
    variables: BTreeMap<String, String>,
}

impl Session {
    async fn connect(cluster: &TestCluster) -> Self {
        Self { client: cluster.connect(0).await, variables: BTreeMap::new() }
    }

    /// Runs each statement of `script` by itself, and returns the printed results.
    async fn run_script(&mut self, script: &str) -> Result<String, tokio_postgres::Error> {
        let (mut output, mut statement) = (String::new(), String::new());
        let mut lines = script.split_inclusive('\n');
        while let Some(line) = lines.next() {
            // The descending order substitutes a name before any of its prefixes.
            statement += &self.variables.iter().rfold(line.to_owned(), |line, (name, value)| line.replace(name, value));
            if let Some(query) = statement.strip_suffix("\\gset\n") {
                self.store_variables(query).await?;
            } else if !statement.ends_with(";\n") {
                continue;
            } else if statement.contains("FROM STDIN") {
                let input: String = lines.by_ref().take_while(|line| *line != "\\.\n").collect();
                let mut sink = std::pin::pin!(self.client.copy_in(&statement).await?);
                sink.send(Bytes::from(input)).await?;
                sink.finish().await?;
            } else {
                output += &format_result(&self.client.simple_query(&statement).await?);
            }
            statement.clear();
        }
        assert!(statement.trim().is_empty(), "the last statement has no terminator: {statement}");
        Ok(output)
    }

    async fn store_variables(&mut self, query: &str) -> Result<(), tokio_postgres::Error> {
        for message in self.client.simple_query(query).await? {
            let SimpleQueryMessage::Row(row) = message else { continue };
            for (index, column) in row.columns().iter().enumerate() {
                self.variables.insert(format!(":{}", column.name()), row.get(index).unwrap().to_owned());
            }
        }
        Ok(())
    }
}

async fn check_examples(relative_path: &str) {
    let examples = parse_examples(&read_page(&get_repository_path(relative_path)));
    assert!(examples.iter().any(|example| !example.expected_output.is_empty()), "{relative_path} shows no result");
    let cluster = TestCluster::start_small();
    let mut sessions = [Session::connect(&cluster).await, Session::connect(&cluster).await];
    for Example { script, expected_output } in examples {
        let session = &mut sessions[usize::from(script.starts_with(SECOND_SESSION_COMMENT))];
        let result = tokio::time::timeout(TIMEOUT, session.run_script(&script)).await;
        let Ok(Ok(output)) = result else { panic!("{relative_path}: {result:?} for\n{script}") };
        assert_eq!(normalize_output(&output), normalize_output(&expected_output), "{relative_path}:\n{script}");
    }
}

#[tokio::test]
async fn readme_prints_the_documented_results() {
    check_examples("README.md").await;
}

#[tokio::test]
async fn tutorial_prints_the_documented_results() {
    check_examples("docs/guide/tutorial.md").await;
}

#[tokio::test]
async fn cookbook_prints_the_documented_results() {
    check_examples("docs/guide/cookbook.md").await;
}
