//! The simple query protocol: one string of statements.

use std::sync::Arc;

use tidemark_repr::{Row, SqlError, SqlResult, SqlState};

use super::Session;
use super::execute::Position;
use super::portal::Portal;
use crate::protocol::{Formats, Signal};
use crate::statement::Parsed;
use crate::template::Literals;

impl Session {
    pub(super) async fn handle_query(&mut self, text: &str) -> SqlResult<()> {
        self.check_statement_size(text)?;
        let (script, literals) = match self.frontend.load_template(text).await {
            Some((script, template)) => (script, template.statements),
            None => (self.frontend.load_script(text).await?, Default::default()),
        };
        if script.is_empty() {
            self.connection.output.write_signal(Signal::EmptyQuery);
        }
        for (index, parsed) in script.iter().enumerate() {
            self.connection.restart_timeout(self.settings.statement_timeout);
            self.prefetch_script(&script[index..], literals.get(index..).unwrap_or_default());
            let mut portal = match literals.get(index) {
                None => self.bind_original(parsed).await?,
                Some(literals) => match self.bind_template(parsed, literals).await? {
                    Some(portal) => portal,
                    None => {
                        let original = self.frontend.load_script(text).await?;
                        let parsed =
                            original.get(index).ok_or_else(|| SqlError::internal("a template added a statement"))?;
                        self.bind_original(parsed).await?
                    }
                },
            };
            if let Some(columns) = self.find_result_columns(&portal.prepared.compiled) {
                self.connection.output.write_row_description(&columns, &portal.formats);
            }
            let position = match script.len() {
                1 => Position::WholeQuery,
                count if index + 1 == count => Position::EndOfQuery,
                _ => Position::InsideQuery,
            };
            self.execute_portal(&mut portal, usize::MAX, position).await?;
        }
        Ok(())
    }

    async fn bind_original(&mut self, parsed: &Arc<Parsed>) -> SqlResult<Portal> {
        let prepared = self.prepare_statement(parsed, &[]).await?;
        if !prepared.compiled.parameter_types.is_empty() {
            return Err(SqlError::new(SqlState::UNDEFINED_PARAMETER, "there is no parameter $1"));
        }
        Ok(Portal::new(prepared, Row::EMPTY, Formats::default()))
    }

    /// Returns `None` if the original statement must run instead.
    async fn bind_template(&mut self, parsed: &Arc<Parsed>, literals: &Literals<'_>) -> SqlResult<Option<Portal>> {
        let Some(prepared) = self.prepare_template(parsed, literals).await? else { return Ok(None) };
        Ok(prepared.get_literal_values().map(|parameters| Portal::new(prepared, parameters, Formats::default())))
    }
}
