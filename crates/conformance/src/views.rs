//! Queries that are maintained as materialized views, and the comparison of the views with the queries.

use tokio_postgres::Client;

use crate::Report;
use crate::pair::{Pair, execute_statement, fetch_answer, sort_answer};

/// The query of each view. View `n` is called `maintained_n`.
#[derive(Default)]
pub(crate) struct MaintainedViews {
    queries: Vec<String>,
}

impl MaintainedViews {
    pub fn count_views(&self) -> usize {
        self.queries.len()
    }

    /// Creates a view of `query`, which must be valid. A refusal is a difference.
    pub async fn create_view(&mut self, pair: &Pair, query: &str, report: &mut Report) -> anyhow::Result<()> {
        let column_count = pair.tidemark.prepare(query).await?.columns().len();
        let columns: Vec<_> = (0..column_count).map(|index| format!("c{index}")).collect();
        let sql =
            format!("CREATE MATERIALIZED VIEW maintained_{} ({}) AS {query}", self.queries.len(), columns.join(", "));
        match fetch_answer(&pair.tidemark, &sql).await? {
            Ok(_) => {
                self.queries.push(query.to_owned());
                report.view_count += 1;
            }
            Err(error) => report.differences.push(format!("{sql}\n  failed with {error:?}")),
        }
        Ok(())
    }

    /// Compares each view on `tidemark` with the current result of its query on `reference`.
    pub async fn compare_views(
        &self,
        tidemark: &Client,
        reference: &Client,
        report: &mut Report,
    ) -> anyhow::Result<()> {
        for (index, query) in self.queries.iter().enumerate() {
            let expected = sort_answer(fetch_answer(reference, query).await?);
            let actual = sort_answer(fetch_answer(tidemark, &format!("TABLE maintained_{index}")).await?);
            report.view_read_count += 1;
            report.compare_answers(&format!("as a materialized view: {query}"), &expected, &actual);
        }
        Ok(())
    }

    pub async fn drop_views(&mut self, tidemark: &Client) -> anyhow::Result<()> {
        let names: Vec<_> = (0..self.queries.len()).map(|index| format!("maintained_{index}")).collect();
        self.queries.clear();
        if names.is_empty() {
            return Ok(());
        }
        execute_statement(tidemark, &format!("DROP MATERIALIZED VIEW {}", names.join(", "))).await
    }
}
