//! One acknowledged change to the catalog, which shows whether the coordinators have lost commits.
//!
//! Running nodes ignore a leader whose catalog is older than theirs, so the workload sees such a loss only by
//! chance. A restarted frontend has only the leader's catalog, and needs no worker to read it.

use std::time::Duration;

use anyhow::{Context, bail, ensure};
use tokio::time::Instant;

use crate::history::Promise;
use crate::workload::{RECOVERY_TIMEOUT, Workload};

const READ_TIMEOUT: Duration = Duration::from_secs(1);
const RETRY_DELAY: Duration = Duration::from_millis(50);

/// A schema whose creation was acknowledged.
pub struct Witness<'a> {
    workload: &'a Workload,
    name: String,
}

impl<'a> Witness<'a> {
    /// Creates the schema through the first frontend.
    pub async fn create(workload: &'a Workload) -> anyhow::Result<Self> {
        let name = format!("witness_{}", workload.get_elapsed().as_micros());
        let connection = workload.connect(0, RECOVERY_TIMEOUT).await?;
        connection.execute_sql(&format!("CREATE SCHEMA {name}")).await.context("cannot create the witness")?;
        Ok(Self { workload, name })
    }

    /// Waits for the first answer of the frontend `frontend_index`. Only an answer without the schema is a
    /// violation of durability; no answer is an ordinary error.
    pub async fn check_visibility(&self, frontend_index: usize) -> anyhow::Result<()> {
        let (name, started_at) = (&self.name, Instant::now());
        let sql = format!("SELECT count(*) FROM pg_namespace WHERE nspname = '{name}'");
        loop {
            let read = async { self.workload.connect(frontend_index, READ_TIMEOUT).await?.query_integer(&sql).await };
            match read.await {
                Ok(0) => {
                    let description = format!("the acknowledged schema {name} is missing on a restarted frontend");
                    self.workload.report_violation(Promise::Durability, description);
                    bail!("the catalog has lost commits");
                }
                Ok(_) => return Ok(()),
                Err(failure) => ensure!(started_at.elapsed() < RECOVERY_TIMEOUT, "cannot read {name}: {failure}"),
            }
            tokio::time::sleep(RETRY_DELAY).await;
        }
    }
}
