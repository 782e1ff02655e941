//! Queries that are planned once and executed many times.

use std::collections::BTreeSet;
use std::sync::{Arc, OnceLock};

use tidemark_catalog::Catalog;
use tidemark_expr::{ContextValue, Finishing, RelationExpr, ScalarExpr};
use tidemark_repr::{CollectionId, SqlError, SqlResult, SqlState, WorkingSet};
use tidemark_sql::gate_subqueries;
use tidemark_sql::optimizer::{Analyzer, COLLECTION_ROW_COUNT, optimize, prune_columns};

use crate::clock_plan::ClockPlan;
use crate::executor::{LoweringMode, PrefixJoin, Program, StreamPlan, is_produced_in_order, lower_query, plan_stream};
use crate::explain::{explain_fetches, explain_finishing, explain_plan};
use crate::hidden_rows::{HiddenRows, RowSource};

/// An optimized and lowered query. It is valid while the collections that it reads and their indexes do not change.
#[derive(Debug)]
pub struct PreparedQuery {
    plan: RelationExpr,
    finishing: Finishing,
    program: Arc<Program>,
    /// The memory of `program`.
    pub(crate) working_set: WorkingSet,
    /// Present if the rows can be computed a chunk at a time.
    pub(crate) stream_plan: Option<Arc<StreamPlan>>,
    /// The program for transactions that have written one of `collections`, lowered on first use.
    own_writes_program: OnceLock<SqlResult<Arc<Program>>>,
    collections: Vec<CollectionId>,
    hidden_rows: HiddenRows,
    /// The collections with hidden rows of which a result row proves a key visible.
    pub(crate) row_sources: Vec<RowSource>,
    /// The relations that the statement names and that are not among `collections`, such as plain views.
    pub(crate) inlined_relations: Vec<CollectionId>,
    system_relations: Vec<String>,
    /// Present if the result can change through the passing of time alone.
    pub(crate) clock_plan: Option<Arc<ClockPlan>>,
    /// A slower plan, which does not evaluate a subquery that no row needs.
    pub(crate) gated_plan: Option<Arc<FallbackPlan>>,
    /// The plan to execute if this one has joined too short a prefix.
    pub(crate) next_attempt: Option<Arc<FallbackPlan>>,
}

/// Another plan for the same rows, which is lowered on first use.
#[derive(Debug)]
pub(crate) struct FallbackPlan {
    plan: RelationExpr,
    is_optimized: bool,
    finishing: Finishing,
    hidden_rows: HiddenRows,
    next_attempt: Option<Arc<Self>>,
    query: OnceLock<SqlResult<PreparedQuery>>,
}

impl FallbackPlan {
    fn new(
        plan: RelationExpr,
        finishing: &Finishing,
        hidden_rows: &HiddenRows,
        next_attempt: Option<Arc<Self>>,
    ) -> Self {
        Self {
            plan,
            is_optimized: true,
            finishing: finishing.clone(),
            hidden_rows: hidden_rows.clone(),
            next_attempt,
            query: OnceLock::new(),
        }
    }

    pub(crate) fn get_query(&self, catalog: &Catalog) -> SqlResult<&PreparedQuery> {
        let prepare_query = || {
            let plan = if self.is_optimized { self.plan.clone() } else { optimize(self.plan.clone(), catalog) };
            let query = PreparedQuery::from_optimized(plan, self.finishing.clone(), self.hidden_rows.clone(), catalog)?;
            Ok(PreparedQuery { next_attempt: self.next_attempt.clone(), ..query })
        };
        self.query.get_or_init(prepare_query).as_ref().map_err(Clone::clone)
    }
}

impl PreparedQuery {
    /// Plans the unoptimized `relation`, followed by `finishing`, for the role `user`.
    pub fn new(relation: RelationExpr, mut finishing: Finishing, catalog: &Catalog, user: &str) -> SqlResult<Self> {
        // The result columns come first, followed by those that only the sort reads.
        let mut columns = finishing.project.clone();
        finishing.project = (0..columns.len()).collect();
        for item in &mut finishing.order {
            item.column = columns.iter().position(|column| *column == item.column).unwrap_or_else(|| {
                columns.push(item.column);
                columns.len() - 1
            });
        }
        let relation = relation.project(columns);
        let clock_plan = ClockPlan::new(&relation, &finishing, catalog, user);
        let hidden_rows = HiddenRows::new(&relation, catalog, user);
        let gated_plan = gate_subqueries(&relation).map(|plan| {
            Arc::new(FallbackPlan { is_optimized: false, ..FallbackPlan::new(plan, &finishing, &hidden_rows, None) })
        });
        let query = Self::from_optimized(optimize(relation, catalog), finishing, hidden_rows, catalog)?;
        let stream_plan =
            plan_stream(&query.plan, &query.finishing, &query.program, catalog, &query.hidden_rows)?.map(Arc::new);
        Ok(Self { clock_plan, gated_plan, stream_plan, ..query.add_prefix_attempts(catalog)? })
    }

    /// Returns false if the query is never [streamable](crate::Transaction::get_streamability).
    #[inline]
    pub fn has_stream_plan(&self) -> bool {
        self.stream_plan.is_some()
    }

    /// Returns a query that first tries to join only a prefix of its sorted input, if that promises to be cheaper.
    fn add_prefix_attempts(self, catalog: &Catalog) -> SqlResult<Self> {
        let Some(join) = PrefixJoin::new(&self.plan, &self.finishing) else { return Ok(self) };
        let row_count = Analyzer::new(catalog).estimate_rows(&self.plan);
        let is_keyed = self.program.list_fetches().all(|(_, fetch)| fetch.access.is_keyed());
        if !join.is_recursive() && (row_count <= 1.0 || (is_keyed && join.is_reordered)) {
            return Ok(self);
        }
        let mut plans = join.build_attempts();
        let first = Self::from_optimized(plans.remove(0), self.finishing.clone(), self.hidden_rows.clone(), catalog)?;
        // Without an index each attempt is a scan, which pays only if the whole join would transfer many rows.
        let is_indexed = first.program.list_fetches().any(|(_, fetch)| fetch.access.is_ordered());
        if !join.is_recursive() && !is_indexed && row_count < COLLECTION_ROW_COUNT / 100.0 {
            return Ok(self);
        }
        let later_plans = plans.into_iter().chain([self.plan]);
        let next_attempt = later_plans.rfold(None, |next, plan| {
            Some(Arc::new(FallbackPlan::new(plan, &self.finishing, &self.hidden_rows, next)))
        });
        Ok(Self { next_attempt, ..first })
    }

    /// Lowers the optimized `plan`, followed by `finishing`, whose result columns must come first.
    pub(crate) fn from_optimized(
        mut plan: RelationExpr,
        mut finishing: Finishing,
        hidden_rows: HiddenRows,
        catalog: &Catalog,
    ) -> SqlResult<Self> {
        if is_produced_in_order(&plan, &finishing.order) {
            finishing.order.clear();
            plan = prune_columns(plan.project(finishing.project.clone()));
        }
        let mut system_relations = BTreeSet::new();
        plan.visit(&mut |operator| {
            if let RelationExpr::System { name, .. } = operator {
                system_relations.insert(name.clone());
            }
        });
        let program =
            Arc::new(lower_query(plan.clone(), finishing.clone(), catalog, LoweringMode::Pushdown, &hidden_rows)?);
        let mut working_set = WorkingSet::default();
        program.list_working_set(&mut working_set);
        Ok(Self {
            program,
            working_set,
            stream_plan: None,
            own_writes_program: OnceLock::new(),
            collections: plan.list_collections().into_iter().collect(),
            system_relations: system_relations.into_iter().collect(),
            inlined_relations: Vec::new(),
            clock_plan: None,
            gated_plan: None,
            next_attempt: None,
            row_sources: hidden_rows.list_row_sources(&plan, catalog),
            hidden_rows,
            plan,
            finishing,
        })
    }

    /// Declares the relations that the statement names. A transaction that runs it commits only while they exist.
    pub fn set_named_relations(&mut self, relations: impl Iterator<Item = CollectionId>) {
        self.inlined_relations = relations.filter(|id| self.collections.binary_search(id).is_err()).collect();
    }

    /// Returns the tables and materialized views that the query reads, in ascending order.
    pub fn get_collections(&self) -> &[CollectionId] {
        &self.collections
    }

    /// Returns the names of the system relations whose rows the caller must supply in
    /// [`StatementContext::system_rows`](crate::StatementContext::system_rows).
    pub fn get_system_relations(&self) -> &[String] {
        &self.system_relations
    }

    /// Returns the reads of the session's settings in the query.
    pub fn list_setting_reads(&self) -> Vec<ContextValue> {
        let mut reads = Vec::new();
        let mut collect_read = |node: &ScalarExpr| {
            if let ScalarExpr::Context(value @ (ContextValue::Setting { .. } | ContextValue::AllSettings)) = node {
                reads.push(value.clone());
            }
        };
        self.plan
            .visit(&mut |operator| operator.list_scalars().iter().for_each(|scalar| scalar.visit(&mut collect_read)));
        [&self.finishing.limit, &self.finishing.offset]
            .into_iter()
            .flatten()
            .for_each(|scalar| scalar.visit(&mut collect_read));
        reads
    }

    /// Returns whether the result depends on the read timestamp: on a collection or on `mz_now()`.
    pub fn needs_timestamp(&self) -> bool {
        !self.collections.is_empty() || self.program.reads_timestamp()
    }

    /// Returns the lines of `EXPLAIN`: the optimized plan, then the peeks of each round trip.
    pub fn explain(&self, catalog: &Catalog) -> Vec<String> {
        let mut lines = Vec::from_iter(explain_finishing(&self.finishing));
        lines.extend(explain_plan(&self.plan, catalog));
        lines.extend(explain_fetches(&self.program));
        lines
    }

    pub(crate) fn get_program(&self, has_own_writes: bool, catalog: &Catalog) -> SqlResult<&Arc<Program>> {
        if !has_own_writes {
            return Ok(&self.program);
        }
        let lower = || {
            lower_query(self.plan.clone(), self.finishing.clone(), catalog, LoweringMode::OwnWrites, &self.hidden_rows)
                .map(Arc::new)
        };
        self.own_writes_program.get_or_init(lower).as_ref().map_err(Clone::clone)
    }
}

/// Returns whether the evaluation of an expression or of a scalar subquery raises `error`.
pub(crate) fn is_data_error(error: &SqlError) -> bool {
    error.state.0.starts_with(b"22") || error.state == SqlState::CARDINALITY_VIOLATION
}
