//! The uncommitted DDL of a transaction, and the catalog that its statements see.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;

use parking_lot::Mutex;
use tidemark_catalog::{Catalog, CatalogCondition, CatalogOp, IdKind, build_concurrent_ddl_error};
use tidemark_client::ControlClient;
use tidemark_repr::{SqlError, SqlResult, SqlState};
use tidemark_sql::BindContext;
use tidemark_sql::plan::DdlPlan;

use crate::settings::Values;
use crate::statement::{Action, Parsed};

/// A reservation costs a cut, and an unused identifier nearly nothing. This many cover most transactions.
const MIN_RESERVED_ID_COUNT: u32 = 8;
/// Identifiers are never reused, so this bounds the rate at which a session can use them up.
const MAX_RESERVED_ID_COUNT: u32 = 64;

/// The identifiers of one kind that a transaction has reserved.
#[derive(Default)]
struct ReservedIds {
    unused: Range<u32>,
    total_count: u32,
}

/// A DDL statement with the settings that it ran with.
#[derive(Clone)]
pub struct DdlSource {
    pub parsed: Arc<Parsed>,
    pub context: Arc<BindContext>,
}

impl DdlSource {
    pub fn compile_plan(&self, catalog: &Arc<Catalog>) -> SqlResult<DdlPlan> {
        get_ddl_plan(&self.parsed.compile(catalog, &self.context, &[])?.action).cloned()
    }
}

struct DdlStatement {
    source: DdlSource,
    /// What the binder returned, without passwords.
    bound_operations: Vec<CatalogOp>,
    bound_steps: Vec<tidemark_sql::plan::DdlStep>,
    bound_conditions: BTreeSet<CatalogCondition>,
    /// What the commit applies, with guards and reserved identifiers.
    operations: Vec<CatalogOp>,
}

impl DdlStatement {
    /// Applies the operations to the later `catalog`. Fails unless `plan`, which is this statement there, has the same effect.
    fn apply_unchanged(&self, plan: &DdlPlan, catalog: &Catalog) -> SqlResult<Arc<Catalog>> {
        if erase_passwords(plan) != self.bound_operations || plan.steps != self.bound_steps {
            return Err(build_concurrent_ddl_error(format_args!("an object that {} uses changed", plan.tag)));
        }
        let mut next_catalog = catalog.clone();
        self.operations.iter().try_for_each(|operation| next_catalog.apply(operation, 0))?;
        Ok(Arc::new(next_catalog))
    }

    /// Returns whether `plan`, which is this statement in the later `catalog`, replaces a view in the same way, and
    /// differs only because views above that one have other definitions there.
    fn has_changed_dependents(&self, plan: &DdlPlan, catalog: &Catalog) -> bool {
        fn list_own_operations(operations: &[CatalogOp]) -> impl Iterator<Item = &CatalogOp> {
            operations.iter().filter(|operation| {
                !matches!(operation, CatalogOp::ReplaceDefinition { create_sql, .. } if create_sql.is_empty())
            })
        }
        let Some(&CatalogOp::ReplaceDefinition { id: root, .. }) = list_own_operations(&plan.operations).last() else {
            return false;
        };
        let dependents = catalog.list_transitive_dependents([root]);
        let is_own = |condition: &&CatalogCondition| match condition {
            CatalogCondition::RevisionNumber { id, .. } => *id == root || dependents.iter().all(|item| item.id != *id),
            _ => true,
        };
        plan.conditions != self.bound_conditions
            && plan.steps.is_empty()
            && self.bound_steps.is_empty()
            && plan.conditions.iter().filter(is_own).eq(self.bound_conditions.iter().filter(is_own))
            && list_own_operations(&plan.operations).eq(list_own_operations(&self.bound_operations))
    }
}

/// The DDL statements of a transaction so far.
#[derive(Clone)]
pub struct PendingDdl {
    /// The catalog with the statements applied. Plans identify it by its address, so it is never changed in place.
    pub catalog: Arc<Catalog>,
    /// The version of the catalog before the first statement.
    pub base_version: u64,
    statements: Vec<Arc<DdlStatement>>,
    /// Shared with the copies in savepoints, so that `ROLLBACK TO` loses no reservation.
    reserved_ids: Arc<Mutex<BTreeMap<IdKind, ReservedIds>>>,
}

impl PendingDdl {
    pub fn new(catalog: Arc<Catalog>) -> Self {
        Self { base_version: catalog.get_version(), catalog, statements: Vec::new(), reserved_ids: Arc::default() }
    }

    /// Returns the operations that change the catalog.
    pub fn list_operations(&self) -> impl Iterator<Item = &CatalogOp> {
        self.list_guarded_operations().filter(|operation| !operation.is_guard())
    }

    /// Returns what the commit applies: each operation after its guards.
    pub fn list_guarded_operations(&self) -> impl Iterator<Item = &CatalogOp> {
        self.statements.iter().flat_map(|statement| &statement.operations)
    }

    /// Returns whether any statement has had an effect.
    pub fn has_changes(&self) -> bool {
        self.list_operations().next().is_some()
    }

    /// Returns what the commit would make of the later `catalog`, or why it would fail.
    pub fn predict_catalog(&self, catalog: &Catalog) -> SqlResult<Catalog> {
        let mut next_catalog = catalog.clone();
        self.list_guarded_operations().try_for_each(|operation| next_catalog.apply(operation, 0)).map(|()| next_catalog)
    }

    /// Appends a statement whose `plan` is for `self.catalog`. Nothing can name the objects of the transaction's last
    /// statement, so with `is_last` they get their identifiers at the commit.
    pub async fn append_statement(
        mut self,
        source: DdlSource,
        plan: &DdlPlan,
        is_last: bool,
        control: &ControlClient,
    ) -> SqlResult<Self> {
        let mut catalog = Catalog::clone(&self.catalog);
        let restore_condition = self.statements.is_empty().then(|| catalog.build_restore_condition());
        let conditions = restore_condition.into_iter().chain(plan.conditions.iter().cloned());
        let mut operations = Vec::from_iter(conditions.map(CatalogOp::Require));
        let user = &source.context.user;
        operations.extend((user != user.get_session_user()).then(|| CatalogOp::RequireRole(user.clone())));
        for operation in &mut tidemark_source::expand_operations(&plan.operations, &self.catalog).await? {
            tidemark_sql::resolve_key_name(&catalog, operation);
            let operation = &*operation;
            if let CatalogOp::AlterRole { options, .. } = operation
                && let Some((setting, Some(text))) = &options.setting
            {
                Values::new(user, false).set_text(setting, text)?;
            }
            if catalog.is_skipped(operation) {
                continue;
            }
            operations.extend(catalog.list_guards(operation));
            let operation = match operation.get_id_kind().filter(|_| !is_last) {
                Some(kind) => operation.clone().with_reserved_id(self.take_or_reserve_id(kind, control).await?),
                None => operation.clone(),
            };
            catalog.apply(&operation, control.get_published().timestamp)?;
            operations.push(operation);
        }
        self.catalog = Arc::new(catalog);
        self.statements.push(Arc::new(DdlStatement {
            source,
            bound_operations: erase_passwords(plan),
            bound_steps: plan.steps.clone(),
            bound_conditions: plan.conditions.clone(),
            operations,
        }));
        Ok(self)
    }

    async fn take_or_reserve_id(&self, kind: IdKind, control: &ControlClient) -> SqlResult<u32> {
        let total_count = {
            let mut reserved_ids = self.reserved_ids.lock();
            let ids = reserved_ids.entry(kind).or_default();
            if let Some(id) = ids.unused.next() {
                return Ok(id);
            }
            ids.total_count
        };
        // Doubling leaves at most half of the identifiers unused.
        let count = total_count.clamp(MIN_RESERVED_ID_COUNT, MAX_RESERVED_ID_COUNT);
        let mut unused = reserve_ids(kind, count, control).await?;
        let id = unused.next();
        self.reserved_ids.lock().insert(kind, ReservedIds { unused, total_count: total_count.saturating_add(count) });
        id.ok_or_else(|| SqlError::internal("a reservation has no identifier"))
    }

    /// Runs the statements again on the later `catalog`, where they can have another effect. Returns `None` if one has steps
    /// there, which only a session can run.
    pub async fn repeat_statements(&self, catalog: Arc<Catalog>, control: &ControlClient) -> SqlResult<Option<Self>> {
        let mut repeated = Self::new(catalog);
        for (index, statement) in self.statements.iter().enumerate() {
            let (plan, is_last) =
                (statement.source.compile_plan(&repeated.catalog)?, index + 1 == self.statements.len());
            if !plan.steps.is_empty() {
                return Ok(None);
            }
            repeated = repeated.append_statement(statement.source.clone(), &plan, is_last, control).await?;
        }
        Ok(Some(repeated))
    }

    /// Lists the statements in their order.
    pub fn list_sources(&self) -> impl Iterator<Item = &DdlSource> {
        self.statements.iter().map(|statement| &statement.source)
    }

    /// Fails unless each statement is permitted and has the same effect in the later `catalog`.
    pub fn check_statements(&self, mut catalog: Arc<Catalog>) -> SqlResult<()> {
        if catalog.get_version() == self.base_version {
            return Ok(());
        }
        for statement in &self.statements {
            catalog = statement.apply_unchanged(&statement.source.compile_plan(&catalog)?, &catalog)?;
        }
        Ok(())
    }

    /// Like [`Self::check_statements`], but returns other operations if a replacement must plan the views above it again,
    /// which is no effect that the client has seen.
    pub async fn rebase_statements(&self, catalog: Arc<Catalog>, control: &ControlClient) -> SqlResult<Option<Self>> {
        if catalog.get_version() == self.base_version {
            return Ok(None);
        }
        let (mut checked, mut has_new_operations) = (Self::new(catalog), false);
        for statement in &self.statements {
            let plan = statement.source.compile_plan(&checked.catalog)?;
            if statement.has_changed_dependents(&plan, &checked.catalog) {
                checked = checked.append_statement(statement.source.clone(), &plan, false, control).await?;
                has_new_operations = true;
                continue;
            }
            checked.catalog = statement.apply_unchanged(&plan, &checked.catalog)?;
            checked.statements.push(statement.clone());
        }
        let PendingDdl { catalog, base_version, statements, .. } = checked;
        Ok(has_new_operations.then(|| Self { catalog, base_version, statements, ..self.clone() }))
    }
}

async fn reserve_ids(kind: IdKind, count: u32, control: &ControlClient) -> SqlResult<Range<u32>> {
    let token = rand::random();
    control.execute_ddl(vec![CatalogOp::ReserveIds { token, kind, count }]).await.map_err(|error| {
        match error.state {
            // Whatever became of the reservation, the statement has no effect.
            SqlState::STATEMENT_COMPLETION_UNKNOWN => SqlError::new(
                SqlState::CANNOT_CONNECT_NOW,
                "no coordinator leader has answered a request for identifiers",
            ),
            _ => error,
        }
    })?;
    let ids = control.get_metadata().catalog.find_reserved_ids(token);
    ids.ok_or_else(|| build_concurrent_ddl_error("too many other transactions created objects"))
}

/// Returns the operations of `plan` without their verifiers, whose salts differ each time a statement is compiled.
fn erase_passwords(plan: &DdlPlan) -> Vec<CatalogOp> {
    let mut operations = plan.operations.clone();
    for operation in &mut operations {
        if let CatalogOp::CreateRole { options, .. } | CatalogOp::AlterRole { options, .. } = operation {
            options.password_verifier = None;
        }
    }
    operations
}

pub fn get_ddl_plan(action: &Action) -> SqlResult<&DdlPlan> {
    match action {
        Action::Ddl(plan) => Ok(plan),
        _ => Err(SqlError::internal("DDL was compiled to another statement")),
    }
}
