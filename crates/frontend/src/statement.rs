//! Parsed and compiled statements, which all sessions share.
//!
//! A [`Compiled`] statement is valid for one bind context, and for the catalogs in which its [`CatalogReadSet`] is unchanged.
//! Every execution checks both, so a plan never outlives a schema change or a `REVOKE` that affects it.

use std::borrow::Cow;
use std::collections::BTreeSet;
use std::sync::{Arc, Weak};

use arc_swap::ArcSwapWeak;
use parking_lot::Mutex;
use tidemark_catalog::{Catalog, CatalogOp, CatalogReadSet, ItemKind, SystemReads};
use tidemark_expr::ScalarExpr;
use tidemark_query::{PreparedMutation, PreparedQuery};
use tidemark_repr::memory::{MemoryKind, measure_retained_bytes};
use tidemark_repr::{CollectionId, Column, ScalarType, SqlError, SqlResult};
use tidemark_sql::plan::{
    CopyFromPlan, CopyOptions, DdlPlan, Effect, ExplainPlan, SelectPlan, SessionCommand, SubscribePlan,
};
use tidemark_sql::{BindContext, BoundStatement, Plan, Statement};

use crate::protocol::CommandTag;
use crate::security::hash_passwords;
use crate::session::sources::SourceInputs;
use crate::statement_cache::ScriptAccount;
use crate::subscribe::is_table_projection;

/// The plans kept per statement, for different users, search paths and parameter types.
const MAX_VARIANT_COUNT: usize = 8;
/// `pg_stat_activity` shows this much of a statement.
const MAX_ACTIVITY_TEXT_BYTES: usize = 1024;
/// Runs `plan`, which parses or compiles SQL. Returns its result and the memory of that, which is charged to plans.
pub fn run_planning<T>(plan: impl FnOnce() -> T) -> (T, usize) {
    let _scope = MemoryKind::Plan.enter_shared_account();
    measure_retained_bytes(plan)
}

/// One statement with its recent plans.
pub struct Parsed {
    statement: Arc<Statement>,
    variants: Mutex<Vec<Variant>>,
    /// The cache entry that is charged for `variants`.
    account: Option<Arc<ScriptAccount>>,
}

struct Variant {
    parameter_hints: Vec<Option<ScalarType>>,
    compiled: Arc<Compiled>,
    byte_count: usize,
}

impl Parsed {
    /// Wraps a statement that has no plan yet.
    pub fn new(statement: Arc<Statement>, account: Option<Arc<ScriptAccount>>) -> Arc<Self> {
        Arc::new(Self { statement, variants: Mutex::default(), account })
    }

    /// See [`Statement::has_resume_token`].
    pub fn has_resume_token(&self) -> bool {
        self.statement.has_resume_token()
    }

    /// Returns the SQL of the statement.
    pub fn get_text(&self) -> &str {
        self.statement.get_text()
    }

    pub fn get_account(&self) -> Option<&Arc<ScriptAccount>> {
        self.account.as_ref()
    }

    /// Returns the command if the statement concerns only the session.
    pub fn as_session_command(&self) -> Option<&SessionCommand> {
        self.statement.as_session_command()
    }

    /// See [`Statement::extract_as_of_query`].
    pub fn extract_as_of_query(&self) -> Option<Arc<Self>> {
        Some(Self::new(Arc::new(self.statement.extract_as_of_query()?), None))
    }

    /// Returns the plan for `catalog` and `context`, which is compiled on first use.
    pub fn compile(
        &self,
        catalog: &Arc<Catalog>,
        context: &Arc<BindContext>,
        parameter_hints: &[Option<ScalarType>],
    ) -> SqlResult<Arc<Compiled>> {
        let is_match = |variant: &&Variant| {
            variant.parameter_hints == parameter_hints && variant.compiled.is_valid(catalog, context)
        };
        if let Some(variant) = self.variants.lock().iter().find(is_match) {
            return Ok(variant.compiled.clone());
        }
        let text = self.statement.get_text();
        let compile_statement = || {
            let bound = tidemark_sql::bind(catalog, context, &self.statement, parameter_hints)?;
            Compiler { catalog, context, parameter_hints, text, account: &self.account }.compile_statement(bound)
        };
        let (compiled, byte_count) = run_planning(compile_statement);
        let compiled = compiled?;
        // DDL is rarely repeated, and its plan can depend on the time or on a random salt.
        if !matches!(compiled.action, Action::Ddl(_)) {
            let mut variants = self.variants.lock();
            let is_replaced = |variant: &Variant| {
                let Compiled { catalog, context: bound_context, .. } = &*variant.compiled;
                variant.parameter_hints == parameter_hints
                    && bound_context == context
                    && catalog.load().strong_count() == 0
            };
            let sum_bytes = |variants: &[Variant]| variants.iter().map(|variant| variant.byte_count).sum();
            let previous_bytes = sum_bytes(&variants);
            variants.retain(|variant| !is_replaced(variant));
            variants.truncate(MAX_VARIANT_COUNT - 1);
            let parameter_hints = parameter_hints.to_vec();
            variants.insert(0, Variant { parameter_hints, compiled: compiled.clone(), byte_count });
            if let Some(account) = &self.account {
                account.replace_charge(previous_bytes, sum_bytes(&variants));
            }
        }
        Ok(compiled)
    }

    /// Returns what binding the statement reads from `catalog`, also if that fails.
    pub fn collect_read_set(
        &self,
        catalog: &Catalog,
        context: &BindContext,
        parameter_hints: &[Option<ScalarType>],
    ) -> CatalogReadSet {
        run_planning(|| tidemark_sql::collect_read_set(catalog, context, &self.statement, parameter_hints)).0
    }

    /// Returns the statement's `AS OF` time, if it has one without parameters.
    pub fn bind_as_of(&self, context: &BindContext) -> Option<ScalarExpr> {
        run_planning(|| tidemark_sql::bind_as_of(context, &self.statement)).0
    }

    /// Returns the plan before its optimization. It is not cached.
    pub fn bind_statement(
        &self,
        catalog: &Catalog,
        context: &BindContext,
        parameter_hints: &[Option<ScalarType>],
    ) -> SqlResult<BoundStatement> {
        run_planning(|| tidemark_sql::bind(catalog, context, &self.statement, parameter_hints)).0
    }
}

/// Returns whether the text of each parameter has the same value under the `left` and the `right` types, where both accept it.
/// That is not so for `real` and `double precision`, nor for `char` and `text`.
pub fn are_equivalent_parameter_types(left: &[ScalarType], right: &[ScalarType]) -> bool {
    let get_family = |scalar_type: &ScalarType| {
        let family = match scalar_type.get_element_type().unwrap_or(*scalar_type) {
            ScalarType::Int2 | ScalarType::Int4 => ScalarType::Int8,
            ScalarType::Varchar(_) => ScalarType::Text,
            other => other.without_modifier(),
        };
        (family, scalar_type.get_element_type().is_some())
    };
    left.iter().map(get_family).eq(right.iter().map(get_family))
}

/// Returns whether `error` is about resources, an interruption or an internal failure, and not about the statement.
pub fn is_transient_error(error: &SqlError) -> bool {
    matches!(&error.state.0[..2], b"53" | b"57" | b"XX")
}

/// A statement that is ready to execute.
pub struct Compiled {
    /// What to execute.
    pub action: Action,
    /// The types of `$1`, `$2` and so on.
    pub parameter_types: Vec<ScalarType>,
    /// Those that were given. The binder has inferred the others.
    pub parameter_hints: Vec<Option<ScalarType>>,
    /// The result columns. They are `None` for `FETCH` and `EXECUTE`, which return those of their target.
    pub columns: Option<Arc<[Column]>>,
    /// The catalog items that the statement names.
    pub dependencies: BTreeSet<CollectionId>,
    /// What the plan depends on.
    pub read_set: Arc<CatalogReadSet>,
    /// Whether it is a subscription to columns of one table even without the optimizer, which can remove a constant filter.
    pub is_table_projection: bool,
    pub source_inputs: SourceInputs,
    /// The text for `pg_stat_activity`.
    pub activity_text: Arc<str>,
    /// The catalog for which the plan was last found valid. It is compared by address, because uncommitted DDL creates
    /// catalogs whose version numbers collide.
    catalog: ArcSwapWeak<Catalog>,
    context: Arc<BindContext>,
}

impl Compiled {
    /// Returns the statement of an empty SQL string.
    pub fn new_empty() -> Self {
        Self {
            action: Action::Empty,
            parameter_types: Vec::new(),
            parameter_hints: Vec::new(),
            columns: None,
            dependencies: BTreeSet::new(),
            read_set: Arc::default(),
            is_table_projection: false,
            source_inputs: SourceInputs::default(),
            activity_text: Arc::default(),
            catalog: ArcSwapWeak::new(Weak::new()),
            context: Arc::default(),
        }
    }

    /// Returns the context in which a session with `current` binds this prepared statement again. The literals of a
    /// query or a write keep their zone. As in PostgreSQL, they lose it when `search_path` changes, or when `catalog` has
    /// DDL on the statement's relations that is later than both this plan and the `original` one.
    pub fn derive_context<'a>(
        &self,
        original: &Self,
        catalog: &Catalog,
        current: &'a Arc<BindContext>,
    ) -> Cow<'a, Arc<BindContext>> {
        let is_outdated = |plan: &Self| plan.read_set.has_later_definition(catalog);
        let prepared_zone = self.context.literal_time_zone.unwrap_or(self.context.time_zone);
        if prepared_zone == current.time_zone
            || !matches!(self.action, Action::Select(_) | Action::Mutate { .. })
            || self.context.search_path != current.search_path
            || (is_outdated(self) && is_outdated(original))
        {
            return Cow::Borrowed(current);
        }
        Cow::Owned(Arc::new(BindContext { literal_time_zone: Some(prepared_zone), ..BindContext::clone(current) }))
    }

    /// Returns whether the plan is the one that `catalog` and `context` would give.
    pub fn is_valid(&self, catalog: &Arc<Catalog>, context: &Arc<BindContext>) -> bool {
        if self.context != *context {
            return false;
        }
        if std::ptr::eq(self.catalog.load().as_ptr(), Arc::as_ptr(catalog)) {
            return true;
        }
        let is_unchanged = catalog.contains_role(&context.user) && self.read_set.is_unchanged(catalog);
        if is_unchanged {
            self.catalog.store(Arc::downgrade(catalog));
        }
        is_unchanged
    }

    /// Returns the command if the statement concerns only the session.
    pub fn as_session_command(&self) -> Option<&SessionCommand> {
        match &self.action {
            Action::Session(command) => Some(command),
            _ => None,
        }
    }

    /// Returns the query of a statement that is known to be one.
    pub fn as_select(&self) -> SqlResult<&Select> {
        match &self.action {
            Action::Select(select) => Ok(select),
            _ => Err(SqlError::internal("a query was compiled to another statement")),
        }
    }

    /// Returns the query inside `COPY TO` or `DECLARE`, or else the statement itself.
    pub fn get_row_source(&self) -> &Self {
        match &self.action {
            Action::CopyTo { source, .. } | Action::Declare { source, .. } => source,
            _ => self,
        }
    }

    /// Returns whether the binder has inferred the type of a parameter.
    pub fn has_inferred_types(&self) -> bool {
        self.parameter_hints.iter().flatten().filter(|hint| **hint != ScalarType::Unknown).count()
            < self.parameter_types.len()
    }

    /// Returns the collections that the optimized plan of a query or a subscription reads.
    pub fn list_collections(&self) -> BTreeSet<CollectionId> {
        match &self.get_row_source().action {
            Action::Select(select) => select.query.get_collections().iter().copied().collect(),
            Action::Subscribe(plan) => plan.relation.list_collections(),
            _ => BTreeSet::new(),
        }
    }

    /// Returns whether a query reads at a timestamp. One that names an item may do so after a schema change.
    pub fn needs_timestamp(&self) -> bool {
        !self.dependencies.is_empty() || self.as_select().is_ok_and(|select| select.query.needs_timestamp())
    }

    /// Returns whether a query fixes the timestamp of its transaction, because it reads rows or shows the catalog. A driver's
    /// lookup of types and the relations of running nodes are the same at every timestamp.
    pub fn needs_snapshot(&self) -> bool {
        self.needs_timestamp()
            || match self.read_set.system_reads {
                SystemReads::Schemas | SystemReads::Objects => true,
                SystemReads::Types => false,
                // The binder folds `to_regclass` and `SHOW CREATE` to constants.
                SystemReads::Constant => {
                    !self.read_set.is_empty()
                        && self.as_select().is_ok_and(|select| select.query.get_system_relations().is_empty())
                }
            }
    }

    /// Returns whether the statement only writes rows that the client supplies.
    pub fn may_skip_oracle(&self) -> bool {
        let writes_input = match &self.action {
            Action::Mutate { mutation, .. } => mutation.is_insert_of_values(),
            action => matches!(action, Action::CopyFrom(_)),
        };
        writes_input && !self.read_set.reads_whole_catalog
    }

    /// Returns whether the result is the same for every catalog and timestamp, as for `SELECT 1`.
    pub fn is_constant(&self) -> bool {
        // The binder folds `current_schema()` and casts to `regnamespace` or `regclass` to constants.
        let ignores_catalog = self.read_set.is_empty();
        match &self.action {
            Action::Empty | Action::Session(_) => true,
            Action::Execute { .. } => ignores_catalog,
            Action::Select(select) => {
                // The authority to signal a session depends on the catalog.
                let has_signal =
                    select.effects.iter().any(|(_, effect)| !matches!(effect, Effect::SetConfig | Effect::GetSetting));
                ignores_catalog
                    && !has_signal
                    && !self.needs_timestamp()
                    && select.query.get_system_relations().is_empty()
            }
            _ => false,
        }
    }
}

/// What a [`Compiled`] statement does.
pub enum Action {
    /// An empty SQL string.
    Empty,
    Select(Select),
    /// `INSERT`, `UPDATE` or `DELETE`, with its command tag.
    Mutate {
        mutation: PreparedMutation,
        tag: CommandTag,
    },
    CopyFrom(CopyFromPlan),
    CopyTo {
        source: Arc<Compiled>,
        options: CopyOptions,
    },
    /// A subscription whose relation is optimized.
    Subscribe(SubscribePlan),
    /// `EXPLAIN`, with its text.
    Explain(String),
    ExplainTimestamp(Select),
    /// DDL whose passwords are hashed.
    Ddl(DdlPlan),
    Session(SessionCommand),
    Declare {
        name: String,
        source: Arc<Compiled>,
    },
    Prepare {
        name: String,
        statement: Arc<Parsed>,
        parameter_types: Vec<ScalarType>,
    },
    Execute {
        name: String,
        arguments: Vec<(ScalarExpr, ScalarType)>,
    },
}

/// A compiled query.
pub struct Select {
    pub query: PreparedQuery,
    pub as_of: Option<ScalarExpr>,
    /// The result columns that hold the arguments of a function with a side effect.
    pub effects: Vec<(usize, Effect)>,
}

impl Select {
    /// Returns whether the query may run concurrently with its neighbours in a pipeline.
    pub fn is_deferrable(&self) -> bool {
        self.as_of.is_none() && self.effects.is_empty() && self.query.get_system_relations().is_empty()
    }
}

struct Compiler<'a> {
    catalog: &'a Arc<Catalog>,
    context: &'a Arc<BindContext>,
    parameter_hints: &'a [Option<ScalarType>],
    text: &'a str,
    account: &'a Option<Arc<ScriptAccount>>,
}

impl Compiler<'_> {
    fn compile_statement(&self, mut bound: BoundStatement) -> SqlResult<Arc<Compiled>> {
        let mut activity_text = &self.text[..self.text.floor_char_boundary(MAX_ACTIVITY_TEXT_BYTES)];
        if let Plan::Ddl(ddl) = &mut bound.plan
            && (hash_passwords(&mut ddl.operations)? || ddl.tag.ends_with("SECRET"))
        {
            activity_text = ddl.tag;
        }
        let is_table_projection =
            matches!(&bound.plan, Plan::Subscribe(plan) if is_table_projection(&plan.relation, self.catalog));
        let mut relations = bound.dependencies.clone();
        // The query of `CREATE TABLE AS` is no dependency of its table.
        relations
            .extend(bound.read_set.list_privileges().map(|(id, _)| id).filter(|_| matches!(bound.plan, Plan::Ddl(_))));
        let mut action = self.compile_plan(bound.plan)?;
        let named_relations = Vec::from_iter(bound.read_set.list_privileges().map(|(id, _)| id)).into_iter();
        match &mut action {
            Action::Select(select) => select.query.set_named_relations(named_relations),
            Action::Mutate { mutation, .. } => mutation.set_named_relations(named_relations),
            _ => {}
        }
        Ok(Arc::new(Compiled {
            action,
            parameter_types: bound.parameter_types,
            parameter_hints: self.parameter_hints.to_vec(),
            columns: bound.columns.map(Arc::from),
            source_inputs: SourceInputs::new(self.catalog, &relations),
            dependencies: bound.dependencies,
            read_set: bound.read_set,
            is_table_projection,
            activity_text: activity_text.into(),
            catalog: ArcSwapWeak::new(Arc::downgrade(self.catalog)),
            context: self.context.clone(),
        }))
    }

    fn compile_plan(&self, plan: Plan) -> SqlResult<Action> {
        let (catalog, user) = (self.catalog.as_ref(), &self.context.user.name);
        let compile_source = |source| self.compile_statement(Arc::unwrap_or_clone(source));
        Ok(match plan {
            Plan::Select(plan) => Action::Select(self.compile_select(plan)?),
            Plan::Insert(plan) => Action::Mutate {
                mutation: PreparedMutation::new_insert(plan, catalog, user)?,
                tag: CommandTag::Counted("INSERT 0"),
            },
            Plan::Update(plan) => Action::Mutate {
                mutation: PreparedMutation::new_update(plan, catalog, user)?,
                tag: CommandTag::Counted("UPDATE"),
            },
            Plan::Delete(plan) => {
                let tag =
                    if plan.is_truncate { CommandTag::Plain("TRUNCATE TABLE") } else { CommandTag::Counted("DELETE") };
                Action::Mutate { mutation: PreparedMutation::new_delete(plan, catalog, user)?, tag }
            }
            Plan::CopyFrom(plan) => Action::CopyFrom(plan),
            Plan::CopyTo(plan) => Action::CopyTo { source: compile_source(plan.statement)?, options: plan.options },
            Plan::Subscribe(plan) => Action::Subscribe(SubscribePlan {
                relation: tidemark_sql::optimizer::optimize_dataflow(plan.relation, catalog),
                ..plan
            }),
            Plan::Explain(ExplainPlan::Query(plan)) => {
                Action::Explain(self.compile_select(plan)?.query.explain(catalog).join("\n"))
            }
            Plan::Explain(ExplainPlan::Dataflow(relation)) => Action::Explain(
                tidemark_query::explain_plan(&tidemark_sql::optimizer::optimize_dataflow(relation, catalog), catalog)
                    .join("\n"),
            ),
            Plan::Explain(ExplainPlan::Timestamp(plan)) => Action::ExplainTimestamp(self.compile_select(plan)?),
            Plan::Ddl(plan) => {
                plan.operations.iter().try_for_each(|operation| check_maintainable(operation, catalog))?;
                Action::Ddl(plan)
            }
            Plan::Session(command) => Action::Session(command),
            Plan::Declare { name, statement } => Action::Declare { name, source: compile_source(statement)? },
            Plan::Prepare { name, statement, parameter_types } => {
                Action::Prepare { name, statement: Parsed::new(statement, self.account.clone()), parameter_types }
            }
            Plan::Execute { name, arguments } => Action::Execute { name, arguments },
        })
    }

    fn compile_select(&self, plan: SelectPlan) -> SqlResult<Select> {
        let query = PreparedQuery::new(plan.relation, plan.finishing, self.catalog, &self.context.user.name)?;
        Ok(Select { query, as_of: plan.as_of, effects: plan.effects })
    }
}

/// Refuses a materialized view that no dataflow can maintain.
fn check_maintainable(operation: &CatalogOp, catalog: &Catalog) -> SqlResult<()> {
    if let CatalogOp::CreateItem { kind, .. } | CatalogOp::ReplaceDefinition { kind, .. } = operation
        && let ItemKind::MaterializedView(view) = kind.as_ref()
    {
        tidemark_dataflow::Dataflow::new(&tidemark_sql::optimizer::optimize_dataflow(view.plan.clone(), catalog))?;
    }
    Ok(())
}
