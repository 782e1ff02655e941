//! The execution of `EXPLAIN`.

use tidemark_query::ReadMeasurement;
use tidemark_repr::{CollectionId, Row, SqlError, SqlResult, SqlState};
use tokio::time::Instant;

use super::Session;
use super::portal::RowSource;
use super::prepare::Prepared;
use super::query::build_text_rows;
use super::timing::to_milliseconds;
use crate::protocol::CommandTag;
use crate::statement::{Action, Parsed};

impl Session {
    pub(super) async fn execute_explain(&mut self, prepared: &Prepared, parameters: &Row) -> SqlResult<RowSource> {
        let catalog = self.resolve_catalog().await?;
        let compiled = self.resolve_plan(prepared, &catalog)?;
        let text = match &compiled.action {
            Action::Explain(text) => text.clone(),
            Action::ExplainQuery(select) => {
                let planning = Box::pin(select.query.plan_with_statistics(&catalog, Some(&self.frontend.source)));
                self.connection.wait_for(planning).await?;
                select.query.explain(&catalog).join("\n")
            }
            Action::ExplainTimestamp(select) => self.explain_timestamp(select, parameters).await?,
            Action::AnalyzeQuery(query) => Box::pin(self.analyze_query(query, prepared, parameters)).await?,
            Action::AnalyzeView(view) => Box::pin(self.analyze_view(*view)).await?,
            _ => return Err(SqlError::internal("EXPLAIN was compiled to another statement")),
        };
        Ok(RowSource::new(compiled.columns.clone(), build_text_rows(text.lines()), CommandTag::Plain("EXPLAIN")))
    }

    async fn analyze_view(&mut self, view: CollectionId) -> SqlResult<String> {
        let metadata = self.frontend.node.control.get_metadata();
        let name = &metadata.catalog.require_item(view)?.name;
        if !metadata.catalog.may_inspect_collection(&self.settings.bind_context.user, view) {
            let error = SqlError::new(SqlState::INSUFFICIENT_PRIVILEGE, format!("permission denied to analyze {name}"));
            return Err(error.with_hint("It needs SELECT on the view and on all tables below it."));
        }
        self.timeline.discard_oracle_answer();
        let profiles = self.connection.wait_for(self.frontend.workers.fetch_profiles(view)).await?;
        Ok(crate::view_profile::format_profiles(view, &profiles, &metadata))
    }

    /// Runs `query` with the `parameters` of its `explanation`, and returns its plan with the measurements.
    async fn analyze_query(
        &mut self,
        query: &std::sync::Arc<Parsed>,
        explanation: &Prepared,
        parameters: &Row,
    ) -> SqlResult<String> {
        let (start, hints) =
            (Instant::now(), Vec::from_iter(explanation.compiled.parameter_types.iter().copied().map(Some)));
        let prepared = self.prepare_statement(query, &hints).await?.with_variable_columns();
        let planning_time = start.elapsed();
        self.waits.is_analyzing = true;
        let rows = self.open_rows(&prepared, parameters).await;
        self.waits.is_analyzing = false;
        let rows = rows?;
        let (buffered_count, row_count) = (rows.rows.len() as u64, self.skip_rows(rows).await?);
        let (execution_time, catalog) = (start.elapsed() - planning_time, self.resolve_catalog().await?);
        let compiled = prepared.get_replacement().unwrap_or(prepared.compiled);
        let mut lines = compiled.as_select()?.query.explain(&catalog);
        if !self.may_see_reads(&compiled) {
            lines.push("Reads: not shown, because the role may not read all inputs".to_owned());
        } else if buffered_count == row_count {
            lines.extend(self.waits.reads.iter().map(|read| self.describe_read(read)));
        } else {
            lines.push("Reads: not measured, because the result is streamed".to_owned());
        }
        lines.push(format!("Result Rows: {row_count}"));
        let times =
            [("Oracle Wait", self.waits.oracle_time), ("Planning", planning_time), ("Execution", execution_time)];
        lines.extend(times.map(|(label, time)| format!("{label} Time: {:.3} ms", to_milliseconds(time))));
        Ok(lines.join("\n"))
    }

    fn describe_read(&self, read: &ReadMeasurement) -> String {
        let catalog = &self.frontend.node.control.get_metadata().catalog;
        let name =
            catalog.get_item(read.collection).map_or_else(|| read.collection.to_string(), |item| item.name.to_string());
        let (time, ReadMeasurement { row_count, byte_count, is_cached, .. }) = (to_milliseconds(read.duration), read);
        format!("Read {name}: time={time:.3} ms rows={row_count} bytes={byte_count} cached={is_cached}")
    }
}
