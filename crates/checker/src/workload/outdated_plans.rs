//! Writes that start on a frontend which has not heard of an acknowledged `GRANT` or `REVOKE`.
//!
//! Such a write does not ask the oracle. The sessions of the workload rarely start one in the few milliseconds in which
//! that matters, so a fault holds the news back until the write has started.

use std::time::Duration;

use tokio::time::{Instant, sleep};

use super::connection::Failure;
use super::plan_reuser::INSUFFICIENT_PRIVILEGE;
use super::{RECOVERY_TIMEOUT, Workload};
use crate::history::Promise;

/// The time in which a write reaches its frontend and is planned.
const WRITE_START_DELAY: Duration = Duration::from_millis(30);

impl Workload {
    /// Alternately grants and revokes a privilege for `duration`, and after each change writes through the frontend
    /// `frontend_index`. `set_feed_blocked` controls whether that frontend hears from the coordinators.
    pub async fn write_with_outdated_plans(
        &self,
        frontend_index: usize,
        duration: Duration,
        set_feed_blocked: impl Fn(bool),
    ) -> Result<(), Failure> {
        let schema = &self.recorder.schema;
        // The role and the table have the same name.
        let name = format!("{schema}_writer_{}", self.get_elapsed().as_micros());
        let operator = self.connect(frontend_index + 1, RECOVERY_TIMEOUT).await?;
        let frontends = self.recorder.frontends.create_login_role(&operator, &name).await?;
        operator.execute_sql(&format!("CREATE TABLE {name} (id bigint PRIMARY KEY, marker bigint)")).await?;
        operator
            .execute_sql(&format!("GRANT USAGE ON SCHEMA {schema} TO {name}; GRANT ALL ON {name} TO {name}"))
            .await?;
        let writer = frontends.connect(frontend_index, schema, RECOVERY_TIMEOUT).await?;
        let sql = format!("INSERT INTO {name} VALUES (0, 0) ON CONFLICT (id) DO UPDATE SET marker = excluded.marker");
        let statement = writer.prepare_sql(&sql).await?;

        let changes =
            [(format!("REVOKE ALL ON {name} FROM {name}"), false), (format!("GRANT ALL ON {name} TO {name}"), true)];
        let deadline = Instant::now() + duration;
        for (ddl, is_allowed) in changes.iter().cycle().take_while(|_| Instant::now() < deadline) {
            set_feed_blocked(true);
            operator.execute_sql(ddl).await.inspect_err(|_| set_feed_blocked(false))?;
            let unblock_feed = async {
                sleep(WRITE_START_DELAY).await;
                set_feed_blocked(false);
            };
            match tokio::join!(writer.query_prepared::<0>(&statement, &[]), unblock_feed).0 {
                Err(failure) if failure.is_outcome_unknown() => {}
                Err(failure) if failure.code != INSUFFICIENT_PRIVILEGE => return Err(failure),
                response if response.is_ok() != *is_allowed => {
                    self.report_violation(Promise::RealTimeOrder, format!("after {ddl}, {sql} returned {response:?}"));
                }
                _ => {}
            }
        }
        Ok(())
    }
}
