//! Checks that no retained time is missing. The reads of the sessions only sample those times.

use anyhow::Context;

use super::{RECOVERY_TIMEOUT, Workload};
use crate::history::Promise;
use crate::model::Relation;

impl Workload {
    /// Subscribes to each retained relation from the start of the run to the present, which fails at any gap.
    pub async fn check_retained_times(&self) -> anyhow::Result<()> {
        let connection = self.connect(0, RECOVERY_TIMEOUT).await?;
        let (since, upper) = (self.recorder.start_timestamp, connection.query_integer("SELECT mz_now()").await?);
        let relations = self.recorder.options.list_retained_relations().into_iter();
        // A subscription also ends at the first error of its view.
        for relation in relations.filter(|relation| !Relation::FALLIBLE.contains(relation)) {
            let sql = format!("SUBSCRIBE {} AS OF {since} UP TO {upper}", relation.get_name());
            match connection.execute_sql(&sql).await {
                Err(failure) if failure.code == "72000" => {
                    self.report_violation(Promise::Retention, format!("retained history has a gap: {sql}: {failure}"));
                }
                result => result.with_context(|| sql)?,
            }
        }
        Ok(())
    }
}
