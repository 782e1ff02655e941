//! Finds the queries that follow a request to the oracle, so that their lookups leave with it.
//!
//! Preparing a statement needs the oracle, because the catalog must have all acknowledged DDL. By then the client has
//! usually sent the rest of its pipeline. The session reads those messages ahead, and plans them with the catalog that
//! the frontend knows. The messages are then handled as usual, and reuse a plan only if it is valid for the oracle's
//! catalog. So a wrong guess costs a round trip and changes no response.

use std::collections::VecDeque;
use std::sync::Arc;

use tidemark_query::WaitReport;
use tidemark_repr::work::{INLINE_QUOTA, try_within_quota};
use tidemark_repr::{Row, ScalarType, SqlResult};

use super::Session;
use super::context::borrow_context;
use super::extended::convert_type_oids;
use super::pipeline::{MAX_PENDING_READ_COUNT, PendingRead};
use super::prepare::Prepared;
use super::query::{QueryRequest, build_statement_context};
use super::snapshot::StatementSnapshot;
use super::transaction::Block;
use crate::protocol::{Bind, Request};
use crate::server::Frontend;
use crate::statement::{Action, Parsed};
use crate::template::{Literals, ParameterHints, is_cacheable_query};

/// A query that is expected to run, with its parameters.
type GuessedRead = (Arc<Prepared>, Row);

/// The query of a `Parse` message.
struct ParsedQuery<'a> {
    parsed: Arc<Parsed>,
    parameter_hints: ParameterHints,
    /// Present if `parsed` is a template.
    literals: Option<Literals<'a>>,
}

async fn load_query<'a>(frontend: &Frontend, name: &str, text: &'a str, type_oids: &[u8]) -> Option<ParsedQuery<'a>> {
    let parameter_hints = convert_type_oids(type_oids).ok()?;
    if text.len() > frontend.config.max_statement_bytes || !is_cacheable_query(text) {
        return None;
    }
    if let Some((parsed, literals)) = frontend.load_unnamed_template(name, text, &parameter_hints).await {
        return Some(ParsedQuery { parsed, parameter_hints, literals: Some(literals) });
    }
    let parsed = frontend.load_script(text).await.ok()?.first()?.clone();
    Some(ParsedQuery { parsed, parameter_hints, literals: None })
}

impl Session {
    /// Returns whether the next query waits for the oracle.
    pub(super) fn needs_prefetch(&self) -> bool {
        self.find_catalog().is_none() && self.transaction.block != Block::Failed
    }

    /// Prefetches for the `Parse` message `first` and the buffered messages after it, up to one that is not part of a query.
    pub(super) async fn prefetch_pipeline(&mut self, first: Request<'_>) {
        let (mut reads, mut latest_statement, mut is_final) = (Vec::new(), None, false);
        let mut statements = VecDeque::new();
        for request in std::iter::once(first).chain(self.connection.list_buffered_requests()) {
            match request {
                // Further statements are prepared before any runs, so their plans would be of no use here.
                Request::Parse { .. } if latest_statement.is_some() && reads.is_empty() => break,
                Request::Parse { name, text, type_oids } => {
                    let Some(query) = load_query(&self.frontend, name, text, type_oids).await else { break };
                    let prepared = self.guess_plan(&query.parsed, &query.parameter_hints, query.literals.as_ref());
                    let Some(prepared) = prepared else { break };
                    statements.push_back(prepared.clone());
                    latest_statement = Some((name, prepared));
                }
                Request::Bind(bind) if reads.len() < MAX_PENDING_READ_COUNT => {
                    let Some(read) = self.guess_portal(bind, latest_statement.as_ref()) else { break };
                    reads.push(read);
                }
                Request::Describe(_) | Request::Execute { .. } => {}
                _ => {
                    is_final = matches!(request, Request::Sync) && self.transaction.block == Block::Implicit;
                    break;
                }
            }
        }
        self.guessed_statements = statements;
        self.prefetch_guessed_reads(&reads, is_final);
    }

    /// Returns the look-ahead's statement for the current `Parse` message, if preparing that would give the same plan.
    pub(super) async fn take_guessed_statement(&mut self) -> SqlResult<Option<Arc<Prepared>>> {
        let Some(prepared) = self.guessed_statements.pop_front() else { return Ok(None) };
        self.check_transaction_usable(None)?;
        let catalog = self.resolve_catalog().await?;
        Ok(prepared.compiled.is_valid(&catalog, &self.settings.bind_context).then_some(prepared))
    }

    /// Prefetches for the queries at the start of `script`, the rest of a simple query. `literals` is empty unless that
    /// is a template.
    pub(super) fn prefetch_script(&mut self, script: &[Arc<Parsed>], literals: &[Literals<'_>]) {
        if !self.needs_prefetch() {
            return;
        }
        let guess_read = |(index, parsed): (usize, &Arc<Parsed>)| {
            let prepared = self.guess_plan(parsed, &[], literals.get(index))?;
            let parameters = prepared.get_literal_values().unwrap_or_default();
            Some((prepared, parameters))
        };
        let queries = script.iter().take_while(|parsed| is_cacheable_query(parsed.get_text()));
        let reads: Vec<_> = queries.take(MAX_PENDING_READ_COUNT).enumerate().map_while(guess_read).collect();
        self.prefetch_guessed_reads(&reads, reads.len() == script.len() && self.transaction.block == Block::Implicit);
    }

    /// Returns the plan of `parsed` for the frontend's catalog, if it is a query of collections at the read timestamp.
    fn guess_plan(
        &self,
        parsed: &Arc<Parsed>,
        parameter_hints: &[Option<ScalarType>],
        literals: Option<&Literals<'_>>,
    ) -> Option<Arc<Prepared>> {
        let hints = literals.map_or_else(|| parameter_hints.into(), Literals::list_types);
        let metadata = self.frontend.node.control.get_metadata();
        let compile = || parsed.compile(&metadata.catalog, &self.settings.bind_context, &hints);
        let compiled = try_within_quota(INLINE_QUOTA, compile)?.ok()?;
        if !compiled.needs_timestamp() || !matches!(&compiled.action, Action::Select(select) if select.is_deferrable())
        {
            return None;
        }
        match literals {
            Some(literals) => self.attach_literals(parsed, compiled, literals),
            None if self.may_have_outdated_parameter_types(&compiled) => None,
            None => Some(Prepared::new(Some(parsed.clone()), compiled)),
        }
    }

    fn guess_portal(
        &self,
        mut bind: Bind<'_>,
        latest_statement: Option<&(&str, Arc<Prepared>)>,
    ) -> Option<GuessedRead> {
        let prepared = match latest_statement {
            Some((name, prepared)) if *name == bind.statement => prepared,
            _ => self.statements.get_statement(bind.statement).ok()?,
        };
        prepared.compiled.as_select().ok().filter(|select| select.is_deferrable())?;
        Some((prepared.clone(), self.decode_parameters(&mut bind, prepared).ok()?))
    }

    fn prefetch_guessed_reads(&mut self, reads: &[GuessedRead], is_final: bool) {
        if reads.is_empty() {
            return;
        }
        let pending_reads = std::mem::take(&mut self.pending_reads);
        let guessed =
            reads.iter().map(|(prepared, parameters)| QueryRequest { compiled: &prepared.compiled, parameters });
        self.send_prefetch(pending_reads.iter().map(PendingRead::as_request).chain(guessed), is_final);
        self.pending_reads = pending_reads;
    }

    /// Sends the lookups of `requests` ahead if they are about to wait for the oracle. `is_final` says that the
    /// transaction has no further statement.
    pub(super) fn send_prefetch<'a>(
        &mut self,
        requests: impl Iterator<Item = QueryRequest<'a>> + Clone,
        is_final: bool,
    ) {
        if !self.needs_prefetch() || !requests.clone().any(|request| request.compiled.needs_timestamp()) {
            return;
        }
        let control = &self.frontend.node.control;
        let guess = StatementSnapshot {
            timestamp: control.get_published().timestamp,
            catalog: control.get_metadata().catalog.clone(),
        };
        let (values, report) = (borrow_context!(self, guess.timestamp), WaitReport::default());
        let context = build_statement_context(&self.frontend, &guess, &[], &values, &[], &report);
        let queries: smallvec::SmallVec<[_; 1]> =
            requests.map(|request| Ok((&request.compiled.as_select()?.query, &**request.parameters))).collect();
        self.prefetch.send_peeks(&self.frontend.source, &queries, &context, is_final);
    }
}
