//! A session on each server, and the comparison of their answers.

use std::fmt;

use anyhow::Context;
use tokio_postgres::{Client, NoTls, SimpleQueryMessage};

/// A report shows at most this many differences, and this many rows of each.
const MAX_SHOWN_COUNT: usize = 12;

/// The connection strings of the two servers.
#[derive(Clone, Debug)]
pub struct Endpoints {
    /// A Tidemark frontend.
    pub tidemark: String,
    /// The reference.
    pub postgres: String,
}

/// The outcome of a suite.
#[derive(Debug, Default)]
pub struct Report {
    /// The one-shot queries whose answers were compared.
    pub query_count: u64,
    /// The queries among them that returned at least one row.
    pub nonempty_count: u64,
    /// The generated queries that PostgreSQL refused or did not finish.
    pub skipped_count: u64,
    /// The materialized views that were created.
    pub view_count: u64,
    /// The reads of materialized views that were compared.
    pub view_read_count: u64,
    /// The writing statements that were applied.
    pub change_count: u64,
    /// A description of each difference.
    pub differences: Vec<String>,
}

impl Report {
    pub(crate) fn merge(&mut self, other: Self) {
        self.query_count += other.query_count;
        self.nonempty_count += other.nonempty_count;
        self.skipped_count += other.skipped_count;
        self.view_count += other.view_count;
        self.view_read_count += other.view_read_count;
        self.change_count += other.change_count;
        self.differences.extend(other.differences);
    }

    /// Records a difference if `actual` is not `expected`, and returns whether they are equal.
    pub(crate) fn compare_answers(&mut self, subject: &str, expected: &Answer, actual: &Answer) -> bool {
        let difference = match (expected, actual) {
            (Ok(expected), Ok(actual)) if expected == actual => return true,
            (Err(expected), Err(actual)) if expected.state == actual.state => return true,
            (Ok(expected), Ok(actual)) => describe_row_difference(expected, actual),
            _ => {
                let summarize = |answer: &Answer| answer.as_ref().map(Vec::len).map_err(Clone::clone);
                format!("expected {:?}\n  got {:?}", summarize(expected), summarize(actual))
            }
        };
        self.differences.push(format!("{subject}\n  {difference}"));
        false
    }
}

fn describe_row_difference(expected: &[String], actual: &[String]) -> String {
    let subtract = |rows: &[String], removed: &[String]| {
        let mut rows = rows.to_vec();
        for row in removed {
            if let Some(index) = rows.iter().position(|candidate| candidate == row) {
                rows.remove(index);
            }
        }
        rows.truncate(MAX_SHOWN_COUNT);
        rows
    };
    let (missing, extra) = (subtract(expected, actual), subtract(actual, expected));
    format!("expected {} rows, got {}\n  missing {missing:?}\n  extra {extra:?}", expected.len(), actual.len())
}

impl fmt::Display for Report {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let mut shortest: Vec<&String> = self.differences.iter().collect();
        shortest.sort_by_key(|difference| difference.len());
        shortest.iter().take(MAX_SHOWN_COUNT).try_for_each(|difference| writeln!(formatter, "{difference}\n"))?;
        let Self { query_count, nonempty_count, skipped_count, view_count, view_read_count, change_count, .. } = self;
        write!(
            formatter,
            "{query_count} queries ({nonempty_count} with rows, {skipped_count} more skipped), {view_count} views, \
             {view_read_count} view reads, {change_count} changes: {} differences",
            self.differences.len()
        )
    }
}

/// An error that a server returned.
#[derive(Clone, Debug)]
pub(crate) struct Failure {
    pub(crate) state: String,
    pub(crate) message: String,
}

/// The rows of a statement, each as its text values joined by `|`.
pub(crate) type Answer = Result<Vec<String>, Failure>;

/// A session on each server, in a schema of the same name.
pub(crate) struct Pair {
    pub(crate) tidemark: Client,
    pub(crate) postgres: Client,
    schema: String,
}

impl Pair {
    /// Connects, and replaces `schema` with an empty one on both servers.
    pub(crate) async fn connect(endpoints: &Endpoints, schema: String) -> anyhow::Result<Self> {
        let pair = Self {
            tidemark: connect(&endpoints.tidemark).await?,
            postgres: connect(&endpoints.postgres).await?,
            schema,
        };
        pair.drop_schema().await?;
        pair.execute_on_both(&format!("CREATE SCHEMA {}", pair.schema)).await?;
        pair.execute_on_both(&format!("SET search_path = {}", pair.schema)).await?;
        Ok(pair)
    }

    pub(crate) async fn drop_schema(&self) -> anyhow::Result<()> {
        self.execute_on_both(&format!("DROP SCHEMA IF EXISTS {} CASCADE", self.schema)).await
    }

    /// Runs `sql`, which must succeed, on both servers.
    pub(crate) async fn execute_on_both(&self, sql: &str) -> anyhow::Result<()> {
        tokio::try_join!(execute_statement(&self.postgres, sql), execute_statement(&self.tidemark, sql))?;
        Ok(())
    }
}

async fn connect(url: &str) -> anyhow::Result<Client> {
    let (client, connection) =
        tokio_postgres::connect(url, NoTls).await.with_context(|| format!("could not connect to {url}"))?;
    tokio::spawn(connection);
    Ok(client)
}

/// Runs `sql`, which must succeed.
pub(crate) async fn execute_statement(client: &Client, sql: &str) -> anyhow::Result<()> {
    match fetch_answer(client, sql).await? {
        Ok(_) => Ok(()),
        Err(Failure { state, message }) => anyhow::bail!("{sql} failed with {state}: {message}"),
    }
}

/// Separates an error that the server returned from a lost connection.
pub(crate) fn classify_error<T>(
    result: Result<T, tokio_postgres::Error>,
    sql: &str,
) -> anyhow::Result<Result<T, Failure>> {
    match result {
        Ok(value) => Ok(Ok(value)),
        Err(error) => match error.as_db_error() {
            Some(error) => {
                Ok(Err(Failure { state: error.code().code().to_owned(), message: error.message().to_owned() }))
            }
            None => Err(anyhow::Error::new(error).context(format!("the connection failed during {sql}"))),
        },
    }
}

/// Runs `sql` and returns its rows in order, followed by the row count of its command tag.
pub(crate) async fn fetch_answer(client: &Client, sql: &str) -> anyhow::Result<Answer> {
    let format_message = |message: SimpleQueryMessage| match message {
        SimpleQueryMessage::Row(row) => {
            Some((0..row.len()).map(|index| row.get(index).unwrap_or("NULL")).collect::<Vec<_>>().join("|"))
        }
        SimpleQueryMessage::CommandComplete(row_count) => Some(format!("({row_count} rows)")),
        _ => None,
    };
    let messages = classify_error(client.simple_query(sql).await, sql)?;
    Ok(messages.map(|messages| messages.into_iter().filter_map(format_message).collect()))
}

/// Sorts the rows of `answer`, for a statement whose order is unspecified.
pub(crate) fn sort_answer(mut answer: Answer) -> Answer {
    answer.iter_mut().for_each(|rows| rows.sort());
    answer
}
