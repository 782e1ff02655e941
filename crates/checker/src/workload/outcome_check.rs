//! Resolves unknown outcomes by the documented procedures. Each runs beside its session, whose operations continue.

use std::sync::Arc;
use std::time::Duration;

use rand::RngExt;
use tokio::time::timeout;

use super::connection::{Connection, Failure};
use super::session::Session;
use super::{RECOVERY_TIMEOUT, Recorder};
use crate::history::{Outcome, Promise};
use crate::model::{Key, Timestamp};

/// Bounds the connections that a long outage leaves open.
const MAX_CHECKS_PER_SESSION: usize = 2;
/// The documented lifetime of an attempt of up to 5 MB.
const LIFETIME_MS: usize = 11_000;
const BYTES_PER_LIFETIME_MS: usize = 5_000;
const RETRY_DELAY: Duration = Duration::from_millis(200);
/// An attempt on a connection that a fault has cut takes its whole timeout, and the next one then has as long.
const FINAL_CHECK_TIMEOUT: Duration = RECOVERY_TIMEOUT.saturating_mul(2);

/// A commit that ended with 40003 or without a response.
pub struct UnknownCommit {
    pub transaction_id: i64,
    /// One of the written keys, beside which the transaction has a receipt.
    pub key: Key,
    pub failure: Failure,
}

enum Procedure {
    /// With the deadline, for another session to continue if this one is lost.
    SameSession(Box<Connection>, Timestamp),
    AsOfDeadline(Timestamp),
    TerminateSession {
        process_id: i64,
    },
}

impl Session {
    /// Starts to resolve the last commit of `connection`, whose server session is `process_id`, if its outcome is unknown.
    pub fn start_outcome_check(&mut self, connection: Connection, process_id: i64) {
        while self.outcome_checks.try_join_next().is_some() {}
        let Some(commit) = self.unknown_commit.take().filter(|_| self.outcome_checks.len() < MAX_CHECKS_PER_SESSION)
        else {
            return;
        };
        let procedure = match parse_deadline(&commit.failure.message) {
            _ if commit.failure.code == Failure::NO_RESPONSE => Procedure::TerminateSession { process_id },
            Some(deadline) if self.random.random() => Procedure::SameSession(Box::new(connection), deadline),
            Some(deadline) => Procedure::AsOfDeadline(deadline),
            None => return self.report_violation(Promise::Atomicity, format!("no deadline in {}", commit.failure)),
        };
        self.outcome_checks.spawn(self.recorder.clone().resolve_outcome(commit, procedure, self.frontend_index + 1));
    }

    /// Waits for the running checks after the last fault, if the workload requires their success.
    pub async fn finish_outcome_checks(&mut self) {
        let join_checks = async { while self.outcome_checks.join_next().await.is_some() {} };
        if self.recorder.options.awaits_outcome_checks && timeout(FINAL_CHECK_TIMEOUT, join_checks).await.is_err() {
            let description = format!("a check of an unknown outcome did not succeed within {FINAL_CHECK_TIMEOUT:?}");
            self.report_violation(Promise::Availability, description);
        }
    }
}

fn parse_deadline(message: &str) -> Option<Timestamp> {
    message.split_once("until timestamp ")?.1.split_once(':')?.0.parse().ok()
}

impl Recorder {
    /// Repeats `procedure` until it succeeds or its session ends, and records an absent transaction.
    async fn resolve_outcome(
        self: Arc<Self>,
        commit: UnknownCommit,
        mut procedure: Procedure,
        first_frontend_index: usize,
    ) {
        let UnknownCommit { transaction_id, key: Key { table, bucket, .. }, .. } = commit;
        let table = table.get_name();
        let sql = format!("SELECT count(*) FROM {table}_receipts WHERE bucket = {bucket} AND id = {transaction_id}");
        for frontend_index in first_frontend_index.. {
            match self.count_receipts(&sql, &procedure, frontend_index).await {
                Ok(0) => {
                    let mut history = self.history.lock();
                    let transaction = history.transactions.iter_mut().rfind(|recorded| recorded.id == transaction_id);
                    transaction.expect("the commit is recorded").outcome = Outcome::FoundAbsent;
                    return;
                }
                Ok(_) => return,
                Err(failure) if !failure.is_transient() => {
                    let description = format!("the check of an unknown outcome, {sql}, failed with {failure}");
                    return self.report_violation(Promise::Availability, description);
                }
                Err(failure) => {
                    if let (Procedure::SameSession(_, deadline), Failure::NO_RESPONSE) = (&procedure, &*failure.code) {
                        procedure = Procedure::AsOfDeadline(*deadline);
                    }
                    tokio::time::sleep(RETRY_DELAY).await;
                }
            }
        }
    }

    async fn count_receipts(&self, sql: &str, procedure: &Procedure, frontend_index: usize) -> Result<i64, Failure> {
        let connect = || self.frontends.connect(frontend_index, &self.schema, RECOVERY_TIMEOUT);
        match procedure {
            Procedure::SameSession(connection, _) => connection.query_integer(sql).await,
            Procedure::AsOfDeadline(deadline) => {
                connect().await?.query_integer(&format!("{sql} AS OF {deadline}")).await
            }
            Procedure::TerminateSession { process_id } => {
                connect().await?.terminate_and_query(*process_id, self.options.max_bulk_bytes, sql).await
            }
        }
    }
}

impl Connection {
    /// Terminates the session `process_id`. Then it runs `sql`, which returns one integer, past the deadline of any
    /// transaction of `byte_size` of that session.
    pub async fn terminate_and_query(&self, process_id: i64, byte_size: usize, sql: &str) -> Result<i64, Failure> {
        self.execute_sql(&format!("SELECT pg_terminate_backend({process_id})")).await?;
        self.query_integer(&format!("{sql} AS OF mz_now() + {}", LIFETIME_MS + byte_size / BYTES_PER_LIFETIME_MS)).await
    }
}
