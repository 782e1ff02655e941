//! Statements that run with other result columns than their first plan has.
//!
//! `*` can expand differently in a retry, after a wait, and at an `AS OF` time. That is invisible to a client that has not
//! received the `RowDescription` of the execution. The message then ends the unsent output, where it is replaced.
//!
//! A client that asks for no description has one from an earlier `Parse`, which behind a pool can be in another session. So
//! it gets only the columns of the first plan.

use std::sync::Arc;
use std::sync::atomic::Ordering;

use tidemark_repr::{Column, SqlResult};
use tidemark_sql::is_widening;
use tidemark_sql::plan::CopyFormat;

use super::Session;
use super::execute::Position;
use super::portal::Portal;
use super::prepare::{Prepared, build_changed_plan_error};
use crate::protocol::{Formats, Output};
use crate::statement::{Action, Compiled};

/// Returns whether the rows of `past`, a plan for an earlier catalog, are valid under the description of `described`. A type
/// may have been widened since, if that keeps its text and binary formats, as a longer `varchar` does.
pub(super) fn fits_description(past: &Compiled, described: &Compiled) -> bool {
    let [past, described] = [past, described].map(|plan| plan.get_row_source().columns.as_deref().unwrap_or_default());
    let fits_column = |(past, described): (&Column, &Column)| {
        let (narrow, wide) = (past.scalar_type, described.scalar_type);
        let has_same_formats = narrow.without_modifier() == wide.without_modifier() || narrow.is_string();
        past.name == described.name && is_widening(narrow, wide) && has_same_formats
    };
    past.len() == described.len() && past.iter().zip(described).all(fits_column)
}

impl Prepared {
    fn has_as_of(&self) -> bool {
        match &self.compiled.action {
            Action::Select(select) => select.as_of.is_some(),
            Action::Subscribe(plan) => plan.has_start_time(),
            _ => false,
        }
    }

    /// Records that the client has been told of the `actual` columns for one execution.
    pub(super) fn record_description(&self, actual: &Arc<[Column]>) {
        if self.compiled.columns.as_ref().is_some_and(|first| !Arc::ptr_eq(first, actual) && first != actual) {
            self.has_replaced_description.store(true, Ordering::Relaxed);
        }
    }

    /// Fails with 0A000 if a client that keeps an earlier description, as JDBC does, can expect other columns than the
    /// first plan has.
    pub(super) fn check_cached_description(&self) -> SqlResult<()> {
        match self.has_replaced_description.load(Ordering::Relaxed) {
            true => Err(build_changed_plan_error("result type")),
            false => Ok(()),
        }
    }
}

impl Session {
    /// Returns whether the client takes the columns of `portal` from a description of this execution.
    pub(super) fn has_own_description(&self, portal: &Portal, position: Position) -> bool {
        // As in PostgreSQL, DDL makes a named statement fail. With `AS OF`, preparing it again would not help.
        (!portal.has_named_statement || portal.prepared.has_as_of())
            && (position != Position::Extended || self.portals.is_last_described(portal))
            && portal.formats.is_uniform()
    }

    /// Returns whether `portal`, which starts now, may return other columns than its first plan.
    pub(super) fn may_change_columns(&self, portal: &Portal, position: Position) -> bool {
        let compiled = &portal.prepared.compiled;
        match &compiled.columns {
            Some(columns) => {
                self.has_own_description(portal, position)
                    && self.find_unsent_description(columns, &portal.formats).is_some()
            }
            None => match &compiled.action {
                // Binary rows have no names and no types. ADBC takes those from a description of the query alone, and then
                // sends the `COPY` as the unnamed statement.
                Action::CopyTo { options, .. } => {
                    options.format != CopyFormat::Binary || position != Position::Extended || portal.has_named_statement
                }
                action => matches!(action, Action::Declare { .. }),
            },
        }
    }

    /// Makes the output describe the `actual` columns instead of the `described` ones.
    pub(super) fn replace_description(
        &mut self,
        described: &Arc<[Column]>,
        actual: &Arc<[Column]>,
        formats: &Formats,
    ) -> SqlResult<()> {
        if Arc::ptr_eq(described, actual) || described == actual {
            return Ok(());
        }
        let offset = self.find_unsent_description(described, formats);
        self.connection.output.split_off(offset.ok_or_else(|| build_changed_plan_error("result type"))?);
        self.connection.output.write_row_description(actual, formats);
        Ok(())
    }

    /// Returns the offset of the last unsent message, if that is the description of `columns`.
    fn find_unsent_description(&self, columns: &[Column], formats: &Formats) -> Option<usize> {
        let mut description = Output::default();
        description.write_row_description(columns, formats);
        self.connection.output.as_bytes().strip_suffix(description.as_bytes()).map(<[u8]>::len)
    }
}
