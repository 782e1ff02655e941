//! The messages of the extended query protocol.

use std::sync::Arc;

use tidemark_repr::memory::{MemoryClass, run_within_memory};
use tidemark_repr::{
    Arena, Datum, Row, RowPacker, ScalarType, SqlError, SqlResult, SqlState, decode_utf8, parse_binary, parse_text,
};
use tidemark_sql::plan::SessionCommand;

use super::Session;
use super::execute::Position;
use super::portal::Portal;
use super::prepare::Prepared;
use crate::protocol::{Bind, Format, Formats, Request, Signal, Target, build_violation};
use crate::statement::Compiled;
use crate::template::{ParameterHints, is_cacheable_query};

impl Session {
    pub(super) async fn handle_parse(&mut self, name: &str, text: &str, type_oids: &[u8]) -> SqlResult<()> {
        if name.is_empty() {
            self.statements.remove_statement(name);
        }
        let parameter_hints = convert_type_oids(type_oids)?;
        self.check_statement_size(text)?;
        if self.needs_prefetch() && is_cacheable_query(text) {
            Box::pin(self.prefetch_pipeline(Request::Parse { name, text, type_oids })).await;
        }
        let prepared = match self.take_guessed_statement().await? {
            Some(prepared) => prepared,
            None => self.prepare_text(name, text, &parameter_hints).await?,
        };
        self.record_statement_change(name).await?;
        self.statements.insert_statement(name, prepared)?;
        self.connection.output.write_signal(Signal::ParseComplete);
        Ok(())
    }

    async fn prepare_text(
        &mut self,
        name: &str,
        text: &str,
        parameter_hints: &[Option<ScalarType>],
    ) -> SqlResult<Arc<Prepared>> {
        if let Some((parsed, literals)) = self.frontend.load_unnamed_template(name, text, parameter_hints).await {
            let prepared = self.prepare_template(&parsed, &literals).await?;
            if let Some(prepared) = prepared {
                return Ok(prepared);
            }
        }
        match &*self.frontend.load_script(text).await? {
            [] => Ok(Prepared::new(None, Arc::new(Compiled::new_empty()))),
            [parsed] => self.prepare_statement(parsed, parameter_hints).await,
            _ => {
                let message = "cannot insert multiple commands into a prepared statement";
                Err(SqlError::new(SqlState::SYNTAX_ERROR, message))
            }
        }
    }

    pub(super) fn handle_bind(&mut self, mut bind: Bind<'_>) -> SqlResult<()> {
        let prepared = self.statements.get_statement(bind.statement)?.clone();
        self.check_transaction_usable(prepared.compiled.as_session_command())?;
        if let Some(columns) = &prepared.compiled.columns {
            bind.result_formats
                .check_count(columns.len(), "result columns")
                .or_else(|error| prepared.check_cached_description().and(Err(error)))?;
        }
        let parameters = self.decode_parameters(&mut bind, &prepared)?;
        let mut portal = Portal::new(prepared, parameters, bind.result_formats);
        portal.has_named_statement = !bind.statement.is_empty();
        self.portals.insert_portal(bind.portal, portal)?;
        self.connection.output.write_signal(Signal::BindComplete);
        Ok(())
    }

    /// Returns the parameters of the plan of `prepared`.
    pub(super) fn decode_parameters(&self, bind: &mut Bind<'_>, prepared: &Prepared) -> SqlResult<Row> {
        run_within_memory(MemoryClass::Serving, || self.parse_parameters(bind, prepared))?
    }

    fn parse_parameters(&self, bind: &mut Bind<'_>, prepared: &Prepared) -> SqlResult<Row> {
        let types = prepared.get_parameter_types();
        if bind.parameter_count != types.len() {
            return Err(build_violation(format!(
                "bind message supplies {} parameters, but prepared statement \"{}\" requires {}",
                bind.parameter_count,
                bind.statement,
                types.len()
            )));
        }
        bind.parameter_formats.check_count(types.len(), "parameters")?;
        let (mut arena, mut packer) = (Arena::new(), RowPacker::new());
        let time_zone = self.settings.bind_context.time_zone;
        for (index, &scalar_type) in types.iter().enumerate() {
            packer.push(match (bind.parameters.read_value()?, bind.parameter_formats.get_format(index)) {
                (None, _) => Datum::Null,
                (Some(bytes), Format::Text) => parse_text(decode_utf8(bytes)?, scalar_type, time_zone, &arena)?,
                (Some(bytes), Format::Binary) => parse_binary(bytes, scalar_type, &arena)?,
            });
            // A short number can have over 100,000 digits.
            packer.check_size()?;
            arena.reset();
        }
        Ok(prepared.get_literal_values().unwrap_or_else(|| packer.finish()))
    }

    pub(super) fn handle_describe(&mut self, target: Target<'_>) -> SqlResult<()> {
        let text_formats = Formats::default();
        self.portals.record_description(&target);
        let (prepared, actual_columns, formats) = match target {
            Target::Statement(name) => {
                let prepared = self.statements.get_statement(name)?;
                self.connection.output.write_parameter_description(prepared.get_parameter_types());
                (prepared, None, &text_formats)
            }
            Target::Portal(name) => {
                let portal = self.portals.get_portal(name)?;
                (&portal.prepared, portal.actual_columns.as_ref(), &portal.formats)
            }
        };
        let compiled = &prepared.compiled;
        match actual_columns.or(compiled.columns.as_ref()) {
            Some(columns) => self.connection.output.write_row_description(columns, formats),
            None => match self.find_result_columns(compiled) {
                Some(columns) => self.connection.output.write_row_description(&columns, formats),
                None => self.connection.output.write_signal(Signal::NoData),
            },
        }
        Ok(())
    }

    pub(super) async fn handle_execute(&mut self, name: &str, row_limit: usize) -> SqlResult<()> {
        let mut portal = self.portals.take_portal(name)?;
        self.execute_portal(&mut portal, row_limit, Position::Extended).await?;
        // These commands have closed every portal, this one included.
        if !matches!(
            portal.prepared.compiled.as_session_command(),
            Some(SessionCommand::Commit | SessionCommand::Rollback)
        ) {
            self.portals.restore_portal(name, portal);
        }
        Ok(())
    }

    pub(super) async fn handle_close(&mut self, target: Target<'_>) -> SqlResult<()> {
        match target {
            Target::Statement(name) => {
                self.record_statement_change(name).await?;
                self.statements.remove_statement(name);
            }
            Target::Portal(name) => {
                // A named portal can outlive the failure of a pending read, by `ROLLBACK TO`.
                if !name.is_empty() {
                    self.run_pending_reads(false).await?;
                }
                drop(self.portals.take_portal(name));
            }
        }
        self.connection.output.write_signal(Signal::CloseComplete);
        Ok(())
    }

    pub(super) async fn handle_flush(&mut self) -> SqlResult<()> {
        self.run_pending_reads(false).await?;
        self.connection.flush().await
    }
}

/// Returns the parameter types that a `Parse` message requests.
pub(super) fn convert_type_oids(type_oids: &[u8]) -> SqlResult<ParameterHints> {
    type_oids.as_chunks().0.iter().map(|&bytes| convert_type_oid(u32::from_be_bytes(bytes))).collect()
}

/// Returns the type that a `Parse` message requests, or `None` if it is to be inferred.
fn convert_type_oid(oid: u32) -> SqlResult<Option<ScalarType>> {
    match ScalarType::from_oid(oid) {
        None if oid != 0 => Err(SqlError::unsupported(format_args!("a parameter of the type with OID {oid}"))),
        scalar_type => Ok(scalar_type.filter(|&scalar_type| scalar_type != ScalarType::Unknown)),
    }
}
