//! A copy of a running deployment that continues by itself.

use std::time::Duration;

use anyhow::Context;

use super::Injector;
use crate::history::Promise;
use crate::workload::{Connection, Failure, RECOVERY_TIMEOUT};

/// A query that has a result at every time, so that only its token can make a resume fail.
const SUBSCRIBE_SQL: &str = "SUBSCRIBE (SELECT 1)";
/// Longer than the delay between the commit of a cut and its publication.
const DIVERGENCE_TIME: Duration = Duration::from_secs(2);

/// Returns a resume token of the present.
async fn fetch_token(connection: &Connection) -> anyhow::Result<String> {
    let as_of = connection.query_integer("SELECT mz_now()").await?;
    let sql = format!("{SUBSCRIBE_SQL} WITH (RESUME TOKEN) AS OF {as_of} UP TO {}", as_of + 1);
    Ok(connection.query_text(&sql).await?.pop().context("a subscription has no progress row")?.swap_remove(2))
}

/// Returns whether the deployment of `connection` resumes from `token`.
async fn accepts_token(connection: &Connection, token: &str) -> Result<bool, Failure> {
    match connection.execute_sql(&format!("{SUBSCRIBE_SQL} WITH (RESUME AFTER = '{token}') UP TO mz_now() + 1")).await {
        Err(failure) if failure.code == "72000" => Ok(false),
        result => result.map(|()| true),
    }
}

impl Injector<'_> {
    /// Starts a copy of all data directories. Both deployments must accept a resume token from before the copy, and each
    /// must refuse the later tokens of the other.
    pub(super) async fn fork_deployment(&self) -> anyhow::Result<()> {
        let original = self.workload.connect(0, RECOVERY_TIMEOUT).await?;
        let shared_token = fetch_token(&original).await?;
        let name = format!("fork-{}", self.workload.get_elapsed().as_micros());
        let cluster = self.cluster.start_fork(&self.cluster.get_data_directory(self.node).with_file_name(name)).await?;
        let fork = cluster.get_frontends()?.connect(0, self.workload.get_schema(), RECOVERY_TIMEOUT).await?;
        tokio::time::sleep(DIVERGENCE_TIME).await;
        let deployments = [("the original", original), ("the fork", fork)];
        let mut tokens = vec![(None, shared_token)];
        for (name, connection) in &deployments {
            tokens.push((Some(name), fetch_token(connection).await?));
        }
        for (name, connection) in &deployments {
            for (source, token) in &tokens {
                let is_accepted = accepts_token(connection, token).await?;
                if is_accepted != source.is_none_or(|source| source == name) {
                    let source = source.unwrap_or(&"before the fork");
                    let description = format!("on {name}, is_accepted = {is_accepted} for token {token} from {source}");
                    self.workload.report_violation(Promise::ExactlyOnce, description);
                }
            }
        }
        Ok(())
    }
}
